package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Standby;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders whose disks fill, in a cluster of five regions. */
class HolderRoomTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private SimRegion home;

  @BeforeEach
  void found() {
    for (int i = 0; i < 5; i++) {
      sites.cluster.start(new RegionShape("region" + i, 1, 1, 2, 1 << 20));
    }
    sites.awaitServing();
    world.runForMs(20_000);
    sites.awaitProtected();
    home = sites.sites().getFirst();
  }

  @Test
  void aFullStandbyIsSucceededByARegionThatHoldsNoCopy() {
    crowd();
    int full = fill(sites.planOf(home).region());

    world.runForMs(20_000);

    assertThat(sites.planOf(home).region()).isNotEqualTo(full);
    assertThat(sites.planOf(home).phase()).isEqualTo(Standby.Phase.READY);
  }

  @Test
  void aFullSpareIsReplaced() {
    int full = fill(sites.planOf(home).spare());

    world.runForMs(20_000);

    assertThat(sites.planOf(home).spare()).isNotIn(0, full);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullHoldersStopOnlyMarkedCallsAndKeepTheirCopies(boolean powerCut) {
    List<Integer> before = sites.sites().stream().map(it -> sites.planOf(it).region()).toList();
    SimRegion other = sites.sites().getLast();
    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.SHORT));
    if (powerCut) {
      sites.sites().forEach(it -> it.nodes().forEach(SimNode::losePower));
      sites.sites().forEach(it -> it.store().coldStart());
      sites.sites().forEach(it -> it.nodes().forEach(SimNode::start));
    }

    assertThat(msUntilConfirmed(other, NoticeBoardRef.Requests.note(home.mintedKey("board"), 1)))
        .isLessThan(20_000);
    world.runForMs(30_000);
    assertThat(sites.sites().stream().map(it -> sites.planOf(it).region())).isEqualTo(before);

    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.AMPLE));
    assertThat(msUntilConfirmed(home, CoinJarRef.Requests.buy(home.mintedKey("purse"), 1)))
        .isLessThan(10_000);
  }

  @Test
  void aFullSpareBesideASlowStandbyDoesNotStopTheRegionForGood() {
    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.TIGHT));
    fill(sites.planOf(home).spare());
    world.runForMs(2000);
    home.store().logs().forEach(it -> it.delayShippingMs(100_000));
    Request note = NoticeBoardRef.Requests.note(home.mintedKey("board"), 1);

    assertThat(msUntilConfirmed(sites.sites().getLast(), note)).isLessThan(45_000);
  }

  @Test
  void standbysSpreadOverTightDisksAndThenRest() {
    crowd();

    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.TIGHT));
    world.runForMs(30_000);
    long version = sites.topology().version();
    world.runForMs(20_000);

    assertThat(holders()).hasSizeGreaterThanOrEqualTo(4);
    assertThat(sites.topology().version()).isEqualTo(version);
  }

  /** Has all but one keep their standbys in one region. */
  private void crowd() {
    world.runForMs(60_000); // By then distance alone moves no standby.
    int holder = sites.planOf(home).region();
    for (SimRegion site : sites.sites()) {
      if (!site.equals(sites.machinesOf(holder)) && !site.equals(home)) {
        Standby plan = sites.planOf(site);
        Standby next = plan.wanted().renewed(holder, 0, plan.groups());
        sites
            .cluster
            .directory()
            .install(sites.topology().with(site.entry().orElseThrow().with(next)));
      }
    }
    sites.awaitProtected();
    assertThat(holders()).hasSize(2);
  }

  private List<Integer> holders() {
    return sites.sites().stream().map(it -> sites.planOf(it).region()).distinct().toList();
  }

  private int fill(int holder) {
    sites.machinesOf(holder).store().leaveRoom(DiskRoom.SHORT);
    return holder;
  }

  private long msUntilConfirmed(SimRegion through, Request request) {
    long startMs = world.millis();
    List<Answer> answers = new ArrayList<>();
    sites.await(
        () -> {
          StandbyCluster.clientOf(through).caller().call(request, answers::add);
          return answers.stream().anyMatch(Answer.Confirmed.class::isInstance);
        },
        "a confirmation");
    return world.millis() - startMs;
  }
}
