package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The erasures that a restore has heard of, from surviving regions and from backups. */
final class Erasures {
  private final Map<ActorId, Set<Erasure>> byActor = new HashMap<>();

  void add(Erasure erasure) {
    byActor.computeIfAbsent(erasure.actor(), _ -> new LinkedHashSet<>()).add(erasure);
  }

  /** Adds those that a folder has of some clusters. Another may have used the same keys. */
  void addFrom(BackupFolder folder, Set<Long> clusters, Consumer<String> line) {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      try {
        folder.erasures(shard).stream()
            .filter(it -> clusters.contains(it.lineage().cluster()))
            .forEach(this::add);
      } catch (RecoveryFailed e) {
        line.accept("A list of erased actors cannot be read. " + e.getMessage());
      }
    }
  }

  Set<Erasure> of(ActorId actor) {
    return byActor.getOrDefault(actor, Set.of());
  }
}
