package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.port.Address;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.Store;
import dev.tern.recovery.RegionFence;
import dev.tern.recovery.Standbys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.LandRegistryRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.StrongboxRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a standby costs a region, and what becomes of it when either goes away. */
class StandbyTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimLinks links = sites.cluster.links();
  private final SimRegion home = start("home");
  private int lastTag;

  @ParameterizedTest
  @ValueSource(strings = {"lost", "cut off", "slow", "full"})
  void aStandbyThatIsAwayStopsNoCallAndSoonNoLetter(String fault) {
    found(3);
    world.runForMs(6000);
    assertServedWithStandby(fault);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost", "cut off", "slow", "full"})
  void norDoesOneThatGoesJustAfterTheStart(String fault) {
    found(3);
    assertServedWithStandby(fault);
  }

  private void assertServedWithStandby(String fault) {
    SimRegion standby = standby();
    switch (fault) {
      case "lost" -> standby.destroy();
      case "cut off" -> links.add(StandbyCluster.cutOff(standby.name()));
      case "full" -> standby.store().leaveRoom(DiskRoom.SHORT);
      default -> standby.store().slowDown(1200);
    }

    for (int round = 0; round < 20; round++) {
      assertThat(msToConfirm(home, note())).isLessThan(20);
      assertThat(msToGive(spare())).isLessThan(round == 0 ? 1500 : 600);
      assertThat(msToConfirm(home, buy())).isLessThan(400);
    }
    assertThat(sites.planOf(home).phase()).isEqualTo(Phase.READY);
  }

  @Test
  void withStandbyAndSpareAwayLettersStallForUnderFiveSecondsAndAnotherIsFilled() {
    found(5);
    List<String> away = List.of(standby().name(), spare().name());
    SimRegion third =
        sites.sites().stream()
            .filter(it -> it != home && !away.contains(it.name()))
            .toList()
            .getFirst();
    links.add((from, to) -> away.contains(from.region()) != away.contains(to.region()));

    List<Answer> whileAway = new ArrayList<>();
    home.clients().getFirst().caller().call(buy(), whileAway::add);

    assertThat(msToGive(third)).isLessThan(5000);
    assertThat(whileAway).singleElement().isInstanceOf(Answer.InDoubt.class);
    assertThat(standby().name()).isNotIn(away);
    assertThat(ask(home, buy())).isInstanceOf(Answer.Confirmed.class);
    assertThat(sites.planOf(home).phase()).isEqualTo(Phase.READY);

    world.runForMs(12_000);
    assertThat(standby().name()).isNotIn(away);
    assertThat(msToConfirm(home, buy())).isLessThan(400);
  }

  @Test
  void aRegionWhoseShippingIsSlowForAWhileStaysProtected() {
    found(3);
    Standby before = sites.planOf(home);

    for (int step = 1; step <= 150; step++) {
      long delayMs = Math.min(4000, 50 * step);
      home.store().logs().forEach(it -> it.delayShippingMs(delayMs));
      msToConfirm(home, note());
      world.runForMs(100);
    }

    assertThat(sites.planOf(home)).isEqualTo(before);
  }

  @Test
  void aNewTermBecomesReadyThroughTheSpareWhileTheStandbyIsSlow() {
    found(3);
    standby().store().slowDown(900);
    Standby plan = sites.planOf(home);
    Standby next = plan.renewed(plan.region(), plan.spare(), plan.groups());
    sites.cluster.directory().install(sites.topology().with(home.entry().orElseThrow().with(next)));

    for (int step = 0; step < 80; step++) {
      msToConfirm(home, note());
      world.runForMs(100);
    }

    assertThat(sites.planOf(home)).isEqualTo(next.in(Phase.READY));
  }

  @Test
  void aClientAbroadWaitsForNeitherStandby() {
    found(3);
    msToConfirm(spare(), note());
    sites.sites().forEach(site -> site.store().logs().forEach(it -> it.delayShippingMs(2000)));
    msToConfirm(spare(), CoinJarRef.Requests.note(spare().mintedKey("own"), 0));

    assertThat(msToConfirm(spare(), note())).isLessThan(300);
  }

  @Test
  void aRegionThatIsCutOffConfirmsAllButWhatIsMarked() {
    found(3);
    String box = home.mintedKey("box");
    msToConfirm(home, StrongboxRef.Requests.note(box, 1));
    Standby before = sites.planOf(home);
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);

    assertThat(ask(home, buy())).isInstanceOf(Answer.InDoubt.class);
    world.runForMs(20_000);
    assertThat(msToConfirm(home, note())).isLessThan(20);
    assertThat(msToConfirm(home, StrongboxRef.Requests.tags(box))).isLessThan(20);
    assertThat(ask(home, buy())).isInstanceOf(Answer.Refused.class);
    assertThat(tags(home)).doesNotContain(lastTag);

    links.remove(cut);
    world.runForMs(5000);
    assertThat(msToConfirm(home, buy())).isLessThan(400);
    assertThat(sites.planOf(home)).as("it was protected throughout").isEqualTo(before);
  }

  @Test
  void withNoStandbyAMarkedCallIsRefusedAndNothingIsPromoted() {
    found(3);
    SimRegion other = standby();
    sites.run(home, envoy -> Standbys.turn(envoy, false));
    world.runForMs(2000);

    for (Request marked : List.of(buy(), LandRegistryRef.Requests.note("land", 1))) {
      assertThat(ask(home, marked))
          .isInstanceOfSatisfying(
              Answer.Refused.class, it -> assertThat(it.reason()).contains("has no standby"));
    }
    assertThatThrownBy(() -> promote(other, sites::powerOff))
        .hasMessageContaining("no standby that is ready");
    assertThat(home.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void clientsFindTheNewSiteAndAWatchOfTheLostTailEnds() {
    found(3);
    msToConfirm(home, buy());
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);
    SimRegion other = spare();
    List<Answer> watched = new ArrayList<>();
    var _ =
        home.clients().getFirst().caller().watch(CoinJarRef.Requests.tags(purse()), watched::add);
    msToConfirm(home, note());
    world.runForMs(500);
    home.destroyServers();
    links.remove(cut);

    promote(other, sites::powerOff);
    promote(
        other,
        _ -> {
          throw new AssertionError("a repeat fences nothing");
        });
    world.runForMs(10_000);

    assertThat(tags(home)).containsExactly(1);
    assertThat(watched.getLast()).isEqualTo(WatchCursor.UNDONE);
  }

  @Test
  void aGiftWithinTheRegionIsNotKeptWithoutItsCause() {
    found(3);
    SimRegion other = spare();
    String giver = keyWhere(shard -> Store.groupOf(shard, 2) == 0);
    String taker =
        keyWhere(
            shard -> Store.groupOf(shard, 2) == 1 && !hostOf(shard).equals(hostOf(shardOf(giver))));
    home.store().logs().getFirst().delayShippingMs(10_000);
    msToConfirm(home, CoinJarRef.Requests.give(giver, 7, taker));
    world.runForMs(400);
    assertThat(tags(home, taker)).containsExactly(7);
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other, giver)).isEmpty();
    assertThat(tags(other, taker)).isEmpty();
  }

  @Test
  void norIfTheRegionHasRestartedOnDisksFromBeforeTheGift() {
    found(3);
    SimRegion other = spare();
    String giver = keyWhere(shard -> Store.groupOf(shard, 2) == 0);
    String taker = keyWhere(shard -> Store.groupOf(shard, 2) == 1);
    SimStore.Copy old = home.store().copy();
    home.store().logs().getFirst().delayShippingMs(60_000);
    msToConfirm(home, CoinJarRef.Requests.give(giver, 7, taker));
    world.runForMs(400);
    home.nodes().forEach(SimNode::losePower);
    home.store().logs().getFirst().delayShippingMs(0);
    home.store().putBack(old);
    home.nodes().forEach(SimNode::start);
    world.runForMs(5000);
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other, giver)).isEmpty();
    assertThat(tags(other, taker)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void norIfOnlyTheGiversGroupHasGoneBack(int restarts) {
    found(3);
    SimRegion other = spare();
    String giver = keyWhere(shard -> Store.groupOf(shard, 2) == 0);
    String taker = keyWhere(shard -> Store.groupOf(shard, 2) == 1);
    loseTheGiversPartOfAGift(giver, taker);
    for (int i = 1; i < restarts; i++) {
      home.store().coldStart();
      world.runForMs(3000);
    }
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other, giver)).isEmpty();
    assertThat(tags(other, taker)).isEmpty();
  }

  @Test
  void norIfItThenRestartsTooOftenToCount() {
    found(3);
    SimRegion other = spare();
    String giver = keyWhere(shard -> Store.groupOf(shard, 2) == 0);
    String taker = keyWhere(shard -> Store.groupOf(shard, 2) == 1);
    loseTheGiversPartOfAGift(giver, taker);
    restartTooOftenToCount();
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other, giver)).isEmpty();
    assertThat(tags(other, taker)).isEmpty();
  }

  @Test
  void aRegionThatRestartsSoOftenWithNoLossIsProtectedAgain() {
    found(3);
    SimRegion other = spare();
    restartTooOftenToCount();
    world.runForMs(25_000);
    msToConfirm(home, buy());
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other)).contains(lastTag);
  }

  private void restartTooOftenToCount() {
    for (int i = 0; i < 70; i++) {
      home.store().coldStart();
    }
    world.runForMs(3000);
  }

  @Test
  void aRegionThatRunsOnAfterSuchALossIsProtectedAgain() {
    found(3);
    SimRegion other = spare();
    loseTheGiversPartOfAGift(
        keyWhere(shard -> Store.groupOf(shard, 2) == 0),
        keyWhere(shard -> Store.groupOf(shard, 2) == 1));
    world.runForMs(25_000);
    msToConfirm(home, buy());
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other)).contains(lastTag);
  }

  private void loseTheGiversPartOfAGift(String giver, String taker) {
    SimStore.Copy old = home.store().copy();
    home.store().logs().getFirst().delayShippingMs(600_000);
    msToConfirm(home, CoinJarRef.Requests.give(giver, 7, taker));
    world.runForMs(400);
    home.nodes().forEach(SimNode::losePower);
    home.store().logs().getFirst().delayShippingMs(0);
    home.store().putBack(old, 0);
    home.nodes().forEach(SimNode::start);
    world.runForMs(5000);
  }

  @Test
  void anActorThatIsAskedBackOnItsWayOutStaysIfTheMoveIsLost() {
    found(3);
    SimRegion other = spare();
    Request fetch = CoinJarRef.Requests.tags(purse()).withMoveHere();
    msToConfirm(home, buy());
    home.store().logs().forEach(it -> it.delayShippingMs(10_000));
    other.clients().getFirst().caller().call(fetch, _ -> {});
    world.runForMs(300);
    ask(home, fetch);
    home.destroyServers();

    promote(other, sites::powerOff);

    assertThat(tags(other)).containsExactly(1);
  }

  @Test
  void anOldSiteThatStartsAgainAtOnceConfirmsNothingBesideItsSuccessor() {
    found(3);
    SimRegion other = spare();
    Request post = NoticeBoardRef.Requests.note(home.mintedKey("board"), 1).withIdempotencyKey("k");
    List<Runnable> restarts = new ArrayList<>();
    RegionFence fence =
        name -> {
          CompletableFuture<Void> over = new CompletableFuture<>();
          var _ = sites.powerOff(name);
          home.nodes().forEach(SimNode::start);
          // By then it has been answered, unless its standby is sealed.
          world.after(5000 * World.MS, () -> restarts.add(() -> over.complete(null)));
          return over;
        };
    StandbyCluster.Command promotion = sites.promoteEvenIfAlive(other, "home", fence);
    sites.await(() -> !restarts.isEmpty(), "the first fence");
    links.add(StandbyCluster.cutOff("home"));
    ask(home, post);
    sites.await(
        () -> {
          restarts.forEach(Runnable::run);
          return promotion.outcome().isDone();
        },
        "the promotion");

    assertThat(ask(other, note())).isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(home, note())).isInstanceOf(Answer.Refused.class);
    assertThat(ask(home, post)).isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void aStoreThatHasGoneBackStopsAndIsRepairedFromItsStandby() {
    found(3);
    SimStore.Copy old = home.store().copy();
    msToConfirm(home, buy());
    home.nodes().forEach(SimNode::losePower);
    home.store().putBack(old);
    home.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    assertThat(home.nodes()).allMatch(SimNode::stoppedForItsStore);

    SimRegion other = spare();
    sites.finish(sites.promoteEvenIfAlive(other, "home", sites::powerOff));

    assertThat(tags(other)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void anUpdateThatAWitnessGaveBackOutlivesAPromotion(int shippedLateMs) {
    found(3);
    msToConfirm(home, note());
    world.runForMs(2000);
    home.store().logs().forEach(it -> it.delayShippingMs(shippedLateMs));
    SimStore.Copy old = home.store().copy();
    msToConfirm(home, note());

    SimNode host =
        home.nodes().stream()
            .filter(it -> it.name().equals(hostOf(shardOf(purse())).host()))
            .findAny()
            .orElseThrow();
    host.losePower();
    home.store().putBack(old);
    home.store().logs().forEach(it -> it.delayShippingMs(0));
    host.start();
    world.runForMs(20_000);
    if (shippedLateMs == 0) {
      assertThat(home.nodes())
          .as("its standby knows of the loss")
          .allMatch(SimNode::stoppedForItsStore);
    } else {
      sites.awaitProtected();
      assertThat(tags(home)).containsExactly(1, 2);
    }

    SimRegion other = spare();
    home.destroyServers();
    promote(other, sites::powerOff);
    assertThat(tags(other)).containsExactly(1, 2);
  }

  @Test
  void onlyALeaseLetsARegionBePromotedThatNothingCanReach() {
    found(3);
    SimRegion other = spare();
    assertThatThrownBy(() -> promote(other, null)).hasMessageContaining("has no lease");
    sites.run(home, envoy -> Standbys.lease(envoy, 10));
    links.add(StandbyCluster.cutOff("home"));
    assertThat(msToConfirm(home, note())).isLessThan(20);

    promote(other, null);

    assertThat(ask(other, note())).isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(home, note())).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(ask(home, CoinJarRef.Requests.tags(purse()))).isInstanceOf(Answer.Refused.class);
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 20));
    region.connect(CallerSettings.defaults());
    return region;
  }

  private void found(int regions) {
    for (int i = 1; i < regions; i++) {
      start("abroad" + i);
    }
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    world.runForMs(1000);
  }

  private SimRegion standby() {
    return sites.machinesOf(sites.planOf(home).region());
  }

  private SimRegion spare() {
    return sites.machinesOf(sites.planOf(home).spare());
  }

  private void promote(SimRegion beside, @Nullable RegionFence fence) {
    sites.finish(sites.promote(beside, "home", fence));
  }

  private String purse() {
    return home.mintedKey("purse");
  }

  private String keyWhere(IntPredicate ofShard) {
    return IntStream.range(0, 1000)
        .mapToObj(home::mintedKey)
        .filter(it -> ofShard.test(shardOf(it)))
        .findFirst()
        .orElseThrow();
  }

  private static int shardOf(String purse) {
    return ActorId.of(CoinJarType.INSTANCE.id(), purse).shard();
  }

  private Address hostOf(int shard) {
    return Objects.requireNonNull(home.clients().getFirst().routes().owner(shard));
  }

  private Request note() {
    return CoinJarRef.Requests.note(purse(), ++lastTag);
  }

  private Request buy() {
    return CoinJarRef.Requests.buy(purse(), ++lastTag);
  }

  private long msToGive(SimRegion to) {
    long startMs = world.millis();
    String receiver = to.mintedKey("purse");
    msToConfirm(home, CoinJarRef.Requests.give(purse(), ++lastTag, receiver));
    sites.await(() -> tags(to, receiver).contains(lastTag), "a gift to arrive");
    return world.millis() - startMs;
  }

  private long msToConfirm(SimRegion through, Request request) {
    long startMs = world.millis();
    assertThat(ask(through, request)).isInstanceOf(Answer.Confirmed.class);
    return world.millis() - startMs;
  }

  private List<Integer> tags(SimRegion through) {
    return tags(through, purse());
  }

  private List<Integer> tags(SimRegion through, String key) {
    Answer.Confirmed answer = (Answer.Confirmed) ask(through, CoinJarRef.Requests.tags(key));
    return CoinJarType.TAGS.decode(Objects.requireNonNull(answer.result()));
  }

  private Answer ask(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers.getFirst();
  }
}
