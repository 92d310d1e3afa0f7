package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.wayward.AtlasRef;
import dev.tern.testkit.wayward.AtlasType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What watches with large arguments or large values can make a host, or a gateway, hold. */
final class GreedyWatchesTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Rogue rogue = new Rogue(scenario, VerifiedToken.OPEN);

  GreedyWatchesTest() {
    scenario.deploy(new Catalog(List.of(AtlasType.INSTANCE)));
    scenario.settled(scenario.inEast, AtlasRef.Requests.tile("world", 0));
  }

  @Test
  void aWatchThatHasEndedHoldsNothing() {
    long beforeMib = EndlessGrowthTest.heapMib();

    for (int i = 0; i < 150; i++) {
      rogue.send(awaitOfNonsense(1 << 20));
      scenario.world.runUntil(() -> !rogue.heard.isEmpty(), 20);
      assertThat(endOfWatch().flaw()).isEqualTo(Answer.Flaw.MALFORMED);
    }

    assertThat(EndlessGrowthTest.heapMib() - beforeMib).isLessThan(64);
  }

  @Test
  void argumentsThatAreTooLargeForACallAreSoForAWatch() {
    long evaluated = evaluations();

    rogue.send(awaitOfNonsense((1 << 20) + 1));
    scenario.world.runForMs(1000);

    assertThat(endOfWatch().flaw()).isEqualTo(Answer.Flaw.TOO_LARGE);
    assertThat(evaluations()).isEqualTo(evaluated);
  }

  @Test
  void watchesThatWereAllLetInAtOnceCannotKeepAnyAmountOfValues() {
    assertThat(valuesKeptOf(100)).isBetween(32L, 42L);
  }

  @Test
  void valuesThatAColdCopyGivesInOneTurnAreCountedBeforeTheyArePublished() {
    long beforeMib = EndlessGrowthTest.heapMib();

    for (int i = 0; i < 200; i++) {
      scenario.inEast.caller().watch(AtlasRef.Requests.tile("cold", (1 << 20) + i), _ -> {});
    }
    assertThat(
            scenario.world.runUntil(
                () -> scenario.cluster.count(HostStats.Event.WATCH_PUSHED) > 0, 2000))
        .isTrue();

    assertThat(EndlessGrowthTest.heapMib() - beforeMib).isLessThan(100);
  }

  @Test
  void aCallerThatServesOthersKeepsABoundedAmountOfValues() {
    scenario.inEast.caller().limitWatchedValues(10 << 20);

    assertThat(valuesKeptOf(20)).isBetween(10L, 11L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeValuesGiveWayToSmallOnesAtAHostAndAtACaller(boolean atCaller) {
    scenario.inEast.caller().limitWatchedValues(atCaller ? 10 << 20 : Long.MAX_VALUE);
    List<Answer> open = new ArrayList<>();
    scenario.inEast.caller().watch(AtlasRef.Requests.border("world"), open::add);
    scenario.world.runForMs(1000);
    valuesKeptOf(atCaller ? 20 : 60);

    scenario.settled(scenario.inEast, AtlasRef.Requests.widen("world"));
    List<Answer> late = new ArrayList<>();
    scenario.inEast.caller().watch(AtlasRef.Requests.tile("world", 10), late::add);
    scenario.world.runForMs(3000);

    assertThat(open).hasSizeGreaterThan(1).doesNotHaveAnyElementsOfTypes(Answer.Refused.class);
    assertThat(late).isNotEmpty().doesNotHaveAnyElementsOfTypes(Answer.Refused.class);
  }

  /** Watches so many values of 1 MiB. Those that are not kept must be refused. */
  private long valuesKeptOf(int count) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      scenario.inEast.caller().watch(AtlasRef.Requests.tile("world", (1 << 20) + i), answers::add);
    }
    scenario.world.runForMs(4000);
    assertThat(answers)
        .hasSize(count)
        .hasOnlyElementsOfTypes(Answer.Confirmed.class, Answer.Refused.class);
    return answers.stream().filter(Answer.Confirmed.class::isInstance).count();
  }

  private Answer.Invalid endOfWatch() {
    return (Answer.Invalid) ((CallMessage.Change) rogue.heard.removeFirst()).answer();
  }

  private long evaluations() {
    return scenario.cluster.count(HostStats.Event.WATCH_EVALUATED);
  }

  private static CallMessage.Await awaitOfNonsense(int bytes) {
    Request query = Request.of(AtlasType.TILE, "world", new byte[bytes]);
    return new CallMessage.Await(1, WatchKey.of(query), WatchCursor.START);
  }
}
