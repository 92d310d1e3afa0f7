package dev.tern.core.witness;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.ShardMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The {@link LateBatch}es that a witness keeps. One is let go only when the witness knows that the
 * store has had it, so that its loss would show by its mark, or that a later epoch has begun.
 */
final class HeldBatches {
  /** All must fit a message. */
  private static final int MOST_BYTES = Limits.MESSAGE_BYTES / 4;

  private static final int OVERHEAD_BYTES = 128;

  /** Oldest first, and perhaps with gaps. */
  private static final class OfShard {
    final ArrayDeque<LateBatch> batches = new ArrayDeque<>(2);
    byte[] needs = {};
  }

  private final ByteBudget budget;
  private final List<OfShard> shards = new ArrayList<>(Limits.SHARDS);
  private long heldBytes;

  HeldBatches(ByteBudget budget) {
    this.budget = budget;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      shards.add(new OfShard());
    }
  }

  /**
   * Keeps a batch, and returns whether it could be applied to any store that has the mark which
   * this witness remembers.
   *
   * @param needs the vector that its commit bore
   */
  boolean hold(LateBatch batch, byte[] needs, CommitMark remembered) {
    OfShard held = shards.get(batch.shard());
    CommitMark latest = held.batches.peekLast() instanceof LateBatch it ? it.mark() : remembered;
    if (!batch.mark().isAfter(latest) || budget.exceeded() || heldBytes > MOST_BYTES) {
      return false;
    }
    held.batches.add(batch);
    held.needs = needs;
    count(batch, 1);
    CommitMark reached = remembered;
    for (LateBatch next : held.batches) {
      if (!reached.covers(next.previousMark())) {
        return false;
      }
      reached = next.mark();
    }
    return true;
  }

  /** Says that the witness remembers this mark. */
  void stored(int shard, CommitMark mark) {
    release(shard, it -> !it.mark().isAfter(mark));
  }

  /** Says that the store has granted this epoch, and so takes no batch of an earlier one. */
  void fenced(int shard, long epoch) {
    release(shard, it -> it.mark().epoch() < epoch);
  }

  private void release(int shard, Predicate<LateBatch> done) {
    OfShard held = shards.get(shard);
    while (held.batches.peek() instanceof LateBatch oldest && done.test(oldest)) {
      count(held.batches.remove(), -1);
    }
  }

  private void count(LateBatch batch, int sign) {
    long bytes = sign * (long) (OVERHEAD_BYTES + batch.writes().length);
    heldBytes += bytes;
    budget.take(bytes);
  }

  ShardMessage.Batches answer(ShardMessage.AskBatches question) {
    Output out = new Output();
    for (int shard : question.shards()) {
      OfShard held = shards.get(StoredMarkRounds.checkShard(shard));
      if (!held.batches.isEmpty()) {
        out.writeBytes(held.needs).writeList(List.copyOf(held.batches), LateBatch::write);
      }
    }
    return new ShardMessage.Batches(question.ticket(), question.witness(), out.toBytes());
  }
}
