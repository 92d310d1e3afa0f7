package dev.tern.core.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What is left of the store of a region whose nodes are stopped. It may be from any earlier moment,
 * so nothing but a backup may be made of it.
 */
public interface StoppedStore extends AutoCloseable {
  /** How much of a shard the disks hold. */
  enum Holding {
    /** Nothing on these disks shows that it went further. */
    HELD,
    /** It went further: in a log that is damaged, or in a group that it had moved to. */
    CUT_SHORT,
    MISSING
  }

  /**
   * Which of a region's standbys a store is.
   *
   * @param since the revision of the region's plan in which its holder was chosen
   * @param term the earliest under which any of its groups was last shipped to
   * @param sealed the shards whose groups had been sealed, and so took nothing more from the region
   * @param complete those read from most of their groups' replicas, after the region was lost
   */
  record StandbyCopy(long since, long term, List<Integer> sealed, List<Integer> complete) {}

  /**
   * The mark of the last batch of a shard that the disks know to be committed.
   *
   * @param group in whose log that is, or -1 if the shard is missing
   */
  record Committed(int group, long epoch, long run, long sequence) {
    public static final Committed MISSING = new Committed(-1, 0, 0, 0);
  }

  /** All that a shard holds, as of one instant. It blocks. */
  List<Store.Entry> entries(int shard);

  /**
   * The same of each other history that is left. There is one if the store went on from old disks
   * and a newer one has survived, and then either may hold confirmed updates that the other lacks.
   */
  default List<List<Store.Entry>> rivals(int shard) {
    return List.of();
  }

  /** For each shard of {@link #entries} in turn, or empty if the store cannot tell. */
  default List<Committed> committed() {
    return List.of();
  }

  default Holding holding(int shard) {
    return Holding.HELD;
  }

  /** Null if this is what the region's own nodes held. */
  default @Nullable StandbyCopy standby() {
    return null;
  }

  @Override
  default void close() {}

  static Optional<byte[]> valueIn(List<Store.Entry> entries, byte[] key) {
    return entries.stream()
        .filter(it -> Arrays.equals(it.key(), key))
        .map(Store.Entry::value)
        .findAny();
  }
}
