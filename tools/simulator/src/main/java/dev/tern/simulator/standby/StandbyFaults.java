package dev.tern.simulator.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimGroupLog;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.stream.Stream;

/** Passing faults of a region and of those who stand by for it. None of them loses anything. */
final class StandbyFaults {
  private enum Kind {
    ONE_GROUP_SHIPS_LATE,
    LEADER_CHANGES,
    LOG_IS_TRUNCATED,
    STANDBY_IS_SLOW,
    STANDBY_IS_CUT_OFF,
    STANDBY_AND_SPARE_ARE_CUT_OFF,
    STANDBY_IS_OUTRUN,
    NODE_CRASHES,
    NODE_PAUSES,
    POWER_IS_CUT,
    MISHAPS,
    HOLDERS_LACK_ROOM,
    STORE_STARTS_COLD
  }

  /** For requests that land late, and for the holders to catch up. */
  private static final long AFTERMATH_MS = 6000;

  private final StandbyCluster sites;
  private final World world;
  private final SimLinks links;
  private long troubledSinceMs;
  private long landedByMs;
  private long troubledUntilMs = Long.MIN_VALUE;

  StandbyFaults(StandbyCluster sites) {
    this.sites = sites;
    this.world = sites.world;
    this.links = sites.cluster.links();
  }

  /** Since when shipping may have been held up, or now if it is not. */
  long healthyUntilMs() {
    return world.millis() < troubledUntilMs ? troubledSinceMs : world.millis();
  }

  /** When the last request that a mishap has held up will have taken effect. */
  long landedByMs() {
    return landedByMs;
  }

  /** Deals one, mostly to this site. */
  void deal(SimRegion target) {
    SimRegion site = world.chance(0.7) ? target : sites.any(sites.sites());
    Kind kind = sites.any(List.of(Kind.values()));
    long ms = world.random().nextLong(200, world.chance(0.7) ? 2500 : 7000);
    world.count("fault: " + kind);
    world.trace(() -> "FAULT " + kind + " of " + site.name() + " for " + ms + " ms");
    troubledFor(ms);
    world.after(ms * World.MS, strike(kind, site, ms));
  }

  /** Runs on for a little, while one group's entries fall behind those of the others. */
  void holdBackAGroup(SimRegion site) {
    long ms = world.random().nextLong(100, 1500);
    troubledFor(ms);
    world.after(2 * ms * World.MS, strike(Kind.ONE_GROUP_SHIPS_LATE, site, ms));
    world.runForMs(ms);
  }

  void troubledFor(long ms) {
    troubledSinceMs = healthyUntilMs();
    troubledUntilMs = Math.max(troubledUntilMs, world.millis() + ms + AFTERMATH_MS);
  }

  /** Returns what undoes it. */
  private Runnable strike(Kind kind, SimRegion site, long ms) {
    SimGroupLog log = sites.any(site.store().logs());
    SimNode node = sites.any(site.nodes());
    Standby plan = sites.planOf(site);
    return switch (kind) {
      case ONE_GROUP_SHIPS_LATE -> {
        log.delayShippingMs(world.random().nextLong(50, 1500));
        yield () -> log.delayShippingMs(0);
      }
      case LEADER_CHANGES -> {
        log.changeLeader();
        yield log::changeLeader;
      }
      case LOG_IS_TRUNCATED -> log::truncate;
      case STANDBY_IS_SLOW -> slowDown(plan.region());
      case STANDBY_IS_CUT_OFF -> cut(site, List.of(plan.region()));
      case STANDBY_AND_SPARE_ARE_CUT_OFF -> cut(site, List.of(plan.region(), plan.spare()));
      case STANDBY_IS_OUTRUN -> {
        Runnable heal = cut(site, List.of(plan.region(), world.chance(0.6) ? plan.spare() : 0));
        yield () -> {
          log.truncate();
          heal.run();
        };
      }
      case HOLDERS_LACK_ROOM -> {
        List<SimStore> holders =
            Stream.of(plan.region(), plan.spare())
                .filter(it -> it != 0 && world.chance(0.7))
                .map(it -> sites.machinesOf(it).store())
                .toList();
        holders.forEach(it -> it.leaveRoom(world.chance(0.7) ? DiskRoom.SHORT : DiskRoom.TIGHT));
        yield () -> holders.forEach(it -> it.leaveRoom(DiskRoom.AMPLE));
      }
      case NODE_CRASHES -> {
        node.crash();
        yield node::start;
      }
      case NODE_PAUSES -> {
        node.process().pause(ms);
        node.process().lag(4 * ms, ms % 2 * 20_000);
        yield () -> {};
      }
      case POWER_IS_CUT -> {
        site.nodes().forEach(SimNode::losePower);
        yield () -> site.nodes().forEach(SimNode::start);
      }
      case STORE_STARTS_COLD -> {
        // Commits that it never gets are then with the witnesses alone.
        SimLinks.Cut cut =
            (from, to) -> to == site.store().process() && from.region().equals(to.region());
        links.add(cut);
        yield () -> {
          site.store().coldStart();
          links.remove(cut);
        };
      }
      case MISHAPS -> {
        landedByMs = Math.max(landedByMs, world.millis() + ms + AFTERMATH_MS);
        links.setMishaps(new FaultRates(0.01, 0, 0.002, 0.002, 0.01, 0.01, 0.01));
        links.narrowTo(8L << (ms % 4), ms);
        yield () -> links.setMishaps(FaultRates.NONE);
      }
    };
  }

  private Runnable slowDown(int holder) {
    if (holder == 0) {
      return () -> {};
    }
    long slowMs = 50L << world.random().nextInt(7);
    sites.machinesOf(holder).store().slowDown(slowMs);
    return () -> sites.machinesOf(holder).store().slowDown(-slowMs);
  }

  private Runnable cut(SimRegion site, List<Integer> holders) {
    List<SimLinks.Cut> cuts =
        holders.stream()
            .filter(it -> it != 0)
            .map(it -> StandbyCluster.between(site.machines().name(), sites.machinesOf(it).name()))
            .toList();
    cuts.forEach(links::add);
    return () -> cuts.forEach(links::remove);
  }
}
