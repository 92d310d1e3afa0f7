package dev.tern.testkit.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Result;
import dev.tern.core.standby.WayToHolder;
import dev.tern.core.store.Shipping;
import dev.tern.testkit.world.SimGuestStore;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStandbyLink;
import dev.tern.testkit.world.SimStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the store nodes of a simulated cluster do about standbys. Each region's watch the topology
 * at their own replica, and obey it: they ship, keep guest stores, and host a promoted region.
 */
public final class SimStandbys {
  private static final int WATCH_EVERY_MS = 200;

  private record GuestName(int region, int holder, long since) {}

  private record SiteName(int region, int siteTerm) {}

  private final SimCluster cluster;
  private final Map<GuestName, SimGuestStore> guests = new HashMap<>();
  private final Map<SiteName, SimRegion> promoted = new HashMap<>();

  private final Map<SimProcess, Topology> known = new HashMap<>();
  private final Map<SimProcess, Map<Integer, WayToHolder>> ways = new HashMap<>();
  private final Map<SimProcess, Network> networks = new HashMap<>();
  private final Map<SimStore, SimGrowth> growing = new HashMap<>();
  private final Set<Integer> unableToFound = new HashSet<>();

  SimStandbys(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** The way from a process to the guest stores that a region's entry names. */
  public SimStandbyLink link(SimProcess from, Topology.Region region) {
    return new SimStandbyLink(
        cluster.world,
        cluster.links,
        from,
        region.standby(),
        () -> known.getOrDefault(from, Topology.EMPTY),
        ways.computeIfAbsent(from, _ -> new HashMap<>()),
        holder -> hasLeft(region) ? null : guestStore(region, holder));
  }

  /** Its holders then end their guest stores. */
  private boolean hasLeft(Topology.Region region) {
    return cluster.directory.topology().is(region.id(), Topology.Standing.LEFT);
  }

  /** What a holder keeps of a region, if it has begun to. */
  public @Nullable SimGuestStore guestStore(Topology.Region region, int holder) {
    return guests.get(new GuestName(region.id(), holder, region.standby().since(holder)));
  }

  /** Has a holder found no further guest store, as when one of its store nodes is down. */
  public void foundNoGuestsAt(int holder) {
    unableToFound.add(holder);
  }

  /** Where a region's hosts would listen on its standby's machines. */
  public static List<Address> seeds(Topology topology, Topology.Region region) {
    return Objects.requireNonNull(topology.region(region.standby().region())).seeds().stream()
        .map(it -> new Address(region.name(), it.host(), it.port(), it.endpoint()))
        .toList();
  }

  void watch(SimRegion site) {
    SimProcess process = site.store().process();
    Directory directory = cluster.directory.connect(process, site.machines().store());
    if (cluster.world.storesGrow()
        && site.store().connect(process).shipping() instanceof Shipping shipping) {
      growing.put(site.store(), new SimGrowth(cluster.world, site.store(), shipping, directory));
    }
    watch(site, process.newLoop(), directory);
  }

  private void watch(SimRegion site, Loop loop, Directory directory) {
    directory.topology(
        result -> {
          if (result instanceof Result.Ok<Topology>(Topology topology)) {
            topology.regions().stream()
                .filter(it -> it.name().equals(site.name()) && !it.standing().gone())
                .forEach(own -> obey(site, own, topology));
          }
          loop.scheduleMs(WATCH_EVERY_MS, () -> watch(site, loop, directory));
        });
  }

  private void obey(SimRegion site, Topology.Region own, Topology topology) {
    SimStore store = site.store();
    if (own.standby().siteTerm() != store.siteTerm()) {
      return;
    }
    known.put(store.process(), topology);
    store.logs().forEach(log -> log.follow(own.standby(), () -> link(store.process(), own)));
    if (growing.get(store) instanceof SimGrowth growth && !store.isDatabase()) {
      growth.step(topology, own.id());
    }
    if (store.siteTerm() == 0) {
      topology.regions().forEach(other -> host(site, own.id(), other));
    }
  }

  private Network networkOf(SimRegion site) {
    return networks.computeIfAbsent(
        site.store().process(),
        it -> cluster.internet.bind(it, new Address(site.name(), "store", networks.size() + 1, 0)));
  }

  private void host(SimRegion site, int id, Topology.Region guest) {
    Standby plan = guest.standby();
    if (plan.since(id) != 0 && !unableToFound.contains(id)) {
      guests.computeIfAbsent(
          new GuestName(guest.id(), id, plan.since(id)),
          _ -> new SimGuestStore(site.store(), networkOf(site), plan.groups()));
    }
    if (plan.site() == id) {
      SimGuestStore disks =
          Objects.requireNonNull(guests.get(new GuestName(guest.id(), id, plan.siteSince())));
      promoted.computeIfAbsent(
          new SiteName(guest.id(), plan.siteTerm()),
          _ -> cluster.start(new SimRegion(site, guest.name(), disks, plan)));
    }
  }
}
