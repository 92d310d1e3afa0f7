package dev.tern.simulator.rollback;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed: actors are updated and moved about, and one region's store goes back to a copy. No
 * actor may then go on in two regions, or without an update. Only if all the region's hosts restart
 * may it lack those that there was no time to mark abroad. Where every node has a replica, commits
 * wait for no witness, and one restart is enough.
 */
public final class RollbackSimulation {
  private static final List<String> NAMES =
      List.of("virginia", "frankfurt", "tokyo", "sydney", "saopaulo");

  /** A mark leaves within a second, and has then to cross the longest link. */
  private static final long MARKED_WITHIN_MS = 1500;

  private static final long PATIENCE_MS = 60_000;

  private final World world;
  private final SimCluster cluster;
  private final MovingActors actors;
  private final SimRegion victim;
  private final boolean replicaOnEveryNode;

  private RollbackSimulation(World world, int moreNodes, boolean replicaOnEveryNode) {
    this.world = world;
    this.replicaOnEveryNode = replicaOnEveryNode;
    cluster = new SimCluster(world, new Catalog(List.of(SingleProbeType.INSTANCE)), Wiring.DIRECT);
    int regions = world.chance(0.15) ? 1 : world.random().nextInt(2, NAMES.size() + 1);
    for (String name : NAMES.subList(0, regions)) {
      int nodes = world.random().nextInt(regions == 1 ? 2 : 1, 4) + moreNodes;
      int groups = world.random().nextInt(1, 3);
      SimRegion region = cluster.start(new RegionShape(name, nodes, 1, groups, 1 << 20));
      if (world.chance(0.4)) {
        region.store().makeDatabase();
      } else if (replicaOnEveryNode) {
        region.store().putOnEveryNode();
      }
      region.connect(CallerSettings.defaults());
    }
    victim = any(cluster.regions());
    actors = new MovingActors(cluster);
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    Throwable failure = null;
    try {
      new RollbackSimulation(world, seed % 8 == 7 ? 4 : 0, seed % 4 == 2).play();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new SeedReport(
        seed, failure, world.digest(), world.millis(), world.turns(), world.counters());
  }

  private void play() {
    require(cluster.awaitReady(PATIENCE_MS), "the cluster did not start");
    actors.start();
    for (int i = world.random().nextInt(3); i > 0; i--) {
      harmlessFault();
    }
    world.runForMs(4000);
    SimStore.Copy old = victim.store().copy();
    if (world.chance(0.3)) {
      harmlessFault();
      world.runForMs(4000);
    }
    SimLinks.Cut unaware = between(victim, any(cluster.regions()));
    if (cluster.regions().size() > 2 && world.chance(0.3)) {
      cluster.links().add(unaware);
    }
    world.runForMs(world.random().nextLong(world.chance(0.5) ? 400 : 4000));
    if (world.chance(0.35)) {
      world.count("rollback: of the last commits alone");
      old = victim.store().copy();
      world.runUntil(actors.confirmedOneMore(), 2000);
    }
    require(!stopped(), "a region stopped though its store had lost nothing");

    SimStore.Copy newest = victim.store().copy();
    cluster.links().remove(unaware);
    goBackTo(old);
    world.runForMs(8000);
    actors.check();

    // Shards that had lost nothing may have confirmed more, which the newest copy would then lack.
    if (stopped() && world.chance(0.5)) {
      victim.nodes().forEach(SimNode::crash);
      world.runForMs(6000);
      victim.store().putBack(newest);
      victim.nodes().forEach(SimNode::start);
      actors.excuseSince();
      world.runForMs(10_000);
      actors.check();
      world.count(stopped() ? "rollback: stopped on the newest copy too" : "rollback: undone");
    }
    world.count(stopped() ? "rollback: ended stopped" : "rollback: ended serving");
    require(cluster.count(HostStats.Event.SHARD_CRASHED) == 0, "a shard crashed");
    require(
        stopped() || world.runUntil(actors.confirmedEverywhere(), PATIENCE_MS),
        "the region neither serves nor says that it has stopped");
  }

  private void harmlessFault() {
    world.runForMs(world.random().nextLong(2000));
    SimRegion region = any(cluster.regions());
    SimLinks.Cut cut = cutOff(region);
    if (world.chance(0.5)) {
      cluster.links().add(cut);
    }
    SimNode node = any(region.nodes());
    switch (world.random().nextInt(alone() ? 1 : 0, 4)) {
      case 0 -> region.nodes().forEach(SimNode::losePower);
      case 1 -> node.crash();
      case 2 -> region.store().coldStart();
      default -> node.process().pause(world.random().nextLong(3000));
    }
    world.runForMs(world.random().nextLong(3000));
    region.nodes().forEach(SimNode::start);
    world.runForMs(world.random().nextLong(4000));
    cluster.links().remove(cut);
    require(cluster.awaitReady(PATIENCE_MS), "a region did not get over a harmless fault");
  }

  private void goBackTo(SimStore.Copy old) {
    world.trace(() -> "PHASE " + victim.name() + " goes back");
    SimLinks.Cut cut = world.chance(0.5) ? cutOff(victim) : between(victim, any(cluster.regions()));
    if (world.chance(0.5)) {
      world.count("rollback: in a partition");
      cluster.links().add(cut);
    }
    switch (world.random().nextInt(alone() ? 2 : 3)) {
      case 0 -> world.count("rollback: under running nodes");
      case 1 -> any(victim.nodes()).crash();
      default -> victim.nodes().forEach(SimNode::losePower);
    }
    long running = victim.nodes().stream().filter(it -> it.process().alive()).count();
    boolean witnessed = running > 0 && !replicaOnEveryNode;
    actors.excuseLast(victim.store().isDatabase() || witnessed ? 0 : MARKED_WITHIN_MS);
    victim.store().putBack(old);
    world.runForMs(world.random().nextLong(3000));
    victim.nodes().forEach(SimNode::start);
    world.runForMs(world.random().nextLong(8000));
    cluster.links().remove(cut);
  }

  /** An only region with no database has no witness but those of its own hosts that run on. */
  private boolean alone() {
    return cluster.regions().size() == 1 && !victim.store().isDatabase();
  }

  private boolean stopped() {
    return cluster.nodes().stream().anyMatch(SimNode::stoppedForItsStore);
  }

  private static SimLinks.Cut cutOff(SimRegion region) {
    return (from, to) -> from.region().equals(region.name()) != to.region().equals(region.name());
  }

  private static SimLinks.Cut between(SimRegion one, SimRegion other) {
    SimLinks.Cut fromOne = cutOff(one);
    SimLinks.Cut fromOther = cutOff(other);
    return one == other
        ? (_, _) -> false
        : (from, to) -> fromOne.blocks(from, to) && fromOther.blocks(from, to);
  }

  private <T> T any(List<T> all) {
    return all.get(world.random().nextInt(all.size()));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("Progress", otherwise);
    }
  }
}
