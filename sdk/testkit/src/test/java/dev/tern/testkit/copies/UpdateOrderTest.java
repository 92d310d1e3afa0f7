package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No update of one client is applied after a later one, and one that is overtaken is rejected. */
final class UpdateOrderTest {
  private static final Request LATE = TickerRef.Requests.late(KEY);
  private static final Request TICKS = TickerRef.Requests.ticks(KEY);

  @Test
  void keyedUpdatesKeepTheirOrderAmongManyStoredKeys() {
    TickerCluster it = new TickerCluster(1, 1);
    it.storeKeys(32_000);

    assertThat(it.latest(TICKS)).isEqualTo(32_000);
    assertThat(it.latest(LATE)).isZero();
  }

  /** A new epoch must ask the store about every key until it has read them all. */
  @Test
  void anUpdateWithoutAKeyWaitsForAKeyedOneThatIsBeingLookedUp() {
    TickerCluster it = new TickerCluster(1, 1);
    it.storeKeys(60_000);
    restart(it);
    assertThat(it.call(it.client, TICKS).getFirst()).isInstanceOf(Answer.Confirmed.class);

    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      calls.add(it.submit(it.tick(i % 2 == 0)));
    }
    it.world.runForMs(4000);

    assertThat(calls).allMatch(answers -> answers.getLast() instanceof Answer.Confirmed);
    assertThat(it.latest(LATE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noneIsOvertakenWhileEveryNodeIsDrainedInTurn(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    List<List<Answer>> calls = new ArrayList<>();
    for (SimNode node : it.near.nodes()) {
      node.stop();
      tickEachMs(it, 1500, calls);
      node.crash();
      node.start();
      tickEachMs(it, 4000, calls);
    }
    it.world.runForMs(5000);

    assertThat(it.latest(LATE)).isZero();
    assertThat(calls).allMatch(answers -> answers.getLast() instanceof Answer.Confirmed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theOrderHoldsThroughPowerCuts(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    List<List<Answer>> calls = new ArrayList<>();
    for (SimNode node : it.near.nodes()) {
      node.losePower();
      tickEachMs(it, 2500, calls);
      node.start();
      tickEachMs(it, 3000, calls);
    }
    it.world.runForMs(10_000);

    assertThat(it.latest(LATE)).isZero();
    assertThat(calls).noneMatch(answers -> answers.getLast() instanceof Answer.Tentative);
  }

  /** The mark is in the journal if the sequencer is out of reach, and otherwise in the header. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWasOvertakenBeforeARestartIsRejectedForGood(boolean partitioned) {
    TickerCluster it = new TickerCluster(1, 1);
    Request first = it.tick(true);
    SimNode node = it.near.nodes().getFirst();
    node.crash();
    assertThat(it.call(it.client, first).getFirst()).isNotInstanceOf(Answer.Tentative.class);
    node.start();
    it.world.runForMs(6000);
    SimLinks.Cut partition =
        it.cut((from, to) -> partitioned && !from.region().equals(to.region()));
    it.call(it.client, it.tick(false));
    it.world.runForMs(2000);
    restart(it);

    List<Answer> repeat = it.call(it.client, first);
    it.cluster.links().remove(partition);
    it.world.runForMs(5000);

    // Another region may have taken the key, so only the sequencer can reject it.
    assertThat(repeat).hasSize(2);
    assertThat(repeat.getFirst())
        .matches(early -> early instanceof Answer.Tentative t && t.objection() != null);
    assertThat(repeat.getLast()).matches(end -> end instanceof Answer.Rejected r && r.lost());
    restart(it);
    assertThat(it.call(it.client, first)).containsExactly(repeat.getLast());
    assertThat(it.latest(TICKS)).isEqualTo(1);
  }

  @Test
  void aKeyThatWasOvertakenStaysBehindAfterItsRegionHasLeftAndJoinedAgain() {
    TickerCluster it = new TickerCluster(1, 1);
    Request first = it.tick(true);
    SimNode node = it.near.nodes().getFirst();
    node.crash();
    it.call(it.client, first);
    node.start();
    it.world.runForMs(6000);
    it.call(it.client, it.tick(false));
    it.world.runForMs(2000);

    node.requestLeave("far");
    assertThat(it.world.runUntil(() -> it.near.is(Standing.LEFT), 60_000)).isTrue();
    node.crash();
    it.near.store().process().kill();
    it.cluster.start(new RegionShape("near", 1, 1, 1, 1 << 30));
    it.world.runForMs(15_000);
    List<Answer> repeat = it.call(it.client, first);
    List<Answer> next = it.call(it.client, it.tick(true));
    it.world.runForMs(5000);

    assertThat(repeat.getLast()).isInstanceOf(Answer.Rejected.class);
    assertThat(next.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.latest(LATE)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsOvertakenAtAnHeirIsDecidedByTheSequencer(boolean appliedByNamesake) {
    TickerCluster it = new TickerCluster(1, 1);
    SimClient atNamesake = makeNearAnHeir(it);
    Request first = it.tick(true);
    SimNode node = it.near.nodes().getFirst();
    node.crash();
    assertThat(it.call(it.client, first).getFirst()).isNotInstanceOf(Answer.Tentative.class);
    node.start();
    it.world.runForMs(6000);
    if (appliedByNamesake) {
      it.call(atNamesake, first);
      it.world.runForMs(2000);
    }
    it.call(it.client, it.tick(false));
    it.world.runForMs(2000);

    SimLinks.Cut partition = it.cut((from, to) -> !from.region().equals(to.region()));
    List<Answer> atHeir = it.call(it.client, first);
    it.world.runForMs(1000);
    restart(it);
    assertThat(atHeir).hasExactlyElementsOfTypes(Answer.Tentative.class);
    it.cluster.links().remove(partition);
    it.world.runForMs(15_000);
    List<Answer> repeat = it.call(atNamesake, first);
    it.world.runForMs(2000);

    assertThat(List.of(atHeir.getLast(), repeat.getLast()))
        .allMatch(
            end ->
                appliedByNamesake
                    ? end instanceof Answer.Confirmed confirmed && confirmed.version() == 2
                    : end.equals(VerdictRun.LOST));
    assertThat(it.latest(TICKS)).isEqualTo(appliedByNamesake ? 2 : 1);
    assertThat(it.latest(LATE)).isZero();
  }

  /** Returns a client of the namesake of the region that left. */
  private static SimClient makeNearAnHeir(TickerCluster it) {
    RegionShape shape = new RegionShape("third", 1, 1, 1, 1 << 30);
    SimRegion third = it.cluster.start(shape);
    it.world.runForMs(10_000);
    third.nodes().getFirst().requestLeave("near");
    assertThat(it.world.runUntil(() -> third.is(Standing.LEFT), 60_000)).isTrue();
    third.nodes().getFirst().crash();
    third.store().process().kill();
    it.world.runForMs(3000);
    SimClient client = it.cluster.start(shape).connect(CallerSettings.defaults());
    it.world.runForMs(15_000);
    return client;
  }

  private static void restart(TickerCluster it) {
    SimNode node = it.near.nodes().getFirst();
    node.crash();
    node.start();
    assertThat(it.world.runUntil(node::ready, 10_000)).isTrue();
  }

  private static void tickEachMs(TickerCluster it, int count, List<List<Answer>> calls) {
    for (int i = 0; i < count; i++) {
      calls.add(it.submit(it.tick(i % 5 == 0)));
      it.world.runForMs(1);
    }
  }
}
