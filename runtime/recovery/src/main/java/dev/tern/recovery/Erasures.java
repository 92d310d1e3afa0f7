package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.core.task.TaskMark;
import dev.tern.core.trade.StoredTrades;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The erasures that a restore has heard of. */
final class Erasures {
  private final Map<Integer, Map<ActorId, Set<Erasure>>> byShard = new HashMap<>();
  private final Set<ActorId> knownToSurvivors = new HashSet<>();
  private int lastBirthRegion;

  void add(Erasure erasure) {
    lastBirthRegion = Math.max(lastBirthRegion, erasure.actor().birthRegion());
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

  /** Names an actor for the operator, and each of its tasks that is dropped with it. */
  static List<String> report(ActorId actor, Stream<TaskMark> unfinished) {
    String erased = "'%s' was erased after its backup, and stays deleted.".formatted(actor.key());
    Set<String> named = new HashSet<>();
    Stream<String> tasks =
        unfinished
            .filter(it -> named.add(it.id()))
            .map(
                it ->
                    "The task that '%s' began at %s is dropped with it, and may be half done; check by hand the actors that it updates."
                        .formatted(actor.key(), Instant.ofEpochMilli(it.beganWallMs())));
    return Stream.concat(Stream.of(erased), tasks).toList();
  }

  /** The part that a trade holds for it has its state in it, and so cannot be kept. */
  static Optional<String> reportHold(ActorId actor, StoredTrades trades) {
    return Optional.ofNullable(trades.heldBy())
        .map(
            first ->
                "'%s' was in a trade of '%s'. If that is made, the letters of its own part are not sent; check by hand the actors that they are for."
                    .formatted(actor.key(), first.key()));
  }

  /**
   * Some regions, followed by an entry for each further id that an erased key names. A region that
   * got such an id would find no mark, and create the actor.
   */
  List<Region> withBirthplacesRetired(List<Region> regions, int heir) {
    List<Region> all = new ArrayList<>(regions);
    for (int id = all.size() + 1; id <= lastBirthRegion; id++) {
      all.add(new Region(id, "former-" + id, Topology.Standing.LEFT, heir, List.of()));
    }
    return List.copyOf(all);
  }
}
