package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.DatabaseWitnesses;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The database of a cluster's only region loses its last update, and hosts die with it. */
final class DatabaseGoesBackTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void anUpdateThatWasConfirmedAsItsHostDiedIsMissed(int nodes) {
    DatabaseRegion it = new DatabaseRegion(nodes);
    it.hostOfPurse().losePower();
    it.region.store().putBack(it.late);

    it.assertStops();
  }

  /** S3110: only a write shows that the database lacks batches, and a fence check passes. */
  @Test
  void aShardThatOnlyReadsFindsOutToo() {
    DatabaseRegion it = new DatabaseRegion(3);
    it.world.runForMs(5000);
    it.hostOfPurse().evictIdle();
    it.world.runForMs(1000);
    it.region.store().putBack(it.late);
    assertThat(it.look()).isInstanceOf(Answer.Refused.class);

    it.assertStops();
  }

  @Test
  void aScanThatFailsAsAShardOpensHoldsUpNobody() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    it.region.store().failNextScans(500);
    it.hostOfPurse().crash();
    it.world.runForMs(10_000);

    it.confirm(3);
  }

  @Test
  void aHostThatStartsAgainDoesNotOutvoteTheOneThatHoldsTheMark() {
    DatabaseRegion it = new DatabaseRegion(3);
    SimNode host = it.hostOfPurse();
    List<SimNode> others = it.region.nodes().stream().filter(node -> node != host).toList();
    it.world.runForMs(500);
    SimStore.Copy late = it.region.store().copy();
    it.cluster.links().loseBehindCuts();
    var old = host.process();
    it.cluster.links().add((from, to) -> from == old && to == others.getFirst().process());
    it.confirm(3);
    others.getLast().process().pause(600);
    host.crash();
    it.region.store().putBack(late);
    host.start();

    for (int i = 0; i < 10; i++) {
      assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "3, 2", "20, 1"})
  void nodesThatAllLosePowerWithItNoticeByTheirOwnDisks(int nodes, int loops) {
    DatabaseRegion it = new DatabaseRegion(nodes, loops);
    it.restartOn(it.late);

    it.assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoTheOthersIfOneOfThreeLosesItsDiskToo(int emptied) {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    SimNode other = it.region.nodes().stream().filter(node -> node != host).findAny().orElseThrow();
    other.process().pause(600);
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.nodes().get(emptied).forgetMarks();
    it.restartOn(late);

    it.assertStops();
  }

  @Test
  void anUpdateThatOnlyItsHostsSuccessorHasShownIsMissedToo() {
    DatabaseRegion it = new DatabaseRegion(3);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    it.cluster.links().loseBehindCuts();
    var old = host.process();
    it.cluster.links().add((from, to) -> from == old && to.role() == old.role());
    it.client.caller().call(SingleProbeRef.Requests.append("purse", 3, 0), _ -> {});
    it.world.runForMs(20);
    host.crash();
    assertThat(it.log()).containsExactly(1L, 2L, 3L);
    it.restartOn(late);

    it.assertStops();
  }

  @Test
  void theRegionServesAgainOnTheNewestDatabase() {
    DatabaseRegion it = new DatabaseRegion(3);
    SimStore.Copy newest = it.region.store().copy();
    it.restartOn(it.late);
    it.assertStops();
    it.restartOn(newest);
    it.world.runForMs(10_000);

    assertThat(it.log()).containsExactly(1L, 2L);
  }

  @Test
  void orOnTheOldOneOnceAnOperatorHasDeletedTheMarks() {
    DatabaseRegion it = new DatabaseRegion(3);
    it.restartOn(it.late);
    it.assertStops();
    it.region.nodes().forEach(SimNode::crash);
    it.region.nodes().forEach(SimNode::forgetMarks);
    it.restartOn(it.late);
    it.world.runForMs(10_000);

    assertThat(it.log()).containsExactly(1L);
  }

  @Test
  void aWitnessThatIsPausedDelaysNoUpdate() {
    DatabaseRegion it = new DatabaseRegion(3);
    SimNode host = it.hostOfPurse();
    SimNode other = it.region.nodes().stream().filter(node -> node != host).findAny().orElseThrow();
    other.process().pause(600);
    long startMs = it.world.millis();
    it.confirm(3);

    assertThat(it.world.millis() - startMs).isLessThan(50);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2"})
  void aNodeThatIsLeftAloneConfirmsNoUpdateUntilAnotherIsBack(int nodes, int loops) {
    DatabaseRegion it = new DatabaseRegion(nodes, loops);
    List<SimNode> others = it.others();
    others.forEach(SimNode::crash);
    it.world.runForMs(10_000);

    assertThat(it.append(3)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(it.hostOfPurse().status().problem()).isEqualTo(DatabaseWitnesses.TOO_FEW);

    others.getFirst().start();
    it.world.runForMs(10_000);
    it.confirm(4);
  }

  @Test
  @ExpectedToFail("S131")
  void aRegionOfTwoGoesOnWhileOneOfThemIsDown() {
    DatabaseRegion it = new DatabaseRegion(2);
    it.others().forEach(SimNode::crash);
    it.world.runForMs(10_000);

    assertThat(it.append(3)).isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void orUntilNewNodesHaveTakenTheirNames(int loops) {
    DatabaseRegion it = new DatabaseRegion(3, loops);
    List<SimNode> dead = it.others();
    dead.forEach(SimNode::crash);
    it.world.runForMs(10_000);
    assertThat(it.append(3)).isInstanceOf(Answer.Refused.class);

    dead.forEach(SimNode::forgetMarks);
    dead.forEach(SimNode::start);
    it.world.runForMs(10_000);

    it.confirm(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "0, 2", "1, 2", "2, 2"})
  void aNodeThatWasDownAndStartsFirstWaitsForOneThatHoldsTheMark(int absent, int loops) {
    DatabaseRegion it = new DatabaseRegion(3, loops);
    SimNode first = it.region.nodes().get(absent);
    first.crash();
    it.world.runForMs(10_000);
    SimStore.Copy late = it.region.store().copy();
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.store().putBack(late);
    first.start();
    it.world.runForMs(10_000);

    assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
    it.region.nodes().forEach(SimNode::start);
    it.assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoOfThreeGoOnAfterAPowerCutThoughTheThirdNeverReturns(int gone) {
    DatabaseRegion it = new DatabaseRegion(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.nodes().get((gone + 1) % 3).start();
    it.world.runForMs(10_000);
    it.region.nodes().get((gone + 2) % 3).start();
    it.world.runForMs(10_000);

    it.confirm(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHostThatSleptThroughItsSuccessorsUpdateConfirmsNoOldRead(int loops) {
    DatabaseRegion it = new DatabaseRegion(3, loops);
    SimStore.Copy late = it.region.store().copy();
    List<SimNode> others = it.others();
    it.cluster.links().loseBehindCuts();
    var old = it.hostOfPurse().process();
    SimLinks.Cut cut = (from, to) -> to == old && from.role() == old.role();
    it.cluster.links().add(cut);
    old.pause(8000);
    it.world.runForMs(5000);
    it.confirm(3);
    others.forEach(SimNode::crash);
    it.region.store().putBack(late);

    for (int i = 0; i < 40; i++) {
      assertThat(it.look()).isNotInstanceOf(Answer.Confirmed.class);
      it.world.runForMs(300);
    }
  }

  @Test
  void whatTwoOfFiveConfirmedIsMissedByTheOtherThree() {
    DatabaseRegion it = new DatabaseRegion(5);
    List<SimNode> three = it.others().subList(0, 3);
    three.forEach(SimNode::crash);
    it.world.runForMs(10_000);
    SimStore.Copy late = it.region.store().copy();
    boolean confirmed = it.append(3) instanceof Answer.Confirmed;
    it.region.nodes().forEach(SimNode::losePower);
    it.region.store().putBack(late);
    three.forEach(SimNode::start);
    it.world.runForMs(10_000);

    assertThat(confirmed && it.look() instanceof Answer.Confirmed).isFalse();
  }
}
