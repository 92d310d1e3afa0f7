package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.link.CommitMark;
import dev.tern.core.store.StoppedStore.Committed;
import dev.tern.core.witness.StoredMarks;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A copy of a region's store for which nobody vouches: it may end in batches that were never
 * committed, or be of a store that had gone back. journal/last-copies.md has the argument.
 *
 * @param marks of each shard
 * @param committed by shard, or empty if the copy does not say
 */
public record StoreCopy(IntFunction<StoredMarks> marks, List<Committed> committed) {
  /**
   * Whether a shard goes further here than on some disks, and lacks nothing of theirs but a tail
   * that was never committed. The versions and moves of such a tail have been used again.
   */
  public boolean supersedes(StoredMarks theirs, List<Committed> proof, int shard) {
    StoredMarks own = marks.apply(shard);
    return goesOnFrom(own, theirs)
        || (hasCutOff(own, own.last().epoch(), theirs)
            && !proof.isEmpty()
            && own.holds(CommitMark.of(proof.get(shard)))
            && holdsAll(proof, proof.get(shard).group()));
  }

  /**
   * The same for a backup of a region that served, which has all that was confirmed.
   *
   * @param epoch the last that had been granted
   */
  static boolean backupSupersedes(StoredMarks own, long epoch, StoredMarks theirs) {
    return goesOnFrom(own, theirs) || hasCutOff(own, epoch, theirs);
  }

  private static boolean goesOnFrom(StoredMarks own, StoredMarks theirs) {
    return isKnown(theirs) && own.last().isAfter(theirs.last()) && own.holds(theirs.last());
  }

  /** An owner is granted its epoch only after all that was committed in the earlier ones. */
  private static boolean hasCutOff(StoredMarks own, long epoch, StoredMarks theirs) {
    return isKnown(theirs) && epoch > theirs.last().epoch() && own.sharesPastWith(theirs);
  }

  private static boolean isKnown(StoredMarks marks) {
    return !marks.last().equals(CommitMark.NONE);
  }

  /**
   * If not, this is of a store that had gone back. Any shard of a group shows that for all, since
   * disks learn a little late what is committed.
   */
  private boolean holdsAll(List<Committed> proof, int group) {
    return IntStream.range(0, Limits.SHARDS)
        .filter(it -> proof.get(it).group() == group)
        .filter(
            it ->
                committed.isEmpty() ? isKnown(marks.apply(it)) : committed.get(it).group() == group)
        .allMatch(it -> marks.apply(it).holds(CommitMark.of(proof.get(it))));
  }
}
