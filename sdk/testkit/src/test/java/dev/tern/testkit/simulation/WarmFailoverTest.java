package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.Limits;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Protocol;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard asks about its store's past after a cold start, and only then. */
final class WarmFailoverTest {
  private final PurseRegions it = new PurseRegions(2, 3, false);
  private final SimRegion west = it.region(0);
  private final SimRegion east = it.region(1);

  /** The east's heartbeats still come, so it is within reach, and would be waited for. */
  @Test
  void aFailoverWaitsForNoOtherRegion() {
    it.cluster
        .links()
        .add((from, to) -> to.region().equals(east.name()) && from.region().equals(west.name()));
    it.hostOfPurse(west).crash();
    long crashedAtMs = it.world.millis();

    assertThat(it.append(west)).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.world.millis() - crashedAtMs).isLessThan(700);
    assertThat(it.cluster.count(HostStats.Event.SHARD_OPENED_WARM)).isPositive();
  }

  @Test
  void norDoHostsThatAllRestartWhileTheStoreRunsOn() {
    it.cutOff(west);
    List<SimNode> nodes = west.nodes();
    nodes.subList(0, 2).forEach(SimNode::losePower);
    nodes.getFirst().start();
    nodes.getLast().losePower();
    nodes.forEach(SimNode::start);
    it.world.runForMs(10_000);

    assertThat(it.append(west)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aColdStartUnderHostsThatRunOnIsChecked() {
    it.cutOff(west);
    west.store().coldStart();
    assertThat(it.append(west)).isNotInstanceOf(Answer.Confirmed.class);
    it.world.runForMs(10_000);
    assertThat(it.append(west)).isInstanceOf(Answer.Refused.class);

    it.heal();
    it.world.runForMs(5000);
    assertThat(it.append(west)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void idleShardsAreCheckedAlongWithThoseThatAreInUse() {
    SimNode host = it.hostOfPurse(west);
    west.nodes().stream().filter(node -> node != host).forEach(SimNode::stop);
    it.world.runForMs(10_000);
    long opened = it.cluster.count(HostStats.Event.SHARD_OPENED);
    west.store().coldStart();
    it.append(west);
    it.world.runForMs(5000);

    assertThat(it.cluster.count(HostStats.Event.SHARD_OPENED) - opened).isEqualTo(Limits.SHARDS);
  }

  @Test
  @ExpectedToFail("S221")
  void andSoAreThoseOfAHostThatIsWhollyIdle() {
    west.store().coldStart();
    it.world.runForMs(60_000);
    it.cutOff(west);
    it.append(west);
    it.world.runForMs(10_000);

    assertThat(it.append(west)).isInstanceOf(Answer.Confirmed.class);
  }

  /** The cold start ends the epoch in which the host had accepted it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTentativeUpdateThatAwaitedTheStoreOutlivesAColdStartWhetherOrNotItWasHeld(boolean held) {
    if (!held) {
      it.cluster.internet().loseAll(Protocol.MIRROR);
    }
    it.ask(west, MultiProbeRef.Requests.append("lobby", 1, 0));
    it.world.runForMs(3000);
    it.cut((from, to) -> from == west.store().process() || to == west.store().process());
    it.world.runForMs(3000);
    List<Answer> answers = new ArrayList<>();
    Request update = MultiProbeRef.Requests.append("lobby", 2, 0);
    west.clients().getFirst().caller().call(update, answers::add);
    it.world.runForMs(3000);
    west.store().coldStart();
    it.heal();
    it.world.runForMs(15_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatIsNotTrustedHandsNothingOver(boolean leaves) {
    SimRegion north = it.add(1);
    assertThat(it.cluster.awaitReady(20_000)).isTrue();
    it.world.runForMs(5000);
    it.sever(west, east);
    it.restart(west);
    if (leaves) {
      west.nodes().getFirst().requestLeave(north.name());
    } else {
      it.moveTo(north);
    }
    it.world.runForMs(10_000);
    assertThat(it.cluster.count(HostStats.Event.HANDOVER_STARTED)).isZero();

    it.heal();
    it.world.runForMs(10_000);
    assertThat(it.moveTo(north)).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.cluster.count(HostStats.Event.HANDOVER_TAKEN)).isOne();
  }

  @Test
  void aRegionThatWasPassedOverIsToldNoMarkAfterAFailoverUntilItHasAnswered() {
    it.add(1);
    it.add(1);
    assertThat(it.cluster.awaitReady(20_000)).isTrue();
    it.world.runForMs(5000);
    String neighbour = PurseRegions.keyBesideThePurse();
    Request forwarded = SingleProbeRef.Requests.look(neighbour);
    it.ask(west, SingleProbeRef.Requests.append(neighbour, 1, 0));
    it.ask(east, forwarded.withMoveHere());
    it.world.runForMs(2000);
    it.goBackUnknownToAllBut(east);
    it.hostOfPurse(west).crash();
    it.world.runForMs(2000);
    assertThat(it.append(west)).isInstanceOf(Answer.Confirmed.class);
    List<ShardMessage> sent = new ArrayList<>();
    it.cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope envelope
                  && envelope.body() instanceof ShardMessage.Forward forward) {
                sent.add(forward);
              }
            });
    it.heal();
    for (int ms = 0; ms < 3000; ms += 2) {
      west.clients().getFirst().caller().call(forwarded, _ -> {});
      it.world.runForMs(2);
    }
    it.world.runForMs(2000);

    assertThat(sent).isEmpty();
    assertThat(west.nodes()).anyMatch(SimNode::stoppedForItsStore);
  }
}
