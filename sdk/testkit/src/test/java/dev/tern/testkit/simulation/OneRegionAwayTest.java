package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Of four regions, one that restarts does without one other, and no purse lives twice by it. */
@ParameterizedClass(name = "database: {0}")
@ValueSource(booleans = {false, true})
final class OneRegionAwayTest {
  private final PurseRegions it;
  private final SimRegion home;
  private final SimRegion taker;
  private final SimRegion third;
  private final SimRegion fourth;

  OneRegionAwayTest(boolean database) {
    it = new PurseRegions(4, 1, database);
    home = it.region(0);
    taker = it.region(1);
    third = it.region(2);
    fourth = it.region(3);
  }

  @Test
  void aRegionThatRestartsConfirmsThoughOneOtherIsAway() {
    it.cutOff(taker);
    it.restart(home);

    assertThat(it.append(home)).isInstanceOf(Answer.Confirmed.class);
    assertThat(home.nodes().getFirst().status().problem()).isNull();
  }

  @Test
  void butNotWhileTwoAre() {
    it.sever(home, taker, third);
    it.restart(home);

    assertThat(it.append(home)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void thePurseMovesWhileOneIsAway() {
    it.cutOff(fourth);
    it.world.runForMs(5000);

    assertThat(it.moveTo(taker)).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.cluster.count(HostStats.Event.HANDOVER_TAKEN)).isOne();
  }

  @Test
  void aThirdRegionHasSavedTheMarkBeforeThePurseArrives() {
    SimStore.Copy old = home.store().copy();
    it.sever(home, fourth);
    third.store().slowDown(600);
    startMove(taker);
    assertThat(it.world.runUntil(this::moved, 4000)).isTrue();
    home.nodes().forEach(SimNode::losePower);
    third.nodes().forEach(SimNode::losePower);
    third.store().coldStart(); // A commit that is still on its way is lost.
    third.store().slowDown(-600);
    it.heal();
    third.nodes().forEach(SimNode::start);

    assertFoundOutWithout(taker, old);
  }

  @Test
  void thePurseIsServedAtHomeWhileNoThirdRegionCouldWitnessItsMove() {
    it.sever(home, third, fourth);
    it.world.runForMs(5000);
    startMove(taker);
    it.world.runForMs(1000);
    assertThat(it.append(home)).isInstanceOf(Answer.Confirmed.class);
    assertThat(moved()).isFalse();

    it.heal();
    it.world.runForMs(5000);
    assertThat(it.moveTo(taker)).isInstanceOf(Answer.Confirmed.class);
    assertThat(moved()).isTrue();
  }

  /** The old store names three regions. Two of those must hear of a move to a fourth. */
  @Test
  void aCopyFromBeforeARegionJoinedIsFoundOutToo() {
    SimStore.Copy old = home.store().copy();
    it.sever(home, third, fourth);
    SimRegion newcomer = it.add(1);
    it.world.runForMs(15_000);
    startMove(newcomer);
    it.world.runForMs(3000);
    assertThat(moved()).isFalse();

    it.heal();
    it.world.runForMs(5000);
    assertThat(it.moveTo(newcomer)).isInstanceOf(Answer.Confirmed.class);
    it.sever(home, newcomer);
    assertFoundOutWithout(taker, old);
  }

  /** Among the three that were left, the purse moved with no third witness. */
  @Test
  void aCopyFromBeforeOneRegionLeftAndAnotherJoinedWaitsForAll() {
    SimStore.Copy old = home.store().copy();
    it.sever(home, third);
    fourth.nodes().getFirst().requestLeave(taker.name());
    assertThat(it.world.runUntil(() -> fourth.is(Standing.LEFT), 60_000)).isTrue();
    fourth.destroy();
    it.world.runForMs(5000);
    assertThat(it.moveTo(taker)).isInstanceOf(Answer.Confirmed.class);
    home.nodes().forEach(SimNode::losePower);
    it.heal();
    it.add(1);
    it.world.runForMs(15_000);
    it.sever(home, taker);
    it.restartOn(home, old);

    assertThat(it.append(home)).isNotInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void regionsThatAllRestartDoNotAnswerForEachOtherWithoutTheLast() {
    it.cutOff(taker);
    List.of(third, fourth).forEach(region -> region.nodes().forEach(SimNode::losePower));
    home.nodes().forEach(SimNode::losePower);
    List.of(third, fourth).forEach(region -> region.nodes().forEach(SimNode::start));
    it.restart(home);

    assertThat(it.append(home)).isInstanceOf(Answer.Refused.class);
  }

  private void startMove(SimRegion region) {
    Request move = SingleProbeRef.Requests.append("purse", 100, 0).withMoveHere();
    region.clients().getFirst().caller().call(move, _ -> {});
  }

  private boolean moved() {
    return it.cluster.count(HostStats.Event.HANDOVER_TAKEN) > 0;
  }

  private void assertFoundOutWithout(SimRegion silent, SimStore.Copy old) {
    it.sever(home, silent);
    it.restartOn(home, old);

    assertThat(it.append(home)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(home.nodes()).allMatch(SimNode::stoppedForItsStore);
  }
}
