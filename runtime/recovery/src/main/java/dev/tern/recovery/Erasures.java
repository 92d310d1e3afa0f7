package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The erasures that a restore has heard of. */
final class Erasures {
  private final Map<Integer, Map<ActorId, Set<Erasure>>> byShard = new HashMap<>();
  private final Set<ActorId> knownToSurvivors = new HashSet<>();

  void add(Erasure erasure) {
    byShard
        .computeIfAbsent(erasure.actor().shard(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(erasure.actor(), _ -> new LinkedHashSet<>())
        .add(erasure);
  }

  void addFromSurvivor(Erasure erasure) {
    add(erasure);
    knownToSurvivors.add(erasure.actor());
  }

  boolean isKnownToSurvivors(ActorId actor) {
    return knownToSurvivors.contains(actor);
  }

  Set<ActorId> actorsIn(int shard) {
    return byShard.getOrDefault(shard, Map.of()).keySet();
  }

  /**
   * An erasure of an actor that is not among those which are recorded beside its state. That state
   * is its deletion, or one that an earlier release let an operator put back.
   */
  Optional<Erasure> after(ActorId actor, Set<Erasure> recorded) {
    return byShard.getOrDefault(actor.shard(), Map.of()).getOrDefault(actor, Set.of()).stream()
        .filter(it -> !recorded.contains(it))
        .findFirst();
  }

  static Store.Entry rowOf(Erasure erasure) {
    return new Store.Entry(StoreKeys.erasure(erasure.actor()), erasure.toBytes());
  }

  static String report(ActorId actor) {
    return "'%s' was erased after its backup, and stays deleted.".formatted(actor.key());
  }
}
