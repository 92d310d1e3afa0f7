package dev.tern.core.store;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What is left of the store of a region whose nodes are stopped. It may be from any earlier moment,
 * so nothing but a backup may be made of it.
 */
public interface StoppedStore extends AutoCloseable {
  /** All that a shard holds, as of one instant. It blocks. */
  List<Store.Entry> entries(int shard);

  /**
   * The same of each other history that is left. There is one if the store went on from old disks
   * and a newer one has survived, and then either may hold confirmed updates that the other lacks.
   */
  default List<List<Store.Entry>> rivals(int shard) {
    return List.of();
  }

  /** Whether this is the region's standby, and not what its own nodes held. */
  default boolean isStandby() {
    return false;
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
