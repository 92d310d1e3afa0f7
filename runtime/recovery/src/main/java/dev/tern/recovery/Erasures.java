package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.Lineage;
import dev.tern.core.directory.Topology;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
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

  /** One that came after a state of an actor. */
  Optional<Erasure> after(ActorId actor, Topology readIn, long version) {
    return byActor.getOrDefault(actor, Set.of()).stream()
        .filter(it -> it.covers(Lineage.of(readIn), version))
        .findFirst();
  }

  boolean names(ActorId actor) {
    return byActor.containsKey(actor);
  }
}
