package dev.tern.recovery;

import dev.tern.core.Check;
import dev.tern.core.Formats;
import dev.tern.core.Limits;
import dev.tern.core.cluster.StoredRegion;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.store.StoredShard;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes one backup: each shard's file, in any order, and then the manifest. */
public final class BackupWriter {
  private final BackupFolder folder;
  private final String[] digests = new String[Limits.SHARDS];
  private long actors;

  private BackupWriter(BackupFolder folder) {
    this.folder = folder;
  }

  /** Throws {@link RecoveryFailed} unless the folder is new or empty. */
  public static BackupWriter create(BackupFolder folder) {
    folder.create();
    return new BackupWriter(folder);
  }

  /**
   * @param stored the shard in each of the backup's regions, in their order; or in each history
   *     that is left of a stopped one
   */
  public void write(int shard, List<StoredShard> stored) {
    Check.that(digests[shard] == null, "a shard was written twice");
    List<ShardBackup> snapshots = stored.stream().map(ShardBackup::of).toList();
    digests[shard] = folder.write(shard, snapshots);
    actors +=
        snapshots.stream()
            .flatMap(ShardBackup::sightings)
            .filter(LocationReport::holdsState)
            .map(LocationReport::actor)
            .distinct()
            .count();
  }

  /** Takes back every file, for another try. */
  public void discard() {
    IntStream.range(0, Limits.SHARDS).filter(it -> digests[it] != null).forEach(folder::delete);
    Arrays.fill(digests, null);
    actors = 0;
  }

  /**
   * Ends a backup that is one consistent cut. The parameters are those of {@link BackupManifest}.
   *
   * @param topology no older than any that a shard had heard of at the cut, with each region's
   *     standing as it was then
   */
  public BackupManifest finishCut(
      String cluster,
      Instant startedAt,
      Topology topology,
      List<Integer> regions,
      List<Integer> unshipped,
      List<Integer> untrusted,
      long cutNumber) {
    return finish(cluster, startedAt, topology, regions, unshipped, untrusted, cutNumber, null);
  }

  /** Ends a backup of a stopped region's disks, whose groups may be of different ages. */
  BackupManifest finishStopped(
      String cluster, Instant startedAt, StoredRegion stored, DiskContents disks) {
    List<Integer> regions = List.of(stored.region().id());
    List<Integer> unshipped = disks.standby() != null ? List.of() : regions;
    return finish(cluster, startedAt, stored.topology(), regions, unshipped, regions, 0, disks);
  }

  private BackupManifest finish(
      String cluster,
      Instant startedAt,
      Topology topology,
      List<Integer> regions,
      List<Integer> unshipped,
      List<Integer> untrusted,
      long cutNumber,
      @Nullable DiskContents disks) {
    boolean stopped = disks != null;
    BackupManifest manifest =
        new BackupManifest(
            Formats.BACKUP.newest(),
            BackupLayout.CURRENT,
            cluster,
            startedAt,
            topology,
            regions,
            actors,
            0,
            List.of(digests),
            stopped,
            unshipped,
            untrusted,
            !stopped,
            cutNumber,
            disks);
    folder.finish(manifest);
    return manifest;
  }
}
