package dev.tern.core.host;

import dev.tern.core.Limits;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.LoopBeats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A host's {@link ShardLifecycle} for each shard number. It keeps their idle actors within one
 * budget.
 */
final class HostedShards {
  private static final int TIDY_EVERY_MS = 1000;

  /** Each shard is searched for idle actors about once a minute. */
  private static final int SHARDS_A_TIDY = Limits.SHARDS / 64;

  /** A fraction of a millisecond's work, done each millisecond. */
  private static final int ITEMS_A_SWEEP = 256;

  private final HostContext context;
  private final HostSettings settings;
  private final ShardLifecycle.Landlord landlord;
  private final List<CommitPipeline> lanes = new ArrayList<>();
  private final LoopBeats beats;
  private final FenceFailureLatch doubt;
  private final @Nullable ShardLifecycle[] slots = new ShardLifecycle[Limits.SHARDS];

  /** Found ready, and serving ever since. Each heartbeat asks after every shard. */
  private final boolean[] knownReady = new boolean[Limits.SHARDS];

  private int evictionHand;
  private long evictionsForRoom;
  private int tidyHand;
  private boolean sweeping;

  HostedShards(HostContext context, HostSettings settings, ShardLifecycle.Landlord landlord) {
    this.context = context;
    this.settings = settings;
    this.landlord = landlord;
    this.beats =
        new LoopBeats(context.loop(), settings.commitIntervalNanos(), settings.longIntervalNanos());
    this.doubt = new FenceFailureLatch(context);
  }

  private CommitPipeline laneOf(int group) {
    while (lanes.size() <= group) {
      lanes.add(new CommitPipeline(context, lanes.size(), beats));
    }
    return lanes.get(group);
  }

  ShardLifecycle at(int shard) {
    ShardLifecycle slot = slots[shard];
    if (slot == null) {
      slot =
          new ShardLifecycle(
              context, this::laneOf, shard, landlord, () -> knownReady[shard] = false);
      slots[shard] = slot;
    }
    return slot;
  }

  /** The shard's contents, if it is taking calls here. */
  @Nullable OpenShard serving(int shard) {
    return slots[shard] instanceof ShardLifecycle slot ? slot.serving() : null;
  }

  /** Whether the shard is taking calls here, and is {@link OpenShard#ready}. */
  boolean ready(int shard) {
    if (!knownReady[shard]) {
      knownReady[shard] = serving(shard) instanceof OpenShard openShard && openShard.ready();
    }
    return knownReady[shard];
  }

  Stream<OpenShard> serving() {
    return IntStream.range(0, Limits.SHARDS).mapToObj(this::serving).filter(Objects::nonNull);
  }

  long work(int shard) {
    return slots[shard] instanceof ShardLifecycle slot ? slot.work : 0;
  }

  void release(int shard, Runnable released) {
    if (at(shard).stalled(context.loop().millis())) {
      doubt.raise(shard);
    }
    at(shard).release(released);
  }

  boolean stalled() {
    long nowMs = context.loop().millis();
    return doubt.raised() || lanes.stream().anyMatch(CommitPipeline::stalled) || anyStalled(nowMs);
  }

  /** How long the oldest commit in flight has taken so far. */
  long unansweredMs() {
    return lanes.stream().mapToLong(CommitPipeline::unansweredMs).max().orElse(0);
  }

  private boolean anyStalled(long nowMs) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (!ready(shard) && slots[shard] instanceof ShardLifecycle slot && slot.stalled(nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** Passes on a message whose sender repeats it if it is dropped. */
  void deliver(int shard, Consumer<OpenShard> turn) {
    makeRoom();
    at(shard)
        .enter(
            openShard -> {
              if (openShard != null) {
                turn.accept(openShard);
              }
            });
  }

  /** Frees, a little at a time, the memory of the shards that have been closed. */
  void sweepSoon() {
    if (!sweeping) {
      sweeping = true;
      context.loop().scheduleMs(1, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    if (context.resting().sweep(ITEMS_A_SWEEP)) {
      sweepSoon();
    }
  }

  /** Evicts from each shard in turn until the resting actors fit their budget. */
  void makeRoom() {
    for (int misses = 0; crowded() && misses < Limits.SHARDS; ) {
      if (context.resting().sweep(1)) {
        continue;
      }
      evictionHand = (evictionHand + 1) % Limits.SHARDS;
      misses =
          serving(evictionHand) instanceof OpenShard openShard && openShard.evictOne()
              ? 0
              : misses + 1;
      evictionsForRoom += misses == 0 ? 1 : 0;
    }
  }

  long evictionsForRoom() {
    return evictionsForRoom;
  }

  private boolean crowded() {
    return context.resting().usedBytes() > context.budgets().idleBytes();
  }

  void startTidying() {
    context.loop().scheduleMs(TIDY_EVERY_MS, this::tidy);
  }

  private void tidy() {
    context.loop().scheduleMs(TIDY_EVERY_MS, this::tidy);

    makeRoom();
    for (int i = 0; i < SHARDS_A_TIDY; i++) {
      tidyHand = (tidyHand + 1) % Limits.SHARDS;
      if (serving(tidyHand) instanceof OpenShard openShard) {
        openShard.evictIdle(settings.idleS());
      }
    }
  }
}
