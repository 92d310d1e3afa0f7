package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Lease;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.LostRegions;
import dev.tern.recovery.Promotion;
import dev.tern.recovery.RegionFence;
import dev.tern.recovery.Restore;
import dev.tern.recovery.Standbys;
import dev.tern.simulator.recovery.MemoryBackupFiles;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.LandRegistryRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which machines a loss or a promotion stops, and which a leave gives up. */
class SitesTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimLinks links = sites.cluster.links();
  private final SimRegion home = start("home");
  private final List<String> poweredOff = new ArrayList<>();

  @Test
  void theLossOfAPromotedRegionStopsTheMachinesThatItRunsOn() {
    found(5);
    SimRegion guest = destroyAndPromoteHome();
    SimRegion holder = guest.machines();
    List<String> away = List.of(holder.name(), "home");
    links.add((from, to) -> away.contains(from.region()) != away.contains(to.region()));
    assertThat(ask(guest, note())).isInstanceOf(Answer.Confirmed.class);

    lose(apartFrom(holder), "home");

    assertThat(poweredOff).containsOnly(holder.name());
    assertThat(ask(guest, note())).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void theLossOfAGuestDoesNotStopAHolderThatAnswers() {
    found(5);
    SimRegion guest = destroyAndPromoteHome();
    guest.nodes().forEach(SimNode::crash);

    assertRefused(() -> lose(apartFrom(guest.machines()), "home"), "would stop");
  }

  @Test
  void aLossThatAPromotionOvertakesLeavesTheNewSiteAlone() {
    found(5);
    SimRegion other = spare();
    home.destroyServers();
    CompletableFuture<Void> slow = new CompletableFuture<>();
    StandbyCluster.Command loss =
        sites.start(other, (envoy, _) -> LostRegions.declare(envoy, "home", _ -> slow));
    world.runForMs(30_000);

    sites.finish(sites.promote(other, "home", this::powerOff));
    slow.complete(null);

    assertThatThrownBy(() -> sites.finish(loss)).hasMessageContaining("promoted meanwhile");
    assertThat(home.is(Standing.ACTIVE)).isTrue();
  }

  @Test
  void aRegionThatCanBePromotedIsNotLost() {
    found(3);
    SimRegion other = spare();
    buy();
    world.runForMs(1000);
    home.destroyServers();

    assertRefused(
        () -> sites.finish(sites.lose(other, "home", this::powerOff)), "'tern promote home'");
    promote(other, "home");
    assertThat(tags(other)).containsExactly(1);
  }

  @Test
  void norWhileItsStandbyIsSlowToAnswer() {
    found(4);
    SimRegion other = spare();
    SimLinks.Cut cut = StandbyCluster.between(other.name(), standby().name());
    home.destroyServers();
    links.add(cut);
    world.after(25_000 * World.MS, () -> links.remove(cut));

    assertRefused(() -> sites.finish(sites.lose(other, "home", this::powerOff)), "tern promote");
  }

  @Test
  void oneWhoseStandbyHasLostItsDisksIs() {
    found(3);
    SimRegion other = spare();
    home.destroyServers();
    world.runForMs(1000);
    Objects.requireNonNull(sites.standbys.guestStore(home.entry().orElseThrow(), id(standby())))
        .loseDisks();

    sites.finish(sites.lose(other, "home", this::powerOff));

    assertThat(home.is(Standing.LOST)).isTrue();
    assertThatThrownBy(
            () ->
                sites.run(
                    other,
                    envoy ->
                        new Restore(envoy, "tern", List.of(), other.name(), Set.of("home"))
                            .run(_ -> {})
                            .thenApply(_ -> sites.topology())))
        .hasMessageContainingAll("home had a standby in abroad", "--without-standby");
  }

  /** Neither wait takes an operator's word, so this is the way out of both. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPromotionEndsTheWaitsOfTheDirectoryAndOfARegionThatHasRestarted(boolean isStandby) {
    found(3);
    SimRegion restarted = isStandby ? standby() : spare();
    Request own = CoinJarRef.Requests.note(restarted.mintedKey("purse"), 1);
    buy();
    world.runForMs(1000);
    home.destroyServers();
    restarted.nodes().forEach(SimNode::losePower);
    sites.cluster.directory().coldStart();
    restarted.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    assertThat(ask(restarted, own)).isInstanceOf(Answer.Refused.class);
    assertThat(sites.cluster.directory().check().unfinished()).isTrue();

    promote(restarted, "home");
    sites.await(() -> !sites.cluster.directory().check().unfinished(), "the directory's check");

    assertThat(ask(restarted, own)).isInstanceOf(Answer.Confirmed.class);
    assertThat(tags(restarted)).containsExactly(1);
  }

  @Test
  void soDoesALossEndThatOfTheOnlyOtherRegion() {
    found(2);
    SimRegion restarted = standby();
    Request own = CoinJarRef.Requests.note(restarted.mintedKey("purse"), 1);
    home.destroyServers();
    restarted.nodes().forEach(SimNode::losePower);
    sites.cluster.directory().coldStart();
    restarted.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    assertThat(ask(restarted, own)).isInstanceOf(Answer.Refused.class);

    lose(restarted, "home");
    world.runForMs(5000);

    assertThat(ask(restarted, own)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aHolderIsNotPromotedUnlessItsGuestCanBe() {
    found(5);
    sites.run(home, envoy -> Standbys.lease(envoy, 10));
    SimRegion holder = destroyAndPromoteHome().machines();
    install(home, sites.planOf(home).with(Lease.NONE));
    links.add(StandbyCluster.cutOff(holder.name()));

    assertRefused(
        () -> sites.finish(sites.promote(apartFrom(holder), holder.name(), null)),
        "home has no lease");
  }

  @Test
  void aRegionThatJoinsHasALeaseIfTheOthersDo() {
    found(3);
    sites.run(home, envoy -> Standbys.lease(envoy, 10));
    SimRegion late = start("late");
    settle();
    Request note = CoinJarRef.Requests.note(late.mintedKey("purse"), 1);
    assertThat(ask(late, note)).isInstanceOf(Answer.Confirmed.class);
    links.add(StandbyCluster.cutOff("late"));

    sites.finish(sites.promote(home, "late", null));

    assertThat(ask(late, note)).isNotInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 35})
  void aRegionThatMissesANewLeaseIsStillPromotedByItsLast(int seconds) {
    found(3);
    SimRegion other = spare();
    sites.run(other, envoy -> Standbys.lease(envoy, 30));
    links.add(StandbyCluster.cutOff("home"));
    StandbyCluster.Command change =
        sites.start(other, (envoy, _) -> Standbys.lease(envoy, seconds));
    world.runForMs(2000);
    change.process().kill();

    sites.finish(sites.promote(other, "home", null));

    assertThat(ask(home, note())).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRegionThatOnlyTheCommandCannotReachIsNeitherLostNorPromoted() {
    found(3);
    SimRegion entrance = spare();
    links.add(StandbyCluster.between("home", entrance.name()));
    world.runForMs(8000);

    assertRefused(() -> lose(entrance, "home"), "home answers");
    assertRefused(() -> promote(entrance, "home"), "home answers");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatARegionConfirmedBehindACutIsNotGivenUpUnasked(boolean diesThen) {
    found(3);
    SimRegion other = spare();
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);
    world.runForMs(10_000);
    assertThat(ask(home, note())).isInstanceOf(Answer.Confirmed.class);
    if (diesThen) {
      home.destroyServers();
      links.remove(cut);
    }

    assertRefused(
        () -> sites.finish(sites.promoteWithoutConsent(other, "home", this::powerOff)),
        "--accept-unshipped-loss");
  }

  /** A limit of the fault model: the second update is on no disk that is left. */
  @Test
  void aPromotionKeepsWhatWasShippedAndLosesWhatWasConfirmedBehindACut() {
    found(3);
    SimRegion other = spare();
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    buy();
    world.runForMs(1000);
    links.add(cut);
    assertThat(ask(home, note())).isInstanceOf(Answer.Confirmed.class);
    home.destroyServers();
    links.remove(cut);

    promote(other, "home");
    sites.awaitServing();

    assertThat(tags(other)).containsExactly(1);
  }

  @Test
  void unlessItsDisksAreLeft() {
    found(3);
    SimRegion other = spare();
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    buy();
    world.runForMs(1000);
    links.add(cut);
    assertThat(ask(home, note())).isInstanceOf(Answer.Confirmed.class);
    home.destroyServers();
    links.remove(cut);

    sites.finish(
        sites.promoteWithDisks(
            other, List.of(home), _ -> true, this::powerOff, Promotion.Consent.IF_SILENT));
    sites.awaitServing();

    assertThat(tags(other)).containsExactly(1, 2);
  }

  @Test
  void theDisksOfItsHolderKeepWhatAPromotedRegionHadNotShipped() {
    found(5);
    SimRegion guest = destroyAndPromoteHome();
    SimRegion holder = guest.machines();
    SimRegion other = apartFrom(holder);
    List<SimRegion> doomed = List.of(holder, guest);
    List<String> away = List.of(holder.name(), "home");
    SimLinks.Cut cut = (from, to) -> away.contains(from.region()) != away.contains(to.region());
    links.add(cut);
    assertThat(ask(guest, note())).isInstanceOf(Answer.Confirmed.class);
    doomed.forEach(SimRegion::destroyServers);
    links.remove(cut);

    sites.finish(
        sites.promoteWithDisks(
            other, doomed, _ -> true, this::powerOff, Promotion.Consent.IF_SILENT));
    sites.awaitServing();

    assertThat(tags(other)).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSilentRegionKeepsItsStandbyUntilItServesAgain(boolean destroyed) {
    found(3);
    SimRegion other = spare();
    buy();
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);

    sites.run(other, Standbys::turnOffWhereServing);
    assertThat(sites.planOf(other).phase()).isEqualTo(Phase.OFF);
    links.remove(cut);
    if (destroyed) {
      home.destroyServers();
      promote(other, "home");
    }

    sites.await(() -> sites.planOf(home).turnedOff(), "home to do as the others");
    assertThat(tags(other)).containsExactly(1);
  }

  @Test
  @ExpectedToFail("R1001")
  void aGuestThatBreaksAloneIsLostWhileItsHolderRuns() {
    found(3);
    SimRegion guest = destroyAndPromoteHome();
    guest.nodes().forEach(SimNode::crash);

    assertThatCode(() -> lose(apartFrom(guest.machines()), "home")).doesNotThrowAnyException();
  }

  /** A limit of the fault model: it hears what a region would that has only restarted. */
  @Test
  void anOldSiteBehindACutAnswersOnlyTentativelyAndStopsOnceItHears() {
    found(3);
    SimRegion other = spare();
    Request post = NoticeBoardRef.Requests.note(other.mintedKey("board"), 1);
    ask(home, post);
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);
    promote(other, "home");
    home.nodes().forEach(SimNode::start);
    world.runForMs(10_000);

    assertThat(ask(home, post)).isInstanceOf(Answer.Tentative.class);
    assertThat(ask(home, note())).isInstanceOf(Answer.Refused.class);

    links.remove(cut);
    world.runForMs(10_000);
    assertThat(home.nodes()).noneMatch(SimNode::ready);
  }

  @Test
  void aNewRegionThatChoseAFarStandbyTakesANearerOne() {
    found(3);
    Standby near = sites.planOf(home);

    install(home, near.wanted().renewed(near.spare(), near.region(), near.groups()));
    settle();

    assertThat(sites.planOf(home).region()).isEqualTo(near.region());
  }

  @Test
  void aBackupOfARegionWithoutItsLeaseNamesTheWayThatWorks() {
    assertThatThrownBy(this::backUpWithoutALease).hasMessageContaining("tern backup --stopped");
  }

  @Test
  @ExpectedToFail("O2004")
  void aRegionWithoutItsLeaseIsBackedUp() {
    assertThatCode(this::backUpWithoutALease).doesNotThrowAnyException();
  }

  private void backUpWithoutALease() {
    found(3);
    sites.run(home, envoy -> Standbys.lease(envoy, 10));
    links.add(StandbyCluster.cutOff("home"));
    world.runForMs(15_000);
    BackupFolder folder = new BackupFolder(Path.of("backup"), new MemoryBackupFiles());
    StandbyCluster.Command backup =
        sites.start(
            home,
            (envoy, _) ->
                Backup.take(envoy, "tern", List.of("home"), folder, _ -> {})
                    .thenApply(_ -> sites.topology()));
    world.runUntil(backup.outcome()::isDone, 120_000);
    sites.finish(backup);
  }

  @Test
  void aHostThatWakesFromAPauseDoesNotMakeADestroyedRegionSeemAlive() {
    found(3);
    SimRegion other = standby();
    spare().nodes().forEach(it -> it.process().pause(6500));
    world.runForMs(1500);
    home.destroyServers();

    promote(other, "home");

    assertThat(sites.topology().promotions()).isEqualTo(1);
  }

  @Test
  void aDrillDoesNotGiveUpTheStandbyOfADestroyedRegion() {
    found(5);
    SimRegion holder = standby();
    List<Integer> others =
        sites.sites().stream().filter(it -> it != home && it != holder).map(this::id).toList();
    world.runForMs(60_000); // Until then it would go back to its nearest region.
    Standby plan = sites.planOf(holder);
    install(holder, plan.wanted().renewed(others.get(0), others.get(1), plan.groups()));
    settle();
    home.destroyServers();

    assertRefused(
        () -> sites.finish(sites.promoteEvenIfAlive(spare(), holder.name(), this::powerOff)),
        "home does not answer");
  }

  @Test
  void aLostHoldersNameIsNotUsedAgainUntilItsGuestHasMoved() {
    found(5);
    SimRegion guest = destroyAndPromoteHome();
    SimRegion holder = guest.machines();
    SimRegion other = apartFrom(holder);
    guest.destroy();
    holder.destroy();
    lose(other, holder.name());
    SimRegion namesake = sites.cluster.start(holder.shape(), 7001);
    world.runForMs(10_000);
    assertThat(namesake.is(Standing.ACTIVE)).isFalse();

    promote(other, "home");
    namesake.nodes().forEach(SimNode::start);

    sites.await(() -> namesake.is(Standing.ACTIVE), "the namesake to join");
    assertThat(tags(other)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderOfASilentRegionDoesNotBeginToLeave(boolean isStandby) {
    found(5);
    SimRegion leaver = isStandby ? standby() : spare();
    home.destroyServers();
    world.runForMs(2000);

    leaver.nodes().getFirst().requestLeave(apartFrom(leaver).name());
    world.runForMs(10_000);

    assertThat(leaver.is(Standing.ACTIVE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaveThatHasBegunWaitsUntilADestroyedRegionIsPromoted(boolean isStandby) {
    found(5);
    SimRegion leaver = isStandby ? standby() : spare();
    SimRegion heir = apartFrom(leaver);
    buy();
    home.destroyServers();
    leaver.nodes().getFirst().requestLeave(heir.name());
    world.runForMs(30_000);
    assertThat(leaver.is(Standing.LEAVING)).isTrue();

    promote(heir, "home");

    sites.await(() -> leaver.is(Standing.LEFT), "the leave to end");
    assertThat(tags(heir)).containsExactly(1);
  }

  @Test
  void aLeaveEndsOnlyOnceTheStandbysThatReplaceItAreReady() {
    found(4);
    SimRegion leaver = standby();
    home.store().logs().forEach(it -> it.delayShippingMs(2500));

    leaver.nodes().getFirst().requestLeave(apartFrom(leaver).name());
    sites.await(() -> leaver.is(Standing.LEFT), "the leave to end");

    assertThat(sites.planOf(home).phase()).isEqualTo(Phase.READY);
    assertThat(standby()).isNotSameAs(leaver);
  }

  @Test
  void theLastStandbyOfItsHeirLeavesWithMarkedUpdatesUnderWay() {
    found(2);
    SimRegion leaver = standby();
    String land = home.mintedKey("land");
    ask(leaver, LandRegistryRef.Requests.note(land, 0));

    leaver.nodes().getFirst().requestLeave("home");
    for (int tag = 1; tag <= 200; tag++) {
      leaver.clients().getFirst().caller().call(LandRegistryRef.Requests.note(land, tag), _ -> {});
      world.runForMs(10);
    }

    sites.await(() -> leaver.is(Standing.LEFT), "the leave to end");
    sites.await(() -> sites.planOf(home).region() == 0, "its heir to let it go");
  }

  @Test
  void aStandbyThatReturnsOnOldDisksCatchesUp() {
    found(3);
    SimRegion other = spare();
    Runnable putBack = copyStandby();
    buy();
    world.runForMs(3000);
    putBack.run();
    settle();
    home.destroyServers();

    promote(other, "home");

    assertThat(tags(other)).containsExactly(1);
  }

  @Test
  void aSiteIsNotGivenUpForAStandbyThatHasGoneBack() {
    found(3);
    Runnable putBack = copyStandby();
    buy();
    world.runForMs(3000);
    home.nodes().forEach(SimNode::losePower);
    links.add(StandbyCluster.cutOff("home"));
    world.runForMs(1000);
    putBack.run();

    assertRefused(() -> promote(spare(), "home"), "has lost part of its copy");
  }

  @Test
  void norForASpareThatHasLostItsDisks() {
    found(4);
    SimLinks.Cut late = StandbyCluster.cutOff(standby().name());
    buy();
    links.add(late);
    world.runForMs(1500);
    buy();
    home.nodes().forEach(SimNode::losePower);
    links.add(StandbyCluster.cutOff("home"));
    links.remove(late);
    world.runForMs(1000);
    Objects.requireNonNull(sites.standbys.guestStore(home.entry().orElseThrow(), id(spare())))
        .loseDisks();

    assertRefused(() -> promote(spare(), "home"), "the spare has lost");
  }

  private Runnable copyStandby() {
    return Objects.requireNonNull(
            sites.standbys.guestStore(home.entry().orElseThrow(), id(standby())))
        .copyDisks();
  }

  /** The command fails, and no region has been stopped, given up or moved. */
  private void assertRefused(ThrowingCallable command, String reason) {
    Topology before = sites.topology();

    assertThatThrownBy(command).hasMessageContaining(reason);

    assertThat(poweredOff).isEmpty();
    assertThat(sites.topology().losses()).isEqualTo(before.losses());
    assertThat(sites.topology().promotions()).isEqualTo(before.promotions());
    assertThat(sites.topology().regions()).noneMatch(it -> it.standby().phase() == Phase.PROMOTING);
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 20));
  }

  private void found(int regions) {
    for (int i = 1; i < regions; i++) {
      start("abroad" + i);
    }
    settle();
  }

  private void settle() {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    world.runForMs(1000);
  }

  private void install(SimRegion site, Standby plan) {
    sites.cluster.directory().install(sites.topology().with(site.entry().orElseThrow().with(plan)));
  }

  /** Returns its new site. */
  private SimRegion destroyAndPromoteHome() {
    SimRegion holder = standby();
    buy();
    home.destroyServers();
    promote(holder, "home");
    settle();
    poweredOff.clear();
    return sites.on(holder.name()).getLast();
  }

  private int id(SimRegion site) {
    return site.entry().orElseThrow().id();
  }

  private SimRegion standby() {
    return sites.machinesOf(sites.planOf(home).region());
  }

  private SimRegion spare() {
    return sites.machinesOf(sites.planOf(home).spare());
  }

  private SimRegion apartFrom(SimRegion site) {
    return sites.sites().stream()
        .filter(it -> it != home && it.machines() != site)
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<Void> powerOff(String machines) {
    poweredOff.add(machines);
    return sites.powerOff(machines);
  }

  private void promote(SimRegion beside, String region) {
    sites.finish(sites.promote(beside, region, this::powerOff));
  }

  private void lose(SimRegion beside, String region) {
    RegionFence fence = this::powerOff;
    sites.run(beside, envoy -> LostRegions.declare(envoy, region, fence));
  }

  private Request note() {
    return CoinJarRef.Requests.note(home.mintedKey("purse"), 2);
  }

  private void buy() {
    assertThat(ask(home, CoinJarRef.Requests.buy(home.mintedKey("purse"), 1)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private List<Integer> tags(SimRegion through) {
    Answer answer = ask(through, CoinJarRef.Requests.tags(home.mintedKey("purse")));
    return CoinJarType.TAGS.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private Answer ask(SimRegion through, Request request) {
    if (through.clients().isEmpty()) {
      through.connect(CallerSettings.defaults());
    }
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers.getFirst();
  }
}
