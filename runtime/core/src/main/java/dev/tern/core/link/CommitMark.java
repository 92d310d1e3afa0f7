package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.StoppedStore.Committed;

/**
 * A batch that a shard has committed.
 *
 * @param run tells this use of the epoch from another, since a store that has gone back grants its
 *     epochs again
 */
public record CommitMark(long epoch, long run, long sequence) {
  public static final CommitMark NONE = new CommitMark(0, 0, 0);

  public static CommitMark of(Committed it) {
    return new CommitMark(it.epoch(), it.run(), it.sequence());
  }

  public Committed committedIn(int group) {
    return new Committed(group, epoch, run, sequence);
  }

  public boolean isAfter(CommitMark other) {
    return epoch != other.epoch ? epoch > other.epoch : sequence > other.sequence;
  }

  public CommitMark orLater(CommitMark other) {
    return other.isAfter(this) ? other : this;
  }

  /** Whether the other is this batch, or an earlier one of the same run. */
  public boolean covers(CommitMark other) {
    return sameRun(other) && sequence >= other.sequence;
  }

  public boolean sameRun(CommitMark other) {
    return epoch == other.epoch && run == other.run;
  }

  public static CommitMark read(Input in) {
    long epoch = in.readVarLong();
    return epoch == 0 ? NONE : new CommitMark(epoch, in.readLong(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(epoch);
    if (epoch != 0) {
      out.writeLong(run).writeVarLong(sequence);
    }
  }

  @Override
  public String toString() {
    return "batch " + sequence + " of epoch " + epoch;
  }
}
