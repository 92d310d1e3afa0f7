package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.link.CommitMark;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Which batches a shard's store holds: each batch stores its own mark, and the first of an epoch
 * also stores where the epochs before it ended. Writing on after going back therefore hides no gap.
 */
final class CommitHistory {
  /** So many are kept once every other region has been checked against. */
  static final int KEPT_EPOCHS = 64;

  /** So many are kept for one that is away. It cannot be checked against if it misses more. */
  private static final int MOST_EPOCHS = 1024;

  /** An epoch that has stored its list stores a shorter one only if that saves so many. */
  private static final int WORTH_DROPPING = 16;

  private final Shard shard;
  private final long run;

  /** The last batch of each earlier epoch that wrote, oldest first. */
  private final List<CommitMark> earlier = new ArrayList<>(0);

  private final ArrayDeque<CommitMark> unconfirmed = new ArrayDeque<>(0);
  private CommitMark committed = CommitMark.NONE;
  private long confirmedSequence;

  /** How many {@link #earlier} marks this epoch has stored, or -1 before its first mark. */
  private int storedEpochs = -1;

  CommitHistory(Shard shard, long run) {
    this.shard = shard;
    this.run = run;
  }

  void restoreEarlier(byte[] stored) {
    earlier.addAll(0, new Input(stored).readList(CommitMark::read));
  }

  void restoreLast(byte[] stored) {
    committed = CommitMark.read(new Input(stored));
    earlier.add(committed);
  }

  Shard shard() {
    return shard;
  }

  CommitMark committed() {
    return committed;
  }

  /** What {@link #committed} will be once the batch with this number is confirmed. */
  CommitMark through(long sequence) {
    CommitMark latest = committed;
    for (CommitMark mark : unconfirmed) {
      latest = mark.sequence() <= sequence ? mark : latest;
    }
    return latest;
  }

  /**
   * The mark that an unconfirmed batch follows, or null unless it can be a {@link LateBatch}. It
   * needs a mark of its own, and a confirmed one of its run, since a store may have lost its very
   * epoch. Nor may it follow a batch in flight that has no mark, which no witness is given.
   */
  @Nullable CommitMark before(long sequence) {
    CommitMark mark = new CommitMark(shard.epoch(), run, sequence);
    if (!committed.sameRun(mark) || !unconfirmed.contains(mark)) {
      return null;
    }
    CommitMark previous = through(sequence - 1);
    return Math.max(previous.sequence(), confirmedSequence) == sequence - 1 ? previous : null;
  }

  long lastEarlierEpoch() {
    return earlier.isEmpty() ? 0 : earlier.getLast().epoch();
  }

  /**
   * A witness may be told of this run's batch before it is confirmed, but not before it is stored.
   */
  boolean holds(CommitMark mark) {
    return mark.equals(CommitMark.NONE)
        || unconfirmed.contains(mark)
        || committed.covers(mark)
        || earlier.stream().anyMatch(it -> it.covers(mark))
        || (earlier.size() > KEPT_EPOCHS && mark.epoch() < earlier.getFirst().epoch());
  }

  /**
   * Adds its mark to the open batch, which has this number.
   *
   * @param allChecked whether every other region has answered this epoch
   */
  void mark(long sequence, BooleanSupplier allChecked) {
    if (storedEpochs < 0
        || (storedEpochs >= KEPT_EPOCHS + WORTH_DROPPING && allChecked.getAsBoolean())) {
      storedEpochs =
          Math.min(earlier.size(), allChecked.getAsBoolean() ? KEPT_EPOCHS : MOST_EPOCHS);
      List<CommitMark> kept = earlier.subList(earlier.size() - storedEpochs, earlier.size());
      shard.put(
          StoreKeys.earlierMarks(), new Output().writeList(kept, CommitMark::write).toBytes());
    }
    CommitMark mark = new CommitMark(shard.epoch(), run, sequence);
    Output value = new Output(24);
    mark.write(value);
    shard.put(StoreKeys.lastMark(), value.toBytes());
    unconfirmed.add(mark);
  }

  /** Returns whether {@link #committed} has moved on. */
  boolean confirmed(long sequence) {
    CommitMark before = committed;
    confirmedSequence = sequence;
    while (!unconfirmed.isEmpty() && unconfirmed.element().sequence() <= sequence) {
      committed = unconfirmed.remove();
    }
    return committed.isAfter(before);
  }
}
