package dev.tern.core.host;

import dev.tern.core.Limits;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.HostContext;
import dev.tern.core.store.Store;
import java.util.Arrays;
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

  private final HostContext site;
  private final HostSettings settings;
  private final ShardLifecycle.Landlord landlord;
  private final CommitPipeline[] lanes;
  private final FenceFailureLatch doubt;
  private final @Nullable ShardLifecycle[] slots = new ShardLifecycle[Limits.SHARDS];
  private int evictionHand;
  private long evictionsForRoom;
  private int tidyHand;
  private boolean sweeping;

  HostedShards(HostContext site, HostSettings settings, ShardLifecycle.Landlord landlord) {
    this.site = site;
    this.settings = settings;
    this.landlord = landlord;
    this.doubt = new FenceFailureLatch(site);
    this.lanes = new CommitPipeline[site.store().groups()];
    Arrays.setAll(
        lanes,
        group ->
            new CommitPipeline(
                site, group, settings.commitIntervalNanos(), settings.longIntervalNanos()));
  }

  ShardLifecycle at(int shard) {
    ShardLifecycle slot = slots[shard];
    if (slot == null) {
      slot = new ShardLifecycle(site, lanes[Store.groupOf(shard, lanes.length)], shard, landlord);
      slots[shard] = slot;
    }
    return slot;
  }

  /** The shard's contents, if it is taking calls here. */
  @Nullable OpenShard serving(int shard) {
    return slots[shard] instanceof ShardLifecycle slot ? slot.serving() : null;
  }

  Stream<OpenShard> serving() {
    return IntStream.range(0, Limits.SHARDS).mapToObj(this::serving).filter(Objects::nonNull);
  }

  long work(int shard) {
    return slots[shard] instanceof ShardLifecycle slot ? slot.work : 0;
  }

  void release(int shard, Runnable released) {
    if (at(shard).stalled(site.loop().millis())) {
      doubt.raise(shard);
    }
    at(shard).release(released);
  }

  boolean stalled() {
    long nowMs = site.loop().millis();
    return doubt.raised()
        || Arrays.stream(lanes).anyMatch(CommitPipeline::stalled)
        || anyStalled(nowMs);
  }

  /** How long the oldest commit in flight has taken so far. */
  long unansweredMs() {
    return Arrays.stream(lanes).mapToLong(CommitPipeline::unansweredMs).max().orElse(0);
  }

  private boolean anyStalled(long nowMs) {
    for (ShardLifecycle slot : slots) {
      if (slot != null && slot.stalled(nowMs)) {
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
            tenancy -> {
              if (tenancy != null) {
                turn.accept(tenancy);
              }
            });
  }

  /** Frees, a little at a time, the memory of the shards that have been closed. */
  void sweepSoon() {
    if (!sweeping) {
      sweeping = true;
      site.loop().scheduleMs(1, this::sweep);
    }
  }

  private void sweep() {
    sweeping = false;
    if (site.resting().sweep(ITEMS_A_SWEEP)) {
      sweepSoon();
    }
  }

  /** Evicts from each shard in turn until the resting actors fit their budget. */
  void makeRoom() {
    for (int misses = 0; crowded() && misses < Limits.SHARDS; ) {
      if (site.resting().sweep(1)) {
        continue;
      }
      evictionHand = (evictionHand + 1) % Limits.SHARDS;
      misses =
          serving(evictionHand) instanceof OpenShard tenancy && tenancy.evictOne() ? 0 : misses + 1;
      evictionsForRoom += misses == 0 ? 1 : 0;
    }
  }

  long evictionsForRoom() {
    return evictionsForRoom;
  }

  private boolean crowded() {
    return site.resting().usedBytes()
            + Math.min(site.keyFilters().usedBytes(), site.keyFilters().limitBytes())
            + site.copyMemory().claimedBytes()
            + site.work().excessBytes()
        > site.resting().limitBytes();
  }

  void startTidying() {
    site.loop().scheduleMs(TIDY_EVERY_MS, this::tidy);
  }

  private void tidy() {
    site.loop().scheduleMs(TIDY_EVERY_MS, this::tidy);

    makeRoom();
    for (int i = 0; i < SHARDS_A_TIDY; i++) {
      tidyHand = (tidyHand + 1) % Limits.SHARDS;
      if (serving(tidyHand) instanceof OpenShard tenancy) {
        tenancy.evictIdle(settings.idleS());
      }
    }
  }
}
