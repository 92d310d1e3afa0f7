package dev.tern.simulator.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.simulation.PassingFaults;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One cluster of a seed, with a client in each region. Regions join it, leave it and are lost. */
final class SimDeployment {
  private static final long[] MEMORY_BYTES = {8 << 10, 128 << 10, 64 << 20};
  private static final int FIRST_PORT = 7000;
  private static final long POLL_MS = 200;

  /** A region that is lost and still runs, and what keeps it from the others. */
  private record CutOff(SimRegion region, SimLinks.Cut out, SimLinks.Cut in) {}

  final String name;
  final SimCluster cluster;

  private final World world;
  private final List<SimRegion> survivors = new ArrayList<>();
  private final Set<SimRegion> lost = new HashSet<>();
  private final List<CutOff> cutOffs = new ArrayList<>();

  /** Since when each region has been replaceable, unless its fence lied. */
  private final Map<SimRegion, Long> fencedAtMs = new HashMap<>();

  private final Set<SimRegion> liedAbout = new HashSet<>();
  private int started;
  private long calmAtMs;
  private boolean keepsLeavers;

  SimDeployment(World world, Catalog build, String name, int formerRegions) {
    this.world = world;
    this.name = name;
    this.cluster = new SimCluster(world, build, Wiring.DIRECT);
    cluster.succeed(formerRegions);
    poll();
  }

  /** The regions that have neither been lost, nor left and been deleted. */
  List<SimRegion> survivors() {
    return List.copyOf(survivors);
  }

  List<SimRegion> survivors(Standing... standings) {
    return survivors.stream().filter(it -> List.of(standings).stream().anyMatch(it::is)).toList();
  }

  List<SimClient> clients() {
    return cluster.regions().stream()
        .flatMap(region -> region.clients().stream())
        .filter(SimClient::connected)
        .toList();
  }

  boolean lost(SimRegion region) {
    return lost.contains(region);
  }

  /** Whether a region of this name may start. Links know a region only by its name. */
  boolean vacant(String regionName) {
    return cluster.regions().stream().noneMatch(it -> it.name().equals(regionName))
        && cutOffs.stream().noneMatch(it -> it.region().name().equals(regionName))
        && cluster.directory().topology().regions().stream()
            .noneMatch(it -> it.name().equals(regionName) && !it.standing().gone());
  }

  /** Starts a region at addresses that no other has had. */
  void join(String regionName) {
    world.trace(() -> "FAULT " + regionName + " joins " + name);
    RegionShape shape =
        new RegionShape(
            regionName,
            world.random().nextInt(1, 3),
            1,
            1 << world.random().nextInt(2),
            MEMORY_BYTES[world.random().nextInt(MEMORY_BYTES.length)]);
    SimRegion region = cluster.start(shape, FIRST_PORT + started++);
    region.connect(CallerSettings.defaults());
    survivors.add(region);
  }

  /** Asks once, so that nothing may come of it. */
  void leave(SimRegion region, SimRegion heir) {
    world.trace(() -> "FAULT " + region.name() + " is asked to leave to " + heir.name());
    region.nodes().getFirst().requestLeave(heir.name());
  }

  /** While this is set, a region that has left is not deleted. */
  void keepLeavers(boolean keep) {
    keepsLeavers = keep;
  }

  void storm() {
    calmAtMs = Math.max(calmAtMs, world.millis() + PassingFaults.unleash(cluster));
  }

  long msUntilCalm() {
    return Math.max(0, calmAtMs + 1 - world.millis());
  }

  /** Destroys a region, or else cuts it off until {@link #reconnectCutOff}. */
  void lose(SimRegion region, boolean onlyCutOff) {
    destroyCutOff();
    survivors.remove(region);
    lost.add(region);
    // The region that runs on is a member of the directory, whose majority the rest must hold.
    if (onlyCutOff && survivors.size() >= 2) {
      note("a region is lost that was only cut off", region);
      String place = region.name();
      CutOff cutOff =
          new CutOff(
              region,
              (from, to) -> from.region().equals(place) && !to.region().equals(place),
              (from, to) -> !from.region().equals(place) && to.region().equals(place));
      cutOffs.add(cutOff);
      if (world.chance(0.4)) {
        note("a region's fence will lie", region);
        liedAbout.add(region);
      }
      cluster.links().add(cutOff.out());
      cluster.links().add(cutOff.in());
    } else {
      note("a region is destroyed", region);
      region.destroy();
    }
  }

  /**
   * Powers a region off, or fails to. Its machines may then come back at any time. A fence that
   * lies is outside the fault model, but the other regions must bear that too.
   */
  CompletableFuture<Void> fence(String regionName, boolean fails) {
    if (fails) {
      world.count("recovery: a fence fails");
      return CompletableFuture.failedFuture(new RecoveryFailed("the fence failed"));
    }
    for (CutOff it : cutOffs) {
      SimRegion region = it.region();
      if (region.name().equals(regionName) && !region.destroyed() && !liedAbout.contains(region)) {
        note("a region that runs is powered off", region);
        region.nodes().forEach(SimNode::losePower);
        if (world.chance(0.8)) {
          long afterMs = (long) Math.pow(10, world.random().nextDouble(1, 4.3));
          world.after(afterMs * World.MS, () -> region.nodes().forEach(SimNode::start));
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Whether a region could already be replaced at this time, and so must confirm nothing. */
  boolean fencedAt(SimRegion region, long ms) {
    return fencedAtMs.getOrDefault(region, Long.MAX_VALUE) <= ms;
  }

  /** Notes the regions that the topology allows to be restored, whatever the command has done. */
  private void noteFenced() {
    for (CutOff it : cutOffs) {
      SimRegion region = it.region();
      if (!liedAbout.contains(region)
          && Stream.of(Standing.LOST, Standing.RECOVERING, Standing.RECOVERED)
              .anyMatch(region::is)) {
        fencedAtMs.putIfAbsent(region, world.millis());
      }
    }
  }

  /** Lets a lost region that still runs be heard, then hear that it is lost, and then ends it. */
  void reconnectCutOff() {
    for (CutOff it : List.copyOf(cutOffs)) {
      // Its leave may have ended just as it was cut off. Then it was never lost, and may be heard.
      if (it.region().is(Standing.LEFT)) {
        continue;
      }
      note("a lost region is heard again", it.region());
      cluster.links().remove(it.out());
      world.runForMs(world.random().nextLong(5000));
      cluster.links().remove(it.in());
      world.runForMs(world.random().nextLong(3000));
      it.region().destroy();
      cutOffs.remove(it);
    }
    destroyCutOff();
  }

  void destroyAll() {
    destroyCutOff();
    survivors.forEach(SimRegion::destroy);
    survivors.clear();
  }

  void blackout() {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
  }

  /** Where one of these regions' stores has the actor as its resident. No client could tell. */
  static Optional<Location> residence(ActorId actor, List<SimRegion> regions) {
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, actor);
    return regions.stream()
        .flatMap(region -> region.store().peek(actor.shard(), key).stream())
        .map(value -> LocationReport.ofHome(new Store.Entry(key, value)))
        .filter(it -> it.kind() == LocationReport.Kind.RESIDENT)
        .map(LocationReport::location)
        .findFirst();
  }

  private void poll() {
    noteFenced();
    for (SimRegion region : keepsLeavers ? List.<SimRegion>of() : survivors(Standing.LEFT)) {
      // Until it has joined, a region's name stands for the last that bore it.
      if (region.nodes().stream()
          .anyMatch(it -> it.status().region() == region.entry().orElseThrow().id())) {
        note("a region left and was deleted", region);
        survivors.remove(region);
        region.destroy();
      }
    }
    if (survivors.size() < 2) {
      destroyCutOff();
    }
    world.after(POLL_MS * World.MS, this::poll);
  }

  /** The cuts stay, or what was sent into them would arrive before the loss had been declared. */
  private void destroyCutOff() {
    cutOffs.forEach(it -> it.region().destroy());
  }

  private void note(String event, SimRegion region) {
    world.count("recovery: " + event);
    world.trace(() -> "FAULT " + event + ": " + region.name());
  }
}
