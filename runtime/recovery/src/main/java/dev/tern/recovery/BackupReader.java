package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ScanRange;
import dev.tern.core.recovery.LocationReport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Reads the actors in a backup, with no cluster. */
public record BackupReader(BackupFolder folder, BackupManifest manifest) {
  private record Holding(long generation, ActorRow row) {}

  private static final BinaryOperator<Holding> LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Holding::generation).thenComparingLong(it -> it.row.version()));

  /** Throws {@link RecoveryFailed} unless the backup is whole. */
  public static BackupReader open(BackupFolder folder) {
    return new BackupReader(folder, folder.verify());
  }

  /** A shard's live actors of a type and prefix. One that was read in two regions comes once. */
  public List<ActorRow> rows(int shard, ScanRange range) {
    Map<ActorId, Holding> latest = new LinkedHashMap<>();
    for (ShardBackup snapshot : folder.read(manifest, shard)) {
      snapshot
          .sightings()
          .filter(LocationReport::holdsState)
          .filter(it -> range.includes(it.actor()))
          .map(it -> new Holding(it.location().generation(), snapshot.row(it.actor())))
          .forEach(it -> latest.merge(it.row.actor(), it, LATER));
    }
    return latest.values().stream().map(Holding::row).filter(ActorRow::exists).toList();
  }
}
