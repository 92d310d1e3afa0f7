package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.caller.Caller;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TickerRef;
import dev.tern.testkit.copies.TickerType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a player is told who comes back with a numbered key, or with its receipt. */
final class NumberedKeyRepeatTest {
  private static final String KEY = "lobby";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final int east = scenario.east.entry().orElseThrow().id();

  NumberedKeyRepeatTest() {
    scenario.deploy(new Catalog(List.of(TickerType.INSTANCE, SingleProbeType.INSTANCE)));
    scenario.settled(scenario.inWest, TickerRef.Requests.publish(KEY, 0));
  }

  @Test
  void aSingleInstanceActorDoesNotConfirmAnotherMethodUnderIt() {
    Request first = keyed(SingleProbeRef.Requests.append("s", 1, 0), 1);
    assertOnlyTheFirstIsConfirmed(first, keyed(SingleProbeRef.Requests.appendIfEven("s", 2, 0), 1));
  }

  @Test
  void norDoesACopyOrItsHeir() {
    assertOnlyTheFirstIsConfirmed(tick(1), publish(1));
    leave();

    assertThat(scenario.settled(scenario.inWest, publish(1))).isEqualTo(StoredOutcome.OTHER_METHOD);
    assertThat(scenario.settled(scenario.inWest, tick(1))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norWhileTheFirstUpdateWaitsInTheJournal() {
    scenario.partition();
    scenario.call(scenario.inEast, tick(1));
    scenario.world.runForMs(1000);

    for (int restarts = 0; restarts < 2; restarts++) {
      assertThat(scenario.call(scenario.inEast, publish(1)))
          .containsExactly(StoredOutcome.OTHER_METHOD);
      restartEast();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 900, 1500})
  void anHeirSettlesEveryKeyThatWasSentDuringTheLeave(int cutAfterMs) {
    List<Request> sent = new ArrayList<>();
    Caller gateway = scenario.inEast.caller();
    scenario.east.nodes().getFirst().requestLeave("west");
    for (int player = 1; player <= 10_000 && !scenario.east.is(Standing.LEFT); player++) {
      sent.add(tick(player));
      gateway.call(sent.getLast(), keyOf(player), true, gateway.newStream(), _ -> {});
      scenario.world.runForMs(10);
      if (10 * player == cutAfterMs) {
        scenario.partition();
        scenario.world.runForMs(10_000);
        sent.forEach(it -> gateway.call(it, gateway.newStream(), _ -> {}));
        scenario.world.runForMs(1000);
        scenario.heal();
      }
    }
    sent.add(tick(20_000));
    scenario.world.runForMs(3000);
    long applied = ticks();

    List<Answer> repeats = new ArrayList<>();
    sent.forEach(it -> scenario.inWest.caller().call(it, repeats::add));
    scenario.world.runForMs(3000);

    assertThat(repeats).filteredOn(Answer.Confirmed.class::isInstance).hasSize((int) applied);
    assertThat(repeats)
        .filteredOn(it -> it instanceof Answer.Rejected rejected && rejected.lost())
        .hasSize(sent.size() - (int) applied);
    assertThat(ticks()).isPositive().isEqualTo(applied);
  }

  @Test
  void butDoesNotCallOneLostWhoseOutcomeMayHaveExpired() {
    long firstUseMs = scenario.inEast.routes().dateMs(scenario.inEast.process().newLoop().millis());
    scenario.settled(scenario.inEast, tick(1));
    scenario.settled(
        scenario.inEast, tick(1).withIdempotencyKey(new NumberedKey(east, 1, 2, 2).text()));
    scenario.world.runForMs(25 * 60_000);
    scenario.settled(scenario.inEast, tick(2));
    leave();

    assertThat(scenario.settled(scenario.inWest, tick(1).withBornMs(firstUseMs + 15 * 60_000)))
        .isInstanceOf(Answer.InDoubt.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGameThatSleptForAnHourLearnsItsVerdictByItsReceipt(boolean regionLeaves) {
    List<Answer> call = scenario.call(scenario.inEast, tick(1));
    scenario.world.runForMs(60 * 60_000);
    scenario.settled(scenario.inEast, tick(2));
    if (regionLeaves) {
      leave();
    }
    SimClient asker = regionLeaves ? scenario.inWest : scenario.inEast;

    assertThat(scenario.inquire(asker, call)).usingRecursiveComparison().isEqualTo(call.getLast());
  }

  private void assertOnlyTheFirstIsConfirmed(Request first, Request other) {
    Answer outcome = scenario.settled(scenario.inEast, first);
    assertThat(outcome).isInstanceOf(Answer.Confirmed.class);
    for (int restarts = 0; restarts < 2; restarts++) {
      assertThat(scenario.settled(scenario.inEast, other)).isEqualTo(StoredOutcome.OTHER_METHOD);
      assertThat(scenario.settled(scenario.inEast, first))
          .usingRecursiveComparison()
          .isEqualTo(outcome);
      restartEast();
    }
  }

  private void leave() {
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(scenario.world.runUntil(() -> scenario.east.is(Standing.LEFT), 60_000)).isTrue();
    scenario.world.runForMs(3000);
  }

  private void restartEast() {
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);
  }

  private Request tick(long player) {
    return keyed(TickerRef.Requests.tick(KEY, 1, new byte[0]), player);
  }

  private Request publish(long player) {
    return keyed(TickerRef.Requests.publish(KEY, 0), player);
  }

  private Request keyed(Request update, long player) {
    return update.withIdempotencyKey(keyOf(player).text());
  }

  private NumberedKey keyOf(long player) {
    return new NumberedKey(east, player, 1, 1);
  }

  private long ticks() {
    return (long)
        scenario.confirmed(scenario.inWest, TickerRef.Requests.ticks(KEY).withView(View.LATEST));
  }
}
