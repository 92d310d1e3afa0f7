package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.Lineage;
import dev.tern.core.directory.Topology;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The erasures that a restore has heard of, from surviving regions and from backups. */
final class Erasures {
  /** A backup of a later cluster, and the date of the latest given one that this goes on from. */
  private record Successor(BackupFolder backup, Instant parted) {}

  private final Map<ActorId, Set<Erasure>> byActor = new HashMap<>();

  void add(Erasure erasure) {
    byActor.computeIfAbsent(erasure.actor(), _ -> new LinkedHashSet<>()).add(erasure);
  }

  /**
   * Adds those of this cluster and of the backups' own. A new cluster also heeds any that was
   * restored from those. Another may have used the same keys.
   */
  void addFrom(
      Topology now,
      List<Restore.Source> given,
      List<BackupFolder> neighbours,
      Consumer<String> line) {
    Set<Long> clusters = new HashSet<>(Set.of(Lineage.of(now).cluster()));
    given.forEach(it -> clusters.add(Lineage.of(it.manifest().topology()).cluster()));
    if (now.awaitsDirectory()) {
      clusters.addAll(restoredFrom(given, neighbours).keySet());
    }
    Predicate<Lineage> known = it -> clusters.contains(it.cluster());
    given.forEach(it -> addFrom(it.folder(), known, line));
    neighbours.forEach(it -> addFrom(it, known, line));
  }

  /**
   * A line for each cluster that has erased actors, and may be a rehearsal: it was restored from
   * one of the given backups, and another is later. The clocks decide only whether to ask.
   */
  static List<String> ofPossibleRehearsals(
      List<Restore.Source> given, List<BackupFolder> neighbours) {
    Map<Long, Successor> suspects = restoredFrom(given, neighbours);
    given.forEach(it -> suspects.remove(Lineage.of(it.manifest().topology()).cluster()));
    suspects
        .values()
        .removeIf(
            it -> given.stream().noneMatch(one -> one.manifest().startedAt().isAfter(it.parted)));
    if (suspects.isEmpty()) {
      return List.of();
    }
    Erasures found = new Erasures();
    Stream.concat(given.stream().map(Restore.Source::folder), neighbours.stream())
        .forEach(
            folder -> found.addFrom(folder, it -> suspects.containsKey(it.cluster()), _ -> {}));
    return found.byActor.values().stream()
        .flatMap(Set::stream)
        .map(it -> requireNonNull(suspects.get(it.lineage().cluster())).backup.path())
        .distinct()
        .map(
            "%s is of a cluster that was restored from an earlier backup than the latest given, and the actors that it has erased would be deleted. If that was a rehearsal, move its backups to another folder."
                ::formatted)
        .toList();
  }

  /** The clusters that the neighbours show to go on from the given backups, at any remove. */
  private static Map<Long, Successor> restoredFrom(
      List<Restore.Source> given, List<BackupFolder> neighbours) {
    Map<Long, Instant> parted = new HashMap<>();
    given.forEach(it -> parted.put(it.manifest().id(), it.manifest().startedAt()));
    Map<Long, Successor> clusters = new HashMap<>();
    for (Restore.Source neighbour :
        neighbours.stream()
            .flatMap(Erasures::described)
            .sorted(Comparator.comparingInt(it -> it.manifest().founder().id()))
            .toList()) {
      BackupManifest later = neighbour.manifest();
      later.topology().regions().stream()
          .filter(Topology.Region::former)
          .flatMap(it -> it.restore().backups().stream())
          .flatMap(it -> Stream.ofNullable(parted.get(it)))
          .max(Comparator.naturalOrder())
          .ifPresent(
              at -> {
                parted.putIfAbsent(later.id(), at);
                clusters.put(
                    Lineage.of(later.topology()).cluster(), new Successor(neighbour.folder(), at));
              });
    }
    return clusters;
  }

  private static Stream<Restore.Source> described(BackupFolder folder) {
    try {
      return Stream.of(new Restore.Source(folder, folder.describe()));
    } catch (RecoveryFailed unfinished) {
      return Stream.empty();
    }
  }

  private void addFrom(BackupFolder folder, Predicate<Lineage> heeded, Consumer<String> line) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      try {
        folder.erasures(shard).stream().filter(it -> heeded.test(it.lineage())).forEach(this::add);
      } catch (RecoveryFailed e) {
        line.accept("A list of erased actors cannot be read. " + e.getMessage());
      }
    }
  }

  Set<Erasure> of(ActorId actor) {
    return byActor.getOrDefault(actor, Set.of());
  }
}
