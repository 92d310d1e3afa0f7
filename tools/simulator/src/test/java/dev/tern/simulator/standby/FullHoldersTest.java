package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.EconomyWorkload;
import dev.tern.testkit.rooms.GuestWorkload;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes to a cluster whose stores grow, while a region's holders lack disk. */
class FullHoldersTest {
  enum Change {
    DEPLOY,
    PROMOTION,
    STANDBY_LEAVES,
    HOME_LEAVES
  }

  private final World world = new World(1 | World.GROWING);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final EconomyWorkload economy = new EconomyWorkload(world);

  @ParameterizedTest
  @CsvSource({"DEPLOY, true", "PROMOTION, true", "STANDBY_LEAVES, false", "HOME_LEAVES, true"})
  void theBooksBalance(Change change, boolean spareIsFullToo) {
    SimRegion home = found();
    Standby plan = sites.planOf(home);
    SimRegion standby = sites.machinesOf(plan.region());
    SimRegion spare = sites.machinesOf(plan.spare());
    long troubledAtMs = world.millis();

    fill(spareIsFullToo ? List.of(standby, spare) : List.of(standby));
    switch (change) {
      case DEPLOY -> deploy();
      case PROMOTION -> promote(home, spare, troubledAtMs);
      case STANDBY_LEAVES -> leave(standby, home);
      case HOME_LEAVES -> leave(home, standby);
    }

    economy.audit();
    sites.awaitProtected();
    assertThat(sites.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  private SimRegion found() {
    for (int i = 0; i < 4; i++) {
      SimRegion region =
          sites.cluster.start(new RegionShape("region" + i, i == 0 ? 2 : 1, 1, 1, 1 << 20));
      economy.add(region.connect(CallerSettings.defaults()));
    }
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    economy.start();
    world.runForMs(1000);
    return sites.sites().getFirst();
  }

  /** One after the other. All other disks are tight, and room comes back after a while. */
  private void fill(List<SimRegion> holders) {
    List<SimRegion> all = sites.sites();
    all.forEach(it -> it.store().leaveRoom(DiskRoom.TIGHT));
    for (SimRegion holder : holders) {
      holder.store().leaveRoom(DiskRoom.SHORT);
      world.runForMs(8000);
    }
    world.after(15_000 * World.MS, () -> all.forEach(it -> it.store().leaveRoom(DiskRoom.AMPLE)));
  }

  private void deploy() {
    sites.cluster.deploy(GuestWorkload.beside(EconomyWorkload.TYPES));
    for (SimNode node : sites.cluster.nodes()) {
      node.crash();
      node.start();
      world.runForMs(1500);
    }
  }

  private void promote(SimRegion home, SimRegion beside, long troubledAtMs) {
    economy.mayLose(home.name(), troubledAtMs - 500);
    home.destroyServers();
    noteWhenPromoted(home);
    sites.finish(sites.promote(beside, home.name(), sites::powerOff));
    economy.oldSitesStopped();
  }

  private void noteWhenPromoted(SimRegion home) {
    if (sites.planOf(home).siteTerm() > 0) {
      economy.promoted(home.name());
    } else {
      world.after(20 * World.MS, () -> noteWhenPromoted(home));
    }
  }

  private void leave(SimRegion leaver, SimRegion heir) {
    sites.await(
        () -> {
          if (leaver.is(Standing.ACTIVE)) {
            leaver.nodes().getFirst().requestLeave(heir.name());
          }
          return leaver.is(Standing.LEFT);
        },
        leaver.name() + " to leave");
    leaver.destroy();
  }
}
