package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.cluster.StoredRegion;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.StoredShard;
import java.time.Instant;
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
    BackupWriter writer = BackupWriter.create(folder);
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      writer.write(
          shard,
          Stream.concat(Stream.of(store.entries(shard)), store.rivals(shard).stream())
              .map(rows -> new StoredShard(0, rows))
              .toList());
    }
    return writer.finishStopped(cluster, startedAt, stored, store.isStandby());
  }
}
