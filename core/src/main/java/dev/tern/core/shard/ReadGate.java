package dev.tern.core.shard;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answers of a lane that show only what is already durable. Each leaves once a fence
 * check that began after it was held has found its epoch current. No such check waits for a sync.
 *
 * <p>One check is in flight at a time. If it fails, or finds any epoch stale, its answers move to
 * the gate of the open commit, which retries, and ends epochs in the order of their commits.
 */
final class ReadGate {
  private final Site site;
  private final int group;
  private final Cadence cadence;
  private final BooleanSupplier laneIdle;
  private final Output packed = new Output();
  private final Output noWrites = new Output();

  /** The shards of the next check, and what waits for it. */
  private List<Shard> shards = new ArrayList<>();

  private OutputGate gate = new OutputGate();
  private @Nullable OutputGate inFlight;
  private long sent;
  private long lastSentNanos;
  private boolean scheduled;

  ReadGate(Site site, int group, Cadence cadence, BooleanSupplier laneIdle) {
    this.site = site;
    this.group = group;
    this.cadence = cadence;
    this.laneIdle = laneIdle;
    this.lastSentNanos = cadence.longAgoNanos();
  }

  void hold(Shard shard, Runnable output) {
    if (shard.joinCheck(sent)) {
      shards.add(shard);
    }
    gate.hold(shard, output);
    schedule();
  }

  /** Whether the check that {@link Shard#joinCheck} was told of is still to be answered. */
  boolean awaits(long check) {
    return check >= (inFlight == null ? sent : sent - 1);
  }

  boolean idle() {
    return inFlight == null && shards.isEmpty();
  }

  /** For how long the check in flight has gone unanswered, or 0. */
  long unansweredNanos() {
    return inFlight == null ? 0 : site.loop().nanos() - lastSentNanos;
  }

  private void schedule() {
    if (!scheduled && inFlight == null && !shards.isEmpty()) {
      scheduled = true;
      site.loop().schedule(cadence.waitNanos(lastSentNanos, false, 0), this::send);
    }
  }

  private void send() {
    packed.truncate(0);
    for (Shard shard : shards) {
      if (!shard.closed()) {
        Commit.addBatch(packed, shard.number(), shard.epoch(), 0, noWrites);
      }
    }
    int checked = shards.size();
    OutputGate held = gate;
    shards = new ArrayList<>();
    gate = new OutputGate();
    inFlight = held;
    sent++;
    lastSentNanos = site.loop().nanos();
    scheduled = false;
    site.stats().add(Stats.Event.READ_CHECK);
    site.store()
        .check(group, new Commit(packed.toBytes()), result -> answered(held, checked, result));
  }

  private void answered(OutputGate held, int checked, Result<int[]> result) {
    inFlight = null;
    cadence.answered(checked, held.size(), laneIdle.getAsBoolean());
    if (result instanceof Result.Ok<int[]>(int[] stale) && stale.length == 0) {
      held.open();
    } else {
      site.stats().add(Stats.Event.READ_CHECK_FAILED);
      held.moveToOpenCommit();
    }
    schedule();
  }
}
