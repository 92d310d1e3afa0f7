package dev.tern.core.witness;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The {@link LateBatch}es that a witness keeps. One is let go only when the witness knows that the
 * store has had it, so that its loss would show by its mark, or that a later epoch has begun.
 */
final class HeldBatches {
  /** All must fit a message. */
  private static final int MOST_BYTES = Limits.MESSAGE_BYTES / 4;

  private static final int OVERHEAD_BYTES = 128;

  /** Of commits whose outcome it has not been told. Their hosts may have died. */
  private static final int MOST_AWAITED = 4096;

  /** What the witness has been told of one commit's outcome. */
  static final class Outcome {
    private boolean stored;
  }

  private record CommitId(Peer host, long ticket) {}

  /**
   * @param vouched whether the witness said that it could give a store this batch
   */
  private record Held(LateBatch batch, Outcome outcome, boolean vouched) {
    CommitMark mark() {
      return batch.mark();
    }
  }

  /** Oldest first, and perhaps with gaps. */
  private static final class OfShard {
    final ArrayDeque<Held> batches = new ArrayDeque<>(2);
    byte[] needs = {};
    CommitMark inDoubt = CommitMark.NONE;
  }

  /**
   * It leaves half to the neighbours' journals, whose tentative answers would wait for the store.
   */
  private final ByteBudget budget;

  private final List<OfShard> shards = new ArrayList<>(Limits.SHARDS);
  private final SequencedMap<CommitId, Outcome> awaited = new LinkedHashMap<>();
  private long heldBytes;

  HeldBatches(ByteBudget budget) {
    this.budget = budget;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      shards.add(new OfShard());
    }
  }

  /** For the batches of a host's commit. */
  Outcome await(Peer host, long ticket) {
    if (awaited.size() == MOST_AWAITED) {
      awaited.pollFirstEntry();
    }
    Outcome outcome = new Outcome();
    awaited.put(new CommitId(host, ticket), outcome);
    return outcome;
  }

  /** They are kept all the same, since a store that loses them can still be given them. */
  void heard(Peer host, ShardMessage.BatchesStored notice) {
    for (long ticket : notice.tickets()) {
      if (awaited.remove(new CommitId(host, ticket)) instanceof Outcome outcome) {
        outcome.stored = true;
      }
    }
  }

  /**
   * Keeps a batch, and returns whether it could be applied to any store that has the mark which
   * this witness remembers.
   *
   * @param needs the vector that its commit bore
   */
  boolean hold(LateBatch batch, byte[] needs, Outcome outcome, CommitMark remembered) {
    OfShard held = shards.get(batch.shard());
    CommitMark latest = held.batches.peekLast() instanceof Held it ? it.mark() : remembered;
    if (!batch.mark().isAfter(latest) || budget.halfUsed() || heldBytes > MOST_BYTES) {
      return false;
    }
    boolean unbroken = true;
    CommitMark reached = remembered;
    for (Held next : held.batches) {
      unbroken &= reached.covers(next.batch().previousMark());
      reached = next.mark();
    }
    unbroken &= reached.covers(batch.previousMark());
    held.batches.add(new Held(batch, outcome, unbroken));
    held.needs = needs;
    count(batch, 1);
    return unbroken;
  }

  /** Says that the witness remembers this mark. */
  void stored(int shard, CommitMark mark) {
    OfShard held = shards.get(shard);
    while (held.batches.peek() instanceof Held oldest && !oldest.mark().isAfter(mark)) {
      count(held.batches.remove().batch(), -1);
    }
  }

  /**
   * Says that the store has granted this epoch, and so takes no batch of an earlier one. Returns
   * the mark of the last of those that it is known to have had, which the witness must remember.
   */
  CommitMark fenced(int shard, long epoch) {
    OfShard held = shards.get(shard);
    CommitMark stored = CommitMark.NONE;
    while (held.batches.peek() instanceof Held oldest && oldest.mark().epoch() < epoch) {
      if (oldest.outcome().stored) {
        stored = oldest.mark();
      } else if (oldest.vouched()) {
        held.inDoubt = oldest.mark();
      }
      count(held.batches.remove().batch(), -1);
    }
    return stored;
  }

  /** The last batch that {@link #fenced} let go, and that may or may not have been confirmed. */
  CommitMark takeInDoubt(int shard) {
    OfShard held = shards.get(shard);
    CommitMark mark = held.inDoubt;
    held.inDoubt = CommitMark.NONE;
    return mark;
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
        out.writeBytes(held.needs)
            .writeList(held.batches.stream().map(Held::batch).toList(), LateBatch::write);
      }
    }
    return new ShardMessage.Batches(question.ticket(), question.witness(), out.toBytes());
  }
}
