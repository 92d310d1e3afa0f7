package dev.tern.recovery;

import dev.tern.core.store.StoppedStore.Committed;
import dev.tern.core.witness.StoredMarks;
import dev.tern.recovery.BackupSelection.Reading;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Has a shard of stopped disks give way to a later copy of the same history. Versions cannot tell
 * which is later, since the disks may end in batches that were never committed.
 */
final class Supersession {
  private record Place(Path backup, int region, int shard) {}

  private final Map<Place, StoredMarks> marks = new HashMap<>();

  /** What a restore is to use in place of all the readings of one shard. */
  List<Reading> applyTo(List<Reading> all, int shard) {
    List<Reading> used = new ArrayList<>();
    List<Reading> standingIn = new ArrayList<>();
    for (Reading reading : all) {
      Reading latest = reading;
      // Each step leads to a later batch, or to a backup, which gives way to none.
      while (successorOf(latest, all, shard).orElse(null) instanceof Reading next) {
        latest = next;
      }
      if (latest.equals(reading)) {
        used.add(reading);
        continue;
      }
      // No other source may have a state of an actor that has moved on.
      used.add(reading.with(reading.snapshot().ofThoseGoneFrom(latest.snapshot())));
      // A backup's journals count only in place of those of disks.
      if (!latest.manifest().stopped() && !standingIn.contains(latest)) {
        standingIn.add(latest);
        used.add(reading.with(latest.snapshot()));
      }
    }
    return used;
  }

  private Optional<Reading> successorOf(Reading disks, List<Reading> all, int shard) {
    if (!disks.manifest().stopped()) {
      return Optional.empty();
    }
    StoredMarks theirs = disks.snapshot().marks();
    List<Committed> proof = isFirst(disks, all) ? committedIn(disks) : List.of();
    List<Reading> kin =
        all.stream()
            .filter(it -> !it.source().equals(disks.source()) && disks.isOfSameStore(it))
            .filter(it -> isFirst(it, all))
            .toList();
    // An earlier backup may be of a history that the operator has given up.
    Optional<Reading> lastBackup =
        kin.stream()
            .filter(it -> !it.manifest().mayBeStale(it.region()))
            .max(Comparator.comparingInt(it -> it.source().rank()))
            .filter(
                it ->
                    StoreCopy.backupSupersedes(
                        it.snapshot().marks(), it.snapshot().epoch(), theirs));
    Stream<Reading> others =
        kin.stream()
            .filter(it -> it.manifest().mayBeStale(it.region()))
            .filter(it -> copyOf(it, shard).supersedes(theirs, proof, shard));
    return others.findFirst().or(() -> lastBackup);
  }

  /** Whether it is no rival history, and no further round. */
  private static boolean isFirst(Reading reading, List<Reading> all) {
    return all.stream()
        .filter(it -> it.source().equals(reading.source()) && it.region() == reading.region())
        .findFirst()
        .equals(Optional.of(reading));
  }

  private StoreCopy copyOf(Reading reading, int known) {
    return new StoreCopy(
        shard -> shard == known ? reading.snapshot().marks() : marksBeside(reading, shard),
        committedIn(reading));
  }

  private StoredMarks marksBeside(Reading reading, int shard) {
    BackupFolder folder = reading.source().folder();
    int index = reading.manifest().regions().indexOf(reading.region());
    return marks.computeIfAbsent(
        new Place(folder.path(), reading.region(), shard),
        _ -> folder.read(reading.manifest(), shard).get(index).marks());
  }

  private static List<Committed> committedIn(Reading reading) {
    return reading.manifest().disks() instanceof DiskContents it ? it.committed() : List.of();
  }
}
