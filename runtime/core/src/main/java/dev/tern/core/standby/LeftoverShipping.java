package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import java.util.List;
import java.util.function.Consumer;

/**
 * Ships to a standby what a stopped region's disks hold of one group beyond it, as that group's
 * leader would have. The standby holds those entries until a takeover finds the furthest consistent
 * cut, and takes none once it is sealed. So this may be cut short, repeated, or run beside a
 * promotion.
 */
public final class LeftoverShipping {
  private static final int PAGE_BYTES = 4 << 20;

  private final Standby plan;
  private final StandbyLink link;
  private final int group;
  private final List<? extends LogSpans> disks;
  private final Consumer<Result<Long>> done;
  private long taken;

  /** {@code done} is told once how many positions the standby took, or why this attempt failed. */
  public LeftoverShipping(
      Standby plan,
      StandbyLink link,
      int group,
      List<? extends LogSpans> disks,
      Consumer<Result<Long>> done) {
    this.plan = plan;
    this.link = link;
    this.group = group;
    this.disks = disks;
    this.done = done;
  }

  public void run() {
    ask(new StandbyRequest.Ask(), this::shipBeyond);
  }

  /** Only a log that has the standby's very last entry is of its history. */
  private void shipBeyond(LogPoint held) {
    for (LogSpans disk : disks) {
      if (disk.end() > held.position()
          && disk.mayHold(held)
          && disk.read(held.position(), PAGE_BYTES) instanceof LogSpan span
          && span.through().position() > held.position()) {
        // A stopped disk gives nothing past a cold start.
        LogSpan page = span.in(held.history());
        ask(new StandbyRequest.Ship(plan.start(), page), now -> shipped(held, now));
        return;
      }
    }
    done.accept(new Result.Ok<>(taken));
  }

  private void shipped(LogPoint before, LogPoint now) {
    if (now.position() > before.position()) {
      taken += now.position() - before.position();
      shipBeyond(now);
    } else {
      done.accept(
          new Result.Failed<>(
              "the standby takes no more of store group %d, as when its promotion has begun"
                  .formatted(group),
              true));
    }
  }

  private void ask(StandbyRequest request, Consumer<LogPoint> then) {
    link.request(
        plan.region(),
        group,
        request,
        result -> {
          switch (result) {
            case Result.Ok<StandbyReply>(StandbyReply reply) ->
                then.accept(reply.header().through());
            case Result.Failed<StandbyReply>(String reason, boolean forGood) ->
                done.accept(new Result.Failed<>(reason, forGood));
          }
        });
  }
}
