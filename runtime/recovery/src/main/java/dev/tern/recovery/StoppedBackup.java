package dev.tern.recovery;

import dev.tern.core.Formats;
import dev.tern.core.Limits;
import dev.tern.core.cluster.StoredRegion;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.store.StoppedStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies what is left of a region's store, which must not serve again because it may have gone
 * back. To a restore that is one more backup, of an unknown age.
 */
public final class StoppedBackup {
  private StoppedBackup() {}

  public static BackupManifest take(
      StoppedStore store, String cluster, Instant startedAt, BackupFolder folder) {
    StoredRegion stored =
        StoredRegion.of(store)
            .orElseThrow(
                () ->
                    new RecoveryFailed(
                        "What is left does not say which region it is of. Add a node that has a replica of shards-0, or restore an earlier backup."));
    folder.create();
    List<String> digests = new ArrayList<>();
    long actors = 0;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      List<ShardBackup> histories =
          Stream.concat(Stream.of(store.entries(shard)), store.rivals(shard).stream())
              .map(ShardBackup::ofStored)
              .toList();
      actors +=
          histories.stream()
              .flatMap(ShardBackup::sightings)
              .filter(LocationReport::holdsState)
              .map(LocationReport::actor)
              .distinct()
              .count();
      digests.add(folder.write(shard, histories));
    }
    List<Integer> regions = List.of(stored.region().id());
    BackupManifest manifest =
        new BackupManifest(
            Formats.BACKUP.newest(),
            BackupLayout.CURRENT,
            cluster,
            startedAt,
            stored.topology(),
            regions,
            actors,
            0,
            digests,
            true,
            regions,
            regions);
    folder.finish(manifest);
    return manifest;
  }
}
