package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The store of a cluster's only region goes back to a copy that lacks an update. */
final class OnlyRegionGoesBackTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final SimRegion only = cluster.start(new RegionShape("only", 3, 2, 1, 1 << 20));
  private final SimClient client = only.connect(CallerSettings.defaults());
  private final SimStore.Copy standby;

  OnlyRegionGoesBackTest() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    assertThat(ask(append(1))).isInstanceOf(Answer.Confirmed.class);
    standby = only.store().copy();
    assertThat(ask(append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void theOtherHostsNoticeThoughTheOneThatWroteHasDied() {
    world.runForMs(500);
    hostOfPurse().losePower();
    only.store().putBack(standby);

    assertStops();
  }

  @Test
  void aHostThatHandsItsShardsOnLeavesTheirLastMarks() {
    only.store().putBack(standby);
    hostOfPurse().stop();

    assertStops();
  }

  @Test
  void marksOutliveAllTheHostsThatFirstHeldThem() {
    for (SimNode node : only.nodes()) {
      world.runForMs(10_000);
      node.crash();
      world.runForMs(2000);
      node.start();
    }
    world.runForMs(10_000);
    only.nodes().forEach(it -> assertThat(it.ready()).isTrue());
    SimNode host = hostOfPurse();
    only.store().putBack(standby);
    host.crash();

    assertStops();
  }

  /** No commit waits here, or in the next case, so the marks that follow it must do. */
  @Test
  void theLossOfOneUpdateIsNoticedIfItsHostLivedToTellAnother() {
    only.store().putOnEveryNode();
    loseAnUpdateAndItsHostAfterMs(append(3), 300);

    assertStops();
  }

  @Test
  void aMarkWhoseFirstNoteWasLostIsSoonToldAgain() {
    only.store().putOnEveryNode();
    world.runForMs(2000);
    SimStore.Copy late = only.store().copy();
    assertThat(ask(append(3))).isInstanceOf(Answer.Confirmed.class);
    SimNode host = hostOfPurse();
    SimLinks.Cut cut = (from, _) -> from == host.process();
    cluster.links().loseBehindCuts();
    cluster.links().add(cut);
    world.runForMs(249);
    cluster.links().remove(cut);
    world.runForMs(300);
    host.losePower();
    only.store().putBack(late);

    assertStops();
  }

  @Test
  void anUpdateThatWasConfirmedAsItsHostDiedIsMissedToo() {
    loseAnUpdateAndItsHostAfterMs(SingleProbeRef.Requests.append("purse", 3, 400_000), 0);

    assertStops();
  }

  @Test
  void orKeptIfItIsSmallEnoughForAWitnessToHold() {
    loseAnUpdateAndItsHostAfterMs(append(3), 0);
    world.runForMs(10_000);

    assertThat(HistoryRecorder.sight(ask(SingleProbeRef.Requests.look("purse"))))
        .returns(List.of(1L, 2L, 3L), it -> it.log());
  }

  private void loseAnUpdateAndItsHostAfterMs(Request update, int ms) {
    world.runForMs(500);
    SimStore.Copy late = only.store().copy();
    assertThat(ask(update)).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(ms);
    hostOfPurse().losePower();
    only.store().putBack(late);
  }

  /** It knows of a later assignment than the store does, and so would heed none of the new ones. */
  @Test
  void aClientFindsTheShardsAgainOnceTheRegionHasBeenStartedOnTheOldStore() {
    SimNode first = hostOfPurse();
    for (int i = 0; i < 3; i++) {
      first.start();
      world.runForMs(2000);
      first.crash();
      world.runForMs(2000);
    }
    only.nodes().forEach(SimNode::crash);
    only.store().putBack(standby);
    only.nodes().forEach(SimNode::start);
    assertThat(cluster.awaitReady(20_000)).isTrue();
    for (int i = 0; i < 5; i++) {
      ask(SingleProbeRef.Requests.look("purse"));
    }

    assertThat(ask(append(3))).isInstanceOf(Answer.Confirmed.class);
  }

  private void assertStops() {
    world.runForMs(10_000);
    assertThat(ask(SingleProbeRef.Requests.look("purse"))).isInstanceOf(Answer.Refused.class);
    assertThat(only.nodes())
        .filteredOn(it -> it.process().alive())
        .allMatch(SimNode::stoppedForItsStore);
  }

  private SimNode hostOfPurse() {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();
    String host = Objects.requireNonNull(client.routes().owner(shard)).host();
    return only.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  private Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    return answers.getFirst();
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("purse", tag, 0);
  }
}
