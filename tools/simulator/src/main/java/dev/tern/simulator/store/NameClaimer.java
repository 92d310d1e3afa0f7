package dev.tern.simulator.store;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Has every region claim new names and old ones, as its shards would. No name may get two owners.
 */
final class NameClaimer {
  private static final int GAP_MS = 80;
  private static final int MS_A_NAME = 400;

  private final StoreCluster cluster;
  private final World world;
  private final Map<ActorId, String> owners = new HashMap<>();

  /** By region, when it asked for the last binding answer that it got. */
  private final Map<String, Long> answeredNanos = new HashMap<>();

  private long round;

  NameClaimer(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  void start() {
    StoreMachine machine = cluster.any(cluster.everyone());
    machine.askAdapters(it -> claim(machine.region(), it.directory()));
    world.after(GAP_MS * World.MS, this::start);
  }

  boolean hasAnswered(String region, long sinceNanos) {
    return answeredNanos.getOrDefault(region, -1L) >= sinceNanos;
  }

  /** That of the last binding answer. It changes only with a cold start. */
  long round() {
    return round;
  }

  private void claim(String region, Directory directory) {
    Topology known = cluster.topologies.getOrDefault(region, Topology.EMPTY);
    directory.topology(
        result -> {
          if (result instanceof Result.Ok<Topology>(Topology told)) {
            cluster.topologies.merge(region, told, (a, b) -> a.version() >= b.version() ? a : b);
          }
        });
    known.regions().stream()
        .filter(it -> it.name().equals(region))
        .forEach(it -> claim(it, directory));
  }

  private void claim(Topology.Region region, Directory directory) {
    int newest = (int) (world.millis() / MS_A_NAME);
    int number = world.chance(0.4) ? newest : world.random().nextInt(newest + 1);
    ActorId actor = ActorId.of(1, "name-" + number);
    long askedNanos = world.nanos();
    int answers = answersBegun(region);
    directory.claim(
        actor,
        region.id(),
        result -> {
          if (result instanceof Result.Ok<Claim>(Claim claim)
              && claim.binding()
              && answers == answersBegun(region)) {
            answeredNanos.merge(region.name(), askedNanos, Math::max);
            round = claim.position().round();
            if (claim.location().region() == region.id()) {
              create(actor, region.name(), claim);
            }
          }
        });
  }

  private int answersBegun(Topology.Region region) {
    return cluster.answersBegun.getOrDefault(region.name(), 0);
  }

  private void create(ActorId actor, String region, Claim claim) {
    world.trace(() -> region + " is granted " + actor + " at " + claim.position());
    if (owners.putIfAbsent(actor, region) instanceof String first && !first.equals(region)) {
      throw new Violation(
          "OneOwner", "%s was granted to %s, and then to %s".formatted(actor, first, region));
    }
    cluster.granted.computeIfAbsent(region, _ -> new LinkedHashMap<>()).putIfAbsent(actor, claim);
  }
}
