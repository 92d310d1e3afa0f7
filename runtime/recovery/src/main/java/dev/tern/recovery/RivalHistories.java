package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.recovery.LocationReport;
import dev.tern.recovery.Restore.Source;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds backups between which a store went back unnoticed. In one history, no version falls while
 * its shard's clock goes on. Which of two histories was given up, only the operator knows.
 */
final class RivalHistories {
  /** Within one, nothing but an accepted loss takes a version back. */
  private record StoreLife(long regionToken, int siteTerm) {}

  /** A region in a backup, and its place among the snapshots of each shard. */
  private record SavedRegion(Source source, int index) {}

  private RivalHistories() {}

  /** Names one such pair. Only backups that share a region are read. */
  static Optional<String> among(List<Source> given) {
    Map<StoreLife, List<SavedRegion>> lives = new LinkedHashMap<>();
    for (Source source : given) {
      BackupManifest manifest = source.manifest();
      for (int i = 0; i < manifest.regions().size(); i++) {
        var region = manifest.region(manifest.regions().get(i));
        if (manifest.savedClocks() && !manifest.perhapsStale().contains(region.name())) {
          lives
              .computeIfAbsent(
                  new StoreLife(region.token(), region.standby().siteTerm()),
                  _ -> new ArrayList<>())
              .add(new SavedRegion(source, i));
        }
      }
    }
    return lives.values().stream()
        .filter(it -> it.size() > 1)
        .flatMap(it -> IntStream.range(0, Limits.SHARDS).boxed().flatMap(shard -> in(shard, it)))
        .findFirst();
  }

  private static Stream<String> in(int shard, List<SavedRegion> saved) {
    List<ShardBackup> snapshots =
        saved.stream()
            .map(
                it ->
                    it.source.folder().read(it.source.manifest(), shard).stream()
                        .skip(it.index)
                        .findFirst()
                        .orElseGet(ShardBackup::empty))
            .toList();
    for (int earlier = 0; earlier < saved.size(); earlier++) {
      for (int later = 0; later < saved.size(); later++) {
        if (wentBack(snapshots.get(earlier), snapshots.get(later)).orElse(null)
            instanceof LocationReport it) {
          return Stream.of(
              "%s and %s hold two histories of '%s', so the store went back between them. Each actor would go on from its higher version. Leave out the backups of the history that was given up."
                  .formatted(
                      saved.get(earlier).source.folder().path(),
                      saved.get(later).source.folder().path(),
                      it.actor().key()));
        }
      }
    }
    return Stream.empty();
  }

  private static Optional<LocationReport> wentBack(ShardBackup earlier, ShardBackup later) {
    if (later.clockS() <= earlier.clockS() || later.acceptedLosses() != earlier.acceptedLosses()) {
      return Optional.empty();
    }
    Set<LocationReport> before = earlier.sightings().collect(Collectors.toSet());
    return later
        .sightings()
        .filter(it -> it.kind() == LocationReport.Kind.RESIDENT && before.contains(it))
        .filter(it -> later.version(it.actor()) < earlier.version(it.actor()))
        .findFirst();
  }
}
