package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A purse moves east, the west's store forgets that, and the host that could tell is not heard. */
@ParameterizedClass(name = "database: {0}")
@ValueSource(booleans = {false, true})
final class UnheardWitnessTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimRegion east = cluster.start(new RegionShape("east", 3, 1, 1, 1 << 20));
  private final SimClient inWest = west.connect(CallerSettings.defaults());
  private final SimClient inEast = east.connect(CallerSettings.defaults());
  private final List<SimLinks.Cut> cuts = new ArrayList<>();

  UnheardWitnessTest(boolean database) {
    if (database) {
      west.store().makeDatabase();
    }
  }

  @Test
  void afterARestartAnAnswerForOtherShardsDoesNotVouchForThisOne() {
    SimStore.Copy old = moveThePurseEast(() -> {});
    SimNode witness = hostOfPurse(east);
    cluster.links().add((from, to) -> from.equals(witness.process()) && to.region().equals("west"));
    restartWestOn(old);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aFailoverInAPartitionNeedsNoWitnessThoughTheRegionHasRestartedBefore() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    assertThat(ask(inWest, append(1))).isInstanceOf(Answer.Confirmed.class);
    restartWestOn(west.store().copy());
    sever("west", "east");
    hostOfPurse(west).crash();
    world.runForMs(10_000);

    assertThat(ask(inWest, append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aFailoverOntoAnOldStoreInAPartitionMakesNoSecondPurse() {
    SimStore.Copy old = moveThePurseEast(() -> {});
    sever("west", "east");
    hostOfPurse(west).crash();
    west.store().putBack(old);
    world.runForMs(15_000);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norDoesARestartThatOnlyARegionWhichMissedTheMoveAnswers() {
    cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    cluster.links().loseBehindCuts();
    SimStore.Copy old = moveThePurseEast(() -> sever("west", "north"));
    west.nodes().forEach(SimNode::losePower);
    cuts.forEach(cluster.links()::remove);
    sever("west", "east");
    restartWestOn(old);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  /** In the next case, the west and the north are told the same until the west must answer. */
  @Test
  void norOneBesideARegionThatHasBeenAwayFromBoth() {
    restartBesideTheNorthAlone(true);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void soARegionThatRestartsOnItsOwnDisksWaitsForTheSecondOfTwoOthers() {
    restartBesideTheNorthAlone(false);
    assertThat(ask(inWest, append(3))).isInstanceOf(Answer.Refused.class);

    cuts.forEach(cluster.links()::remove);
    world.runForMs(5000);
    assertThat(ask(inWest, append(4))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("KN23")
  void aRegionThatRestartsOnItsOwnDisksConfirmsWhileAnotherIsAway() {
    restartBesideTheNorthAlone(false);
    world.runForMs(60_000);

    assertThat(ask(inWest, append(3))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norOneAfterTheEastHasLeftThePurseToThatRegion() {
    cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    cluster.links().loseBehindCuts();
    SimStore.Copy old = moveThePurseEast(() -> sever("west", "north"));
    east.nodes().getFirst().requestLeave("north");
    assertThat(world.runUntil(() -> east.is(Standing.LEFT), 60_000)).isTrue();
    east.destroy();
    west.nodes().forEach(SimNode::losePower);
    cuts.forEach(cluster.links()::remove);
    restartWestOn(old);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void thePurseWaitsForEveryHostOfTheWestToHoldItsMarkOnlyIfTheyVouchForADatabase() {
    fillThePurse();
    SimNode giver = hostOfPurse(west);
    SimNode deaf = bystander();
    cluster.links().loseBehindCuts();
    inEast.caller().call(append(2).withMoveHere(), _ -> {});
    assertThat(world.runUntil(() -> cluster.count(HostStats.Event.HANDOVER_STARTED) > 0, 2000))
        .isTrue();
    cluster.links().add((from, to) -> from.equals(giver.process()) && to.equals(deaf.process()));
    world.runForMs(400);

    assertThat(cluster.count(HostStats.Event.HANDOVER_TAKEN))
        .isEqualTo(west.store().isDatabase() ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHostThatSleptThroughTheMoveDoesNotVouchOnceTheOthersAreGone(int restarted) {
    SimStore.Copy old = fillThePurse();
    cluster.links().loseBehindCuts();
    SimNode sleeper =
        west.nodes().stream().filter(it -> it != hostOfPurse(west)).findAny().orElseThrow();
    List<SimNode> others = west.nodes().stream().filter(it -> it != sleeper).toList();
    sleeper.process().pause(7500);
    world.runForMs(3000);
    assertThat(ask(inEast, append(2).withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    sever("west", "east");
    others.getFirst().crash();
    others.getLast().losePower();
    west.store().putBack(old);
    others.subList(0, restarted).forEach(SimNode::start);
    world.runForMs(15_000);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norDoTwoThatSleptThroughItVouchForEachOther() {
    assumeFalse(
        west.store().isDatabase(), "a node that is left alone beside a database confirms nothing");
    SimStore.Copy old = fillThePurse();
    cluster.links().loseBehindCuts();
    SimNode giver = hostOfPurse(west);
    List<SimProcess> sleepers =
        west.nodes().stream().filter(it -> it != giver).map(SimNode::process).toList();
    sleepers.forEach(it -> it.pause(14_000));
    cluster.links().add((from, to) -> from == giver.process() && sleepers.contains(to));
    world.runForMs(8000);
    assertThat(ask(inEast, append(2).withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    sever("west", "east");
    giver.losePower();
    west.store().putBack(old);
    world.runForMs(15_000);

    assertThat(ask(inWest, append(3))).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norOneThatWasDroppedForUnderASecond() {
    SimStore.Copy old = fillThePurse();
    cluster.links().loseBehindCuts();
    SimNode giver = hostOfPurse(west);
    List<SimNode> others = west.nodes().stream().filter(it -> it != giver).toList();
    boolean firstLeads = others.getFirst().name().equals(giver.status().coordinator().host());
    SimNode absent = others.get(firstLeads ? 1 : 0);
    SimNode third = others.get(firstLeads ? 0 : 1);
    SimLinks.Cut away = (from, to) -> (from == absent.process()) != (to == absent.process());
    cluster.links().add(away);
    world.runForMs(700);
    List<Answer> move = new ArrayList<>();
    inEast.caller().call(append(2).withMoveHere(), move::add);
    world.runUntil(() -> !move.isEmpty(), 3000);
    sever("west", "east");
    giver.crash();
    third.losePower();
    west.store().putBack(old);
    cluster.links().remove(away);
    giver.start();
    world.runForMs(15_000);

    assertThat(List.of(move.getLast(), ask(inWest, append(3))))
        .as("the updates of both purses")
        .anyMatch(it -> !(it instanceof Answer.Confirmed));
  }

  /** Neither the pause nor the cut after it need be long enough to cast doubt by itself. */
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 1200})
  void norOneThatReturnsAsSoonAsThePurseHasMoved(int pausedMs) {
    SimStore.Copy old = fillThePurse();
    cluster.links().loseBehindCuts();
    SimNode absent = bystander();
    SimLinks.Cut away = (from, to) -> (from == absent.process()) != (to == absent.process());
    absent.process().pause(pausedMs + 50);
    world.runForMs(pausedMs);
    cluster.links().add(away);
    Answer move = moveAsSoonAsAllowed();
    loseAllBut(absent, old);
    cluster.links().remove(away);

    assertOnePurse(move);
  }

  /** They hear each other, and are most of the region. The third goes on with the store. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void norTwoThatWereCutOffTogetherFromTheStore(int beforeMoveMs) {
    assumeFalse(
        west.store().isDatabase(), "a node that is left alone beside a database confirms nothing");
    SimStore.Copy old = fillThePurse();
    cluster.links().loseBehindCuts();
    SimNode giver = hostOfPurse(west);
    List<SimProcess> two =
        west.nodes().stream().filter(it -> it != giver).map(SimNode::process).toList();
    SimLinks.Cut apart = (from, to) -> two.contains(from) != two.contains(to);
    cluster.links().add(apart);
    world.runForMs(beforeMoveMs);
    Answer move = moveAsSoonAsAllowed();
    sever("west", "east");
    giver.losePower();
    west.store().putBack(old);
    cluster.links().remove(apart);

    assertOnePurse(move);
  }

  @Test
  void noMoveWaitsForAHostThatHasDied() {
    fillThePurse();
    bystander().crash();
    world.runForMs(600);
    List<Answer> move = new ArrayList<>();
    inEast.caller().call(append(2).withMoveHere(), move::add);
    world.runForMs(600);

    assertThat(move).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(cluster.count(HostStats.Event.HANDOVER_TAKEN)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMoveWaitsForAHostThatHasDrainedOrStartedAgain(boolean drains) {
    fillThePurse();
    SimNode node = bystander();
    if (drains) {
      node.stop();
      assertThat(world.runUntil(() -> !node.process().alive(), 10_000)).isTrue();
    } else {
      node.crash();
      node.start();
    }
    world.runForMs(400);
    inEast.caller().call(append(2).withMoveHere(), _ -> {});
    world.runForMs(600);

    assertThat(cluster.count(HostStats.Event.HANDOVER_TAKEN)).isOne();
  }

  @Test
  void hostsThatWereAllPausedInAPartitionNeedNoWitness() {
    fillThePurse();
    sever("west", "east");
    west.nodes().forEach(it -> it.process().pause(5000));
    world.runForMs(10_000);
    hostOfPurse(west).crash();
    world.runForMs(10_000);

    assertThat(ask(inWest, append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRegionThatHasJustJoinedNeedsNoWitness() {
    fillThePurse();
    cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    sever("south", "east");
    SimClient inSouth =
        cluster
            .start(new RegionShape("south", 3, 1, 1, 1 << 20))
            .connect(CallerSettings.defaults());
    world.runForMs(15_000);

    Request first = SingleProbeRef.Requests.append(inSouth.caller().mintKey(), 1, 0);
    assertThat(ask(inSouth, first)).isInstanceOf(Answer.Confirmed.class);
  }

  /** A node of the west that neither has the purse nor coordinates. */
  private SimNode bystander() {
    SimNode giver = hostOfPurse(west);
    return west.nodes().stream()
        .filter(it -> it != giver && !it.name().equals(giver.status().coordinator().host()))
        .findFirst()
        .orElseThrow();
  }

  private Answer moveAsSoonAsAllowed() {
    List<Answer> confirmed = new ArrayList<>();
    for (int tag = 100; tag < 200 && confirmed.isEmpty(); tag++) {
      inEast
          .caller()
          .call(
              append(tag).withMoveHere(),
              answer -> {
                if (answer instanceof Answer.Confirmed) {
                  confirmed.add(answer);
                }
              });
      world.runUntil(() -> !confirmed.isEmpty(), 200);
    }
    assertThat(cluster.count(HostStats.Event.HANDOVER_TAKEN)).isOne();
    return confirmed.getFirst();
  }

  /** The purse's host restarts and the third loses power, so that they go one at a time. */
  private void loseAllBut(SimNode survivor, SimStore.Copy old) {
    SimNode giver = hostOfPurse(west);
    sever("west", "east");
    giver.crash();
    west.nodes().stream().filter(it -> it != survivor).forEach(SimNode::losePower);
    west.store().putBack(old);
    giver.start();
  }

  /** A client that knows an assignment which the store has lost would not find the old one. */
  private void assertOnePurse(Answer move) {
    SimClient newcomer = west.connect(CallerSettings.defaults());
    world.runForMs(15_000);
    assertThat(List.of(move, ask(newcomer, append(3))))
        .as("the updates of both purses")
        .anyMatch(it -> !(it instanceof Answer.Confirmed));
  }

  private void restartBesideTheNorthAlone(boolean purseMoves) {
    cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    cluster.links().loseBehindCuts();
    SimStore.Copy old = fillThePurse();
    sever("west", "north");
    sever("east", "north");
    world.runForMs(5000);
    Request fromEast =
        purseMoves ? append(2).withMoveHere() : SingleProbeRef.Requests.look("purse");
    assertThat(ask(inEast, fromEast)).isInstanceOf(Answer.Confirmed.class);
    west.nodes().forEach(SimNode::losePower);
    cluster.links().remove(cuts.getFirst());
    sever("west", "east");
    restartWestOn(purseMoves ? old : west.store().copy());
  }

  /** Returns the west's store as it was just before. */
  private SimStore.Copy moveThePurseEast(Runnable first) {
    SimStore.Copy old = fillThePurse();
    first.run();
    assertThat(ask(inEast, append(2).withMoveHere())).isInstanceOf(Answer.Confirmed.class);
    return old;
  }

  /** Returns the west's store as it then is. */
  private SimStore.Copy fillThePurse() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    assertThat(ask(inWest, append(1))).isInstanceOf(Answer.Confirmed.class);
    return west.store().copy();
  }

  private void restartWestOn(SimStore.Copy copy) {
    west.nodes().forEach(SimNode::losePower);
    west.store().putBack(copy);
    west.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
  }

  private void sever(String one, String other) {
    Set<String> both = Set.of(one, other);
    SimLinks.Cut cut = (from, to) -> both.equals(Set.copyOf(List.of(from.region(), to.region())));
    cuts.add(cut);
    cluster.links().add(cut);
  }

  private SimNode hostOfPurse(SimRegion region) {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();
    String host = Objects.requireNonNull(region.clients().getFirst().routes().owner(shard)).host();
    return region.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  private Answer ask(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runForMs(4000);
    return answers.getLast();
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("purse", tag, 0);
  }
}
