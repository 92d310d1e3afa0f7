package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.Stats.Event;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a shard reads ahead once it has a new owner. */
final class PreloadTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<String> keys =
      IntStream.range(0, 100_000)
          .mapToObj(i -> "k" + i)
          .filter(key -> ActorId.of(SingleProbeType.INSTANCE.id(), key).shard() == 7)
          .limit(20)
          .toList();

  @BeforeEach
  void fillOneShardAndRestart() {
    keys.forEach(key -> scenario.call(scenario.inWest, SingleProbeRef.Requests.append(key, 1, 0)));
    scenario.deploy(Simulation.PROBES);
  }

  @Test
  void nothingIsReadUntilACallComesAndThenItsNeighboursAreWarm() {
    assertThat(scenario.cluster.count(Event.ACTOR_PRELOADED)).isZero();
    long loaded = scenario.cluster.count(Event.ACTOR_LOADED);
    scenario.settled(scenario.inWest, SingleProbeRef.Requests.append(keys.getFirst(), 2, 0));

    assertThat(log(keys.getFirst())).containsExactly(1L, 2L);
    assertThat(keys.subList(1, 20)).allSatisfy(key -> assertThat(log(key)).containsExactly(1L));
    assertThat(scenario.cluster.count(Event.ACTOR_LOADED)).isEqualTo(loaded + 1);
  }

  private List<Long> log(String key) {
    Answer answer = scenario.call(scenario.inWest, SingleProbeRef.Requests.look(key)).getLast();
    return Objects.requireNonNull(Recorder.sight(answer)).log();
  }
}
