package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.cluster.StoredRegion;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.StoredShard;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Copies what is left of a region's store, which must not serve again because it may have gone
 * back. To a restore that is one more backup, of an unknown age.
 */
public final class StoppedBackup {
  private StoppedBackup() {}

  /** Of disks that hold the system shard. */
  public static BackupManifest take(
      StoppedStore store, String cluster, Instant startedAt, BackupFolder folder) {
    return take(store, cluster, startedAt, folder, Optional::empty);
  }

  /**
   * @param otherwise says which region it is, if the group that says so is not among the disks
   */
  public static BackupManifest take(
      StoppedStore store,
      String cluster,
      Instant startedAt,
      BackupFolder folder,
      Supplier<Optional<StoredRegion>> otherwise) {
    StoredRegion stored =
        StoredRegion.of(store)
            .or(otherwise)
            .orElseThrow(
                () ->
                    new RecoveryFailed(
                        "What is left does not say which region it is of. Add a node that has a replica of shards-0. If none is left, add --since with the cluster's latest backup. That may be one of the other regions, taken now."));

    BackupWriter writer = BackupWriter.create(folder);
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      writer.write(
          shard,
          Stream.concat(Stream.of(store.entries(shard)), store.rivals(shard).stream())
              .map(rows -> new StoredShard(0, rows))
              .toList());
    }
    return writer.finishStopped(cluster, startedAt, stored, DiskContents.of(store));
  }

  /**
   * The region of a name, as another backup of its cluster knows it. A lost one comes before a
   * namesake that has joined since.
   *
   * @param siteTerm how often it had been promoted when the disks were written
   */
  public static StoredRegion regionIn(
      BackupManifest other, String cluster, String name, int siteTerm) {
    return other.topology().regions().stream()
        .filter(it -> other.cluster().equals(cluster) && it.name().equals(name) && !it.former())
        .filter(it -> other.topology().successor(it.id()) == it.id())
        .findFirst()
        .filter(it -> it.standby().siteTerm() == siteTerm)
        .map(it -> new StoredRegion(it, other.topology()))
        .orElseThrow(
            () ->
                new RecoveryFailed(
                    "The backup of --since does not know these disks as those of %s in cluster %s. Name one from when they were in use."
                        .formatted(name, cluster)));
  }
}
