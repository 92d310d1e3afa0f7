package dev.tern.core.host;

import dev.tern.core.Check;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Result;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Outbox;
import dev.tern.core.shard.Shard;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Fence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One shard number on one host: fencing it, opening it, losing it and letting it go. */
final class ShardLifecycle {
  private static final int FENCE_AGAIN_MS = 100;

  /**
   * A shard lost while still assigned here has a rival owner. The pause lets one of the two win.
   */
  private static final int RETAKE_MS = 250;

  private static final int RELEASE_WITHIN_MS = 1000;
  private static final int EXPECT_FOR_MS = 1500;

  /** As long as a lane waits for a commit. */
  private static final int STALLED_AFTER_MS = 2500;

  /** By then the callers, those abroad too, have sent what they held for the shard. */
  private static final int BACKLOG_COMES_WITHIN_MS = 1000;

  /** What a slot needs from its host. */
  interface Landlord {
    OpenShard open(Shard shard, List<Outbox.Sender> senders);

    /** Says that a shard was closed, perhaps with attempts unanswered. */
    void closed();
  }

  /** Something that came before the shard was open. It is told null if the shard is not coming. */
  private record Early(long untilMs, Consumer<@Nullable OpenShard> turn) {}

  private final HostContext context;
  private final IntFunction<CommitPipeline> pipelines;
  private final int number;
  private final Landlord landlord;
  private final Runnable onStopServing;
  private final ArrayDeque<Early> early = new ArrayDeque<>(1);

  private long assignment;
  private long ownedSince;

  /** The assignment under which the current epoch was taken. */
  private long fencedIn;

  private boolean wanted;
  private long expectedUntilMs = Long.MIN_VALUE;
  private long backlogUntilMs = Long.MIN_VALUE;
  private boolean fencing;
  private long unfencedSinceMs;

  /** The current epoch, from its fence on; and what lives in it, from its opening on. */
  private @Nullable Shard shard;

  private @Nullable OpenShard openShard;

  /** Those who wait for the current epoch's last commit. */
  private final List<Runnable> releases = new ArrayList<>(0);

  long work;

  ShardLifecycle(
      HostContext context,
      IntFunction<CommitPipeline> pipelines,
      int number,
      Landlord landlord,
      Runnable onStopServing) {
    this.context = context;
    this.pipelines = pipelines;
    this.number = number;
    this.landlord = landlord;
    this.onStopServing = onStopServing;
  }

  /** The shard's contents, if it is taking calls. */
  @Nullable OpenShard serving() {
    return wanted && releases.isEmpty() ? openShard : null;
  }

  /** Whether the shard has long been this host's, and the store has not let it take an epoch. */
  boolean stalled(long nowMs) {
    return wanted && shard == null && nowMs - unfencedSinceMs > STALLED_AFTER_MS;
  }

  /** Whether a call that comes now may be one of many that have waited for this shard. */
  boolean awaitsBacklog(long nowMs) {
    return openShard == null || nowMs < backlogUntilMs;
  }

  /** Runs a turn on the shard: now, once it is open, or with null if it is not this host's. */
  void enter(Consumer<@Nullable OpenShard> turn) {
    work++;
    OpenShard serving = serving();
    if (serving != null) {
      serving.shard().run(() -> turn.accept(serving));
      return;
    }
    long nowMs = context.loop().millis();
    while (!early.isEmpty() && early.element().untilMs() < nowMs) {
      early.remove().turn().accept(null);
    }
    if (wanted || nowMs < expectedUntilMs) {
      early.add(new Early(nowMs + CallMessage.REPLY_WITHIN_MS, turn));
    } else {
      turn.accept(null);
    }
  }

  void expect() {
    expectedUntilMs = context.loop().millis() + EXPECT_FOR_MS;
  }

  void acquire(long latest, long since) {
    assignment = latest;
    ownedSince = since;
    unfencedSinceMs = wanted ? unfencedSinceMs : context.loop().millis();
    wanted = true;
    if (shard != null && fencedIn < ownedSince && releases.isEmpty()) {
      context.stats().add(HostStats.Event.SHARD_REOPENED);
      retire(shard, () -> {});
    }
    fence();
  }

  void release(Runnable released) {
    giveUp();
    Shard last = shard;
    if (last == null) {
      context.loop().execute(released);
      return;
    }
    retire(last, released);
  }

  /** Ends an epoch once what it accepted is committed, or when that has taken too long. */
  private void retire(Shard last, Runnable released) {
    last.lease().end();
    if (openShard != null) {
      last.missedPushes().unsaved().handOver();
    }
    releases.add(released);
    onStopServing.run();
    last.afterOutputs(() -> close(last));
    last.schedule(RELEASE_WITHIN_MS, () -> close(last));
  }

  private void giveUp() {
    wanted = false;
    onStopServing.run();
    expectedUntilMs = Long.MIN_VALUE;
    while (!early.isEmpty()) {
      early.remove().turn().accept(null);
    }
  }

  private void fence() {
    if (!wanted || fencing || shard != null) {
      return;
    }
    fencing = true;
    long used = assignment;
    context
        .marks()
        .fence(
            number,
            used,
            result -> {
              fencing = false;
              switch (result) {
                case Result.Failed<Fence> _ ->
                    context.loop().scheduleMs(FENCE_AGAIN_MS, this::fence);
                case Result.Ok<Fence> _ when used < ownedSince -> fence();
                case Result.Ok<Fence> ok when ok.value().epoch() != Store.DECLINED ->
                    open(ok.value(), used);
                case Result.Ok<Fence> _ when assignment != used -> fence();
                case Result.Ok<Fence> _ -> giveUp();
              }
            });
  }

  private void open(Fence fence, long used) {
    if (!wanted) {
      return;
    }
    Shard opening = new Shard(context, pipelines, number, fence, this::close);
    shard = opening;
    fencedIn = used;
    if (fence.epoch() > 1 && context.leaseMs() > 0) {
      opening.schedule(context.leaseMs(), () -> furnish(opening));
    } else {
      furnish(opening);
    }
  }

  private void furnish(Shard opening) {
    opening.open(senders -> moveIn(opening, senders));
  }

  /**
   * A host that had not heard of a loss might take an actor from the lost region, and so fork it.
   */
  private void moveIn(Shard opened, List<Outbox.Sender> senders) {
    if (opened.meta().aheadOf(context.cluster().topology())) {
      opened.schedule(FENCE_AGAIN_MS, () -> moveIn(opened, senders));
      return;
    }
    context.stats().add(HostStats.Event.SHARD_OPENED);
    context.servingTime().shardTaken();
    backlogUntilMs = context.loop().millis() + BACKLOG_COMES_WITHIN_MS;
    if (context.loop().millis() < expectedUntilMs) {
      opened.clock().noteHandover();
    }
    expectedUntilMs = Long.MIN_VALUE;
    openShard = landlord.open(opened, senders);
    while (serving() != null && !early.isEmpty()) {
      enter(early.remove().turn());
    }
  }

  private void close(Shard ended) {
    ended.close();
    if (shard != ended) {
      return;
    }
    OpenShard contents = openShard;
    unfencedSinceMs = context.loop().millis();
    shard = null;
    openShard = null;
    onStopServing.run();
    context.marks().remove(ended);
    landlord.closed();
    context.loop().scheduleMs(releases.isEmpty() ? RETAKE_MS : 0, this::fence);
    releases.forEach(context.loop()::execute);
    releases.clear();
    if (contents != null) {
      try {
        contents.discard();
      } catch (Check.Failed e) {
        ended.fail(e);
      }
    }
  }
}
