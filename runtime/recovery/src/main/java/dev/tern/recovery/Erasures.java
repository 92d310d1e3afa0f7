package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.Lineage;
import dev.tern.core.directory.Topology;
import java.util.Collections;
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
      clusters.addAll(restoredFrom(given, neighbours));
    }
    Predicate<Lineage> known = it -> clusters.contains(it.cluster());
    given.forEach(it -> addFrom(it.folder(), known, line));
    neighbours.forEach(it -> addFrom(it, known, line));
  }

  /** The clusters that the neighbours show to go on from the given backups, at any remove. */
  private static Set<Long> restoredFrom(List<Restore.Source> given, List<BackupFolder> neighbours) {
    Set<Long> backups = new HashSet<>(given.stream().map(it -> it.manifest().id()).toList());
    Set<Long> clusters = new HashSet<>();
    for (BackupManifest later :
        neighbours.stream()
            .flatMap(Erasures::manifestOf)
            .sorted(Comparator.comparingInt(it -> it.founder().id()))
            .toList()) {
      if (later.topology().regions().stream()
          .filter(Topology.Region::former)
          .anyMatch(it -> !Collections.disjoint(it.restore().backups(), backups))) {
        backups.add(later.id());
        clusters.add(Lineage.of(later.topology()).cluster());
      }
    }
    return clusters;
  }

  private static Stream<BackupManifest> manifestOf(BackupFolder folder) {
    try {
      return Stream.of(folder.describe());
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
