package dev.tern.core.mirror;

import dev.tern.core.budget.ByteBudget;
import dev.tern.core.mirror.MirrorMessage.BatchId;
import dev.tern.core.mirror.MirrorMessage.Part;
import dev.tern.core.port.Loop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntPredicate;

/** Of each shard, the parts of its latest epoch that are not known to be stored. */
final class HeldTails {
  /** A successor takes them into one batch, which has no room for more. */
  private static final int MOST_BYTES_A_SHARD = 12 << 20;

  private static final int PART_OVERHEAD_BYTES = 100;

  /** Far longer than a failover takes, and far shorter than an id is remembered. */
  private static final long KEPT_MS = 60_000;

  private static final long TIDY_EVERY_MS = 20_000;

  private static final class Tail {
    final ArrayDeque<Part> parts = new ArrayDeque<>(2);
    long epoch;
    long bytes;
    long heardAtMs;

    /** The latest epoch that is known to have begun. */
    long latestEpoch;
  }

  private final Loop loop;
  private final ByteBudget budget;
  private final IntPredicate lasting;
  private final Int2ObjectLinkedOpenHashMap<Tail> byShard = new Int2ObjectLinkedOpenHashMap<>(0);

  /** The tails of the shards that are {@code lasting} do not expire. */
  HeldTails(Loop loop, ByteBudget budget, IntPredicate lasting) {
    this.lasting = lasting;
    this.loop = loop;
    this.budget = budget;
  }

  /** Returns false if there is no room, or if the shard's successor would not get the part. */
  boolean hold(Part part) {
    Tail tail = tailOf(part.batch().shard());
    long epoch = part.batch().epoch();
    if (epoch < tail.latestEpoch) {
      return false;
    }
    if (epoch > tail.epoch) {
      dropThrough(tail, Long.MAX_VALUE);
      tail.epoch = epoch;
      tail.latestEpoch = epoch;
    }
    tail.heardAtMs = loop.millis();
    if (budget.exceeded() || tail.bytes > MOST_BYTES_A_SHARD) {
      return false;
    }
    tail.parts.add(part);
    weigh(tail, weightOf(part));
    return true;
  }

  void release(BatchId stored) {
    if (byShard.get(stored.shard()) instanceof Tail tail && tail.epoch <= stored.epoch()) {
      dropThrough(tail, tail.epoch < stored.epoch() ? Long.MAX_VALUE : stored.commit());
      tail.heardAtMs = loop.millis();
    }
  }

  /** What an earlier epoch left. It stays, since the answer may be lost. */
  List<Part> handOver(int shard, long toEpoch) {
    Tail tail = tailOf(shard);
    dropIfExpired(shard, tail);
    tail.heardAtMs = loop.millis();
    tail.latestEpoch = Math.max(tail.latestEpoch, toEpoch);
    return tail.epoch < toEpoch ? List.copyOf(tail.parts) : List.of();
  }

  private Tail tailOf(int shard) {
    if (byShard.isEmpty()) {
      loop.scheduleMs(TIDY_EVERY_MS, this::tidy);
    }
    return byShard.computeIfAbsent(shard, _ -> new Tail());
  }

  private void tidy() {
    byShard.int2ObjectEntrySet().removeIf(it -> dropIfExpired(it.getIntKey(), it.getValue()));
    if (!byShard.isEmpty()) {
      loop.scheduleMs(TIDY_EVERY_MS, this::tidy);
    }
  }

  private boolean dropIfExpired(int shard, Tail tail) {
    if (!tail.parts.isEmpty() && lasting.test(shard)) {
      tail.heardAtMs = loop.millis();
    }
    boolean expired = loop.millis() - tail.heardAtMs > KEPT_MS;
    if (expired) {
      dropThrough(tail, Long.MAX_VALUE);
    }
    return expired;
  }

  private void dropThrough(Tail tail, long commit) {
    while (tail.parts.peek() instanceof Part oldest && oldest.batch().commit() <= commit) {
      weigh(tail, -weightOf(tail.parts.remove()));
    }
  }

  private void weigh(Tail tail, long moreBytes) {
    tail.bytes += moreBytes;
    budget.take(moreBytes);
  }

  private static long weightOf(Part part) {
    return (long) PART_OVERHEAD_BYTES + part.bytes().length;
  }
}
