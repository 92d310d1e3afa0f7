package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** For how long a sequencer, in the west, keeps its keys. */
final class KeyHorizonTest {
  private static final long MINUTE_MS = 60_000;
  private static final ActorId ACTOR = ActorId.of(MultiProbeType.INSTANCE.id(), "m");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** The links are healthy, and the large state crowds the east's host. */
  @Test
  void aKeyIsKeptWhileItsRepeatWaitsInADormantCopy() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 600_000));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.settled(scenario.inWest, keyed(2));
    deployInWest(new Catalog(List.of(SingleProbeType.INSTANCE)));
    List<Answer> repeat = scenario.call(scenario.inEast, keyed(2));
    scenario.world.runForMs(55 * MINUTE_MS);
    assertThat(scenario.cluster.count(HostStats.Event.COPY_FELL_DORMANT)).isPositive();

    deployInWest(Simulation.PROBES);
    scenario.world.runForMs(MINUTE_MS);

    assertThat(repeat.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  void aKeyIsForgottenInTheEndThoughAnotherRegionHasRestarted() {
    scenario.settled(scenario.inWest, keyed(1));
    scenario.settled(scenario.inEast, keyed(2));
    scenario.world.runForMs(15 * MINUTE_MS);
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    assertThat(isKept(1)).isTrue();

    scenario.world.runForMs(50 * MINUTE_MS);

    assertThat(isKept(1)).isFalse();
  }

  /** Whatever bounds them must be set so low here that an hour's keys pass it. */
  @Test
  @ExpectedToFail("L23")
  void keysDoNotPileUpWithoutEndWhileARegionIsAway() {
    scenario.settled(scenario.inWest, keyed(0));
    scenario.partition();
    for (int minute = 1; minute <= 60; minute++) {
      scenario.call(scenario.inWest, keyed(minute));
      scenario.world.runForMs(MINUTE_MS);
    }

    assertThat(isKept(1) && isKept(60)).as("neither forgotten nor refused").isFalse();
  }

  @Test
  void keysAreForgottenThoughARegionRestartsEveryQuarterOfAnHour() {
    scenario.settled(scenario.inWest, keyed(1));
    scenario.settled(scenario.inEast, keyed(2));

    for (int restart = 0; restart < 8; restart++) {
      scenario.world.runForMs(15 * MINUTE_MS);
      scenario.east.nodes().forEach(SimNode::crash);
      scenario.east.nodes().forEach(SimNode::start);
    }

    assertThat(isKept(1)).isFalse();
  }

  private boolean isKept(long tag) {
    CallId id = CallId.named("k" + tag);
    byte[] key = StoreKeys.outcome(ACTOR, 0, id.withClient(~id.client()));
    return scenario.west.store().peek(ACTOR.shard(), key).isPresent();
  }

  private void deployInWest(Catalog build) {
    scenario.cluster.deployUnchecked(build);
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private static Request keyed(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0).withIdempotencyKey("k" + tag);
  }
}
