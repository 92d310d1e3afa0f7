package dev.tern.simulator.standby;

import dev.tern.core.Limits;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.recovery.Promotion;
import dev.tern.recovery.RegionFence;
import dev.tern.recovery.Standbys;
import dev.tern.simulator.standby.StandbyCluster.Command;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.EconomyWorkload;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.rooms.GuestWorkload;
import dev.tern.testkit.simulation.FeedConsumer;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.simulation.Simulation;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed: under an {@link EconomyWorkload} and passing faults, a region is destroyed at a random
 * instant, or only cut off, or starts on old disks, and is promoted. A second may follow once all
 * have standbys again.
 */
public final class StandbySimulation {
  private static final List<String> NAMES =
      List.of("virginia", "frankfurt", "tokyo", "sydney", "saopaulo");

  /** What a destroyed region may lose while its links are healthy. */
  private static final long MOST_LOST_MS = 500;

  /** Disks that are younger than this may lack nothing that another region has heard of. */
  private static final long OLDEST_UNNOTICED_MS = 2000;

  private final World world;
  private final StandbyCluster sites;
  private final SimCluster cluster;
  private final StandbyFaults faults;
  private final EconomyWorkload economy;
  private final List<SimClient> clients = new ArrayList<>();
  private final boolean onFromTheStart;
  private final boolean leased;

  private StandbySimulation(World world, boolean hasGuests) {
    this.world = world;
    onFromTheStart = world.chance(0.5);
    leased = world.chance(0.1);
    sites = new StandbyCluster(world, onFromTheStart);
    cluster = sites.cluster;
    if (hasGuests) {
      cluster.deployUnchecked(GuestWorkload.beside(EconomyWorkload.TYPES));
    }
    faults = new StandbyFaults(sites);
    economy = new EconomyWorkload(world);
    for (String name : NAMES.subList(0, sites.any(List.of(3, 3, 3, 3, 3, 4, 4, 5)))) {
      int nodes = sites.any(List.of(1, 2, 2, 3));
      int groups = sites.any(List.of(1, 2, 3, 4));
      connect(cluster.start(new RegionShape(name, nodes, 1, groups, 1 << 20)));
    }
  }

  /** One seed in eleven loses no region, and is a seed of calls with standbys turned on. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    if (seed % 11 == 0) {
      Simulation calls = new Simulation(seed).withStandbys();
      return (trace == null ? calls : calls.traceTo(trace)).run();
    }
    World world = new World(seed);
    world.traceTo(trace);
    Throwable failure = null;
    try {
      boolean hasGuests = seed % 4 == 2;
      new StandbySimulation(world, hasGuests).play(seed % 5 == 1, hasGuests);
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new SeedReport(
        seed, failure, world.digest(), world.millis(), world.turns(), world.counters());
  }

  private void play(boolean followed, boolean hasGuests) {
    sites.awaitServing();
    economy.start();
    GuestWorkload guests = hasGuests ? new GuestWorkload(world, this::liveClients) : null;
    FeedConsumer feed = followed ? follow() : null;
    if (!onFromTheStart) {
      world.runForMs(world.random().nextLong(1500));
      sites.run(sites.any(sites.sites()), envoy -> Standbys.turn(envoy, true));
    }
    if (leased) {
      sites.run(sites.any(sites.sites()), envoy -> Standbys.lease(envoy, Standbys.LEAST_LEASE_S));
    }
    if (machines().size() > 3 && world.chance(0.15)) {
      standbyLeaves();
    }
    do {
      loseMachines(sites.any(machines()));
    } while (machines().size() >= 3 && world.chance(0.6));
    economy.audit();
    if (feed != null) {
      checkFeed(feed);
    }
    if (guests != null) {
      guests.audit();
    }
    if (cluster.count(HostStats.Event.SHARD_CRASHED) > 0
        || sites.sites().stream()
            .flatMap(it -> it.nodes().stream())
            .anyMatch(SimNode::stoppedForItsStore)) {
      throw new Violation("Progress", "a shard crashed, or a region stopped");
    }
  }

  private List<SimClient> liveClients() {
    return clients.stream().filter(it -> it.process().alive()).toList();
  }

  private FeedConsumer follow() {
    FeedConsumer feed = new FeedConsumer(world, CoinJarType.INSTANCE, this::liveClients, Map::of);
    feed.beginWithinMs(1000);
    return feed;
  }

  /** Whatever a promotion took back, a consumer must end with what a new one is given. */
  private void checkFeed(FeedConsumer feed) {
    // The books also balance before a paused task has paid.
    sites.await(
        () -> sites.sites().stream().noneMatch(StandbySimulation::hasTask), "the last task to end");
    economy.audit();
    FeedConsumer fresh = follow();
    sites.await(fresh::tryEnd, "a new change feed");
    sites.await(feed::tryEnd, "the change feed");
    if (!feed.versions().equals(fresh.versions())) {
      throw new Violation("ChangeFeed", feed.versions() + " came, and not " + fresh.versions());
    }
    if (!feed.stateHashes().equals(fresh.stateHashes())) {
      throw new Violation("ChangeFeed", "two consumers have different states of one version");
    }
  }

  private static boolean hasTask(SimRegion site) {
    return IntStream.range(0, Limits.SHARDS)
        .anyMatch(
            it ->
                site.store().keys(it, StoreKeys.outboxes()).stream()
                    .anyMatch(StoreKeys::isTaskMark));
  }

  private void standbyLeaves() {
    sites.awaitProtected();
    SimRegion heir = sites.any(sites.sites());
    SimRegion leaver = sites.machinesOf(sites.planOf(heir).region());
    sites.await(
        () -> {
          if (leaver.is(Standing.ACTIVE)) {
            sites.any(leaver.nodes()).requestLeave(heir.name());
          }
          return leaver.is(Standing.LEFT);
        },
        "a standby to leave");
    leaver.destroy();
    world.count("standby: left");
  }

  private void loseMachines(SimRegion victim) {
    sites.awaitProtected();
    SimStore.Copy old = victim.store().copy();
    world.runForMs(world.random().nextLong(world.chance(0.2) ? 100 : 2000));
    for (int i = world.random().nextInt(4); i > 0; i--) {
      faults.deal(victim);
      world.runForMs(world.random().nextLong(2000));
    }
    if (world.chance(0.4)) {
      faults.holdBackAGroup(victim);
    }
    if (sites.on(victim.name()).size() == 1 && !leased && world.chance(0.2)) {
      spoilDisks(victim, old);
      return;
    }
    List<SimRegion> doomed =
        sites.on(victim.name()).stream().filter(sites.sites()::contains).toList();
    SimLinks.Cut cut = StandbyCluster.cutOff(victim.name());
    boolean destroyed = world.chance(0.65);
    world.trace(() -> "PHASE " + victim.name() + (destroyed ? " is destroyed" : " is cut off"));
    long lostFromMs = faults.healthyUntilMs() - MOST_LOST_MS;
    cluster.links().add(cut);
    if (destroyed) {
      doomed.forEach(site -> site.nodes().forEach(SimNode::losePower));
    }
    world.runForMs(world.random().nextLong(destroyed ? 1000 : 5000));
    requireProtected(doomed);
    doomed.forEach(site -> economy.mayLose(site.name(), lostFromMs));
    if (destroyed) {
      doomed.forEach(SimRegion::destroyServers);
      cluster.links().remove(cut);
    }
    if (destroyed && world.chance(0.3)) {
      offerLeftovers(victim, doomed);
    }
    doomed.forEach(this::noteWhenPromoted);
    promote(victim);
    if (doomed.size() > 1) {
      world.count("standby: a region was promoted twice");
    }
    world.count("standby: promoted a region that was " + (destroyed ? "destroyed" : "cut off"));
    if (!destroyed) {
      oldSiteReturns(doomed, cut);
    } else {
      economy.oldSitesStopped();
    }
  }

  /**
   * Some groups' disks are left. A promotion with them races the others, and all must find one
   * whole cut.
   */
  private void offerLeftovers(SimRegion victim, List<SimRegion> doomed) {
    int left = world.random().nextInt(1, 1 << victim.store().logs().size());
    SimRegion other = sites.any(machines().stream().filter(it -> it != victim).toList());
    world.after(
        world.random().nextLong(6000 * World.MS),
        () ->
            sites.promoteWithDisks(
                other,
                doomed,
                group -> (left >> group & 1) != 0,
                leased ? null : this::powerOffForAWhile,
                Promotion.Consent.EVEN_IF_ALIVE));
    world.count("standby: disks were left of a destroyed region");
  }

  /** Most of its disks go back. Its standby must outlast its restart, and refuse its loss. */
  private void spoilDisks(SimRegion victim, SimStore.Copy old) {
    world.trace(() -> "PHASE " + victim.name() + " starts on old disks");
    world.runForMs(OLDEST_UNNOTICED_MS);
    long lostFromMs = faults.healthyUntilMs() - MOST_LOST_MS;
    victim.nodes().forEach(SimNode::losePower);
    requireProtected(List.of(victim));
    economy.mayLose(victim.name(), lostFromMs);
    victim.store().putBack(old);
    victim.nodes().forEach(SimNode::start);
    world.runForMs(world.random().nextLong(15_000));
    victim.destroyServers();
    requireProtected(List.of(victim));
    SimRegion other = sites.any(machines().stream().filter(it -> it != victim).toList());
    Command loss = sites.lose(other, victim.name(), sites::powerOff);
    sites.await(loss.outcome()::isDone, "the loss to be refused");
    if (!victim.is(Standing.ACTIVE)) {
      throw new Violation("Durability", victim.name() + " was lost, though it has a standby");
    }
    noteWhenPromoted(victim);
    promote(victim);
    economy.oldSitesStopped();
    world.count("standby: promoted a region whose disks had gone back");
  }

  /** A change that the region has asked for may still be on its way to the directory. */
  private void requireProtected(List<SimRegion> doomed) {
    world.runForMs(Math.max(300, faults.landedByMs() - world.millis()));
    for (SimRegion site : doomed) {
      Standby plan = sites.planOf(site);
      if (plan.phase() != Standby.Phase.READY) {
        throw new Violation("Durability", site.name() + " has given up its standby: " + plan);
      }
      if (plan.successor() != 0) {
        world.count("standby: its region went down during a succession");
      }
    }
  }

  private void promote(SimRegion site) {
    List<SimRegion> others = machines().stream().filter(it -> it != site).toList();
    RegionFence fence = leased ? null : this::powerOffForAWhile;
    while (world.chance(0.3)) {
      Command earlier = sites.promote(sites.any(others), site.name(), fence);
      world.runForMs(world.random().nextLong(6000));
      if (world.chance(0.7)) {
        earlier.process().kill();
        world.count("standby: a promotion was interrupted");
      }
    }
    sites.finish(sites.promote(sites.any(others), site.name(), fence));
    faults.troubledFor(0);
  }

  private void noteWhenPromoted(SimRegion site) {
    if (sites.planOf(site).siteTerm() > site.store().siteTerm()) {
      economy.promoted(site.name());
    } else {
      world.after(20 * World.MS, () -> noteWhenPromoted(site));
    }
  }

  /** A site's old views are excused only until it hears that it has been replaced. */
  private void noteWhenHeard(List<SimRegion> old) {
    if (old.stream().anyMatch(this::isUnaware)) {
      world.after(World.MS, () -> noteWhenHeard(old));
    } else {
      economy.oldSitesStopped();
    }
  }

  private boolean isUnaware(SimRegion site) {
    int id = site.entry().orElseThrow().id();
    return site.nodes().stream()
        .anyMatch(
            node -> node.runsUnawareOf(it -> it.standby(id).retires(site.store().siteTerm())));
  }

  /** Machines that are only switched off may be started again by whatever looks after them. */
  private CompletableFuture<Void> powerOffForAWhile(String machines) {
    if (world.chance(0.6)) {
      world.after(
          world.random().nextLong(1500 * World.MS),
          () -> sites.on(machines).forEach(site -> site.nodes().forEach(SimNode::start)));
    }
    return sites.powerOff(machines);
  }

  /** Its clients go on calling it. */
  private void oldSiteReturns(List<SimRegion> old, SimLinks.Cut cut) {
    old.forEach(site -> site.nodes().forEach(SimNode::start));
    noteWhenHeard(old);
    world.runForMs(world.random().nextLong(5000));
    cluster.links().remove(cut);
    world.runForMs(2000);
    sites.await(
        () -> old.stream().flatMap(it -> it.nodes().stream()).noneMatch(SimNode::ready),
        "an old site to stop");
    world.runForMs(world.random().nextLong(2000));
  }

  /** The regions that run on their own machines. */
  private List<SimRegion> machines() {
    return sites.sites().stream().filter(it -> it.machines() == it).toList();
  }

  private void connect(SimRegion region) {
    clients.add(region.connect(CallerSettings.defaults()));
    economy.add(clients.getLast());
  }
}
