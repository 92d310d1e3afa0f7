package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.DiskRoom;
import dev.tern.recovery.Standbys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders whose disks fill, in a cluster of five regions. */
class HolderRoomTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private SimRegion home;

  /** Only the default build has marked methods. */
  private void foundUnmarked() {
    sites.cluster.deployUnchecked(new Catalog(List.of(NoticeBoardType.INSTANCE)));
    found();
  }

  private void found() {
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
    found();
    crowd();
    int full = fill(sites.planOf(home).region());

    world.runForMs(20_000);

    assertThat(sites.planOf(home).region()).isNotEqualTo(full);
    assertThat(sites.planOf(home).phase()).isEqualTo(Standby.Phase.READY);
  }

  @Test
  void aFullSpareIsReplaced() {
    found();
    int full = fill(sites.planOf(home).spare());

    world.runForMs(20_000);

    assertThat(sites.planOf(home).spare()).isNotIn(0, full);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoMarkedMethodFullHoldersStopNoCallAndKeepTheirCopies(boolean powerCut) {
    foundUnmarked();
    List<Integer> before = sites.sites().stream().map(it -> sites.planOf(it).region()).toList();
    SimRegion other = sites.sites().getLast();
    fillAll(powerCut);

    assertThat(msUntilConfirmed(other, note())).isLessThan(20_000);
    world.runForMs(30_000);
    assertThat(sites.sites().stream().map(it -> sites.planOf(it).region())).isEqualTo(before);

    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.AMPLE));
    world.runForMs(10_000);
    assertThat(sites.planOf(home).phase()).isEqualTo(Standby.Phase.READY);
  }

  @ParameterizedTest
  @EnumSource(
      value = DiskRoom.class,
      names = {"TIGHT", "SHORT"})
  void aMarkedUpdateThatOnlyTheSpareHoldsOutlivesItsRegion(DiskRoom spareLater) {
    found();
    spread();
    Standby before = sites.planOf(home);
    fill(before.region());
    List<Answer> bought = new ArrayList<>();
    StandbyCluster.clientOf(home)
        .caller()
        .call(CoinJarRef.Requests.buy(home.mintedKey("purse"), 1), bought::add);
    world.runForMs(2000);
    assertThat(bought).singleElement().isInstanceOf(Answer.Confirmed.class);
    sites.machinesOf(before.spare()).store().leaveRoom(spareLater);
    SimRegion other = sites.sites().getLast();
    for (int second = 0; second < 45; second++) {
      StandbyCluster.clientOf(other).caller().call(note(), _ -> {});
      world.runForMs(1000);
    }

    home.destroyServers();
    sites.finish(sites.promote(other, home.name(), sites::powerOff));

    Answer.Confirmed tags = confirmed(other, CoinJarRef.Requests.tags(home.mintedKey("purse")));
    assertThat(CoinJarType.TAGS.decode(Objects.requireNonNull(tags.result()))).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkedBuildWaitsForRoomWithTheSameHolders(boolean powerCut) {
    found();
    List<Standby> before = sites.sites().stream().map(sites::planOf).toList();
    fillAll(powerCut);
    StandbyCluster.clientOf(sites.sites().getLast()).caller().call(note(), _ -> {});
    world.runForMs(40_000);
    assertThat(sites.sites().stream().map(sites::planOf))
        .extracting(Standby::phase, Standby::term, Standby::region)
        .isEqualTo(before.stream().map(it -> tuple(it.phase(), it.term(), it.region())).toList());

    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.AMPLE));
    assertThat(msUntilConfirmed(home, CoinJarRef.Requests.buy(home.mintedKey("purse"), 1)))
        .isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsOperatorCanEndThatWait(boolean powerCut) {
    found();
    fillAll(powerCut);
    world.runForMs(20_000);

    sites.run(home, envoy -> Standbys.turn(envoy, false));

    assertThat(msUntilConfirmed(sites.sites().getLast(), note())).isLessThan(20_000);
  }

  @Test
  void holdersThatAreGoneAreSucceededThoughTheirDisksWereTight() {
    found();
    spread();
    Standby plan = sites.planOf(home);
    List<String> away =
        Stream.of(plan.region(), plan.spare()).map(it -> sites.machinesOf(it).name()).toList();
    sites
        .cluster
        .links()
        .add((from, to) -> away.contains(from.region()) != away.contains(to.region()));

    assertThat(msUntilConfirmed(home, CoinJarRef.Requests.buy(home.mintedKey("purse"), 1)))
        .isLessThan(20_000);
  }

  @Test
  void norDoesAFullSpareBesideASlowStandbyStopSuchARegionForGood() {
    foundUnmarked();
    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.TIGHT));
    fill(sites.planOf(home).spare());
    world.runForMs(2000);
    home.store().logs().forEach(it -> it.delayShippingMs(100_000));

    assertThat(msUntilConfirmed(sites.sites().getLast(), note())).isLessThan(45_000);
  }

  @Test
  void standbysSpreadOverTightDisksAndThenRest() {
    found();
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

  /** Has each region hold one standby, on tight disks. */
  private void spread() {
    world.runForMs(60_000);
    List<SimRegion> all = sites.sites();
    for (int i = 0; i < all.size(); i++) {
      Topology.Region own = all.get(i).entry().orElseThrow();
      int next = all.get((i + 1) % all.size()).entry().orElseThrow().id();
      Standby plan = own.standby().wanted().renewed(next, 0, own.standby().groups());
      sites.cluster.directory().install(sites.topology().with(own.with(plan)));
    }
    sites.await(() -> all.stream().allMatch(it -> sites.planOf(it).hasSpare()), "the spares");
    sites.awaitProtected();
    all.forEach(it -> it.store().leaveRoom(DiskRoom.TIGHT));
    world.runForMs(3000);
    assertThat(holders()).hasSameSizeAs(all);
  }

  private void fillAll(boolean powerCut) {
    sites.sites().forEach(it -> it.store().leaveRoom(DiskRoom.SHORT));
    if (powerCut) {
      sites.sites().forEach(it -> it.nodes().forEach(SimNode::losePower));
      sites.sites().forEach(it -> it.store().coldStart());
      sites.sites().forEach(it -> it.nodes().forEach(SimNode::start));
    }
  }

  private Request note() {
    return NoticeBoardRef.Requests.note(home.mintedKey("board"), 1);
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
    confirmed(through, request);
    return world.millis() - startMs;
  }

  private Answer.Confirmed confirmed(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    sites.await(
        () -> {
          StandbyCluster.clientOf(through).caller().call(request, answers::add);
          return answers.stream().anyMatch(Answer.Confirmed.class::isInstance);
        },
        "a confirmation");
    return (Answer.Confirmed)
        answers.stream().filter(Answer.Confirmed.class::isInstance).toList().getFirst();
  }
}
