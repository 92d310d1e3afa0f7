package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HotLobbyTest {
  private static final int UPDATES = 700;

  /** The state is large, so that saves are far apart and pages of verdicts are written between. */
  @ParameterizedTest
  @ValueSource(ints = {450, 530, 610})
  void verdictsWrittenAheadOfASaveThatNeverCameAreVoid(int crashAtMs) {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 0, 900_000));
    scenario.world.runForMs(1000);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.look("m"));
    List<Answer> answers = new ArrayList<>();
    List<Answer> inWest = new ArrayList<>();
    for (int ms = 0; ms < UPDATES; ms++) {
      // A larger padding defeats the delta, and the sequencer pauses after the snapshot.
      int padding = ms < 350 ? 1000 : 900_000;
      scenario
          .inEast
          .caller()
          .call(MultiProbeRef.Requests.append("m", 1 + ms, padding), answers::add);
      // With two regions the order differs the second time, and so do the verdicts.
      scenario
          .inWest
          .caller()
          .call(MultiProbeRef.Requests.append("m", 1 + UPDATES + ms, padding), inWest::add);
      scenario.world.runForMs(1);
      if (ms == crashAtMs) {
        scenario.west.nodes().forEach(SimNode::crash);
        scenario.west.nodes().forEach(SimNode::start);
      }
    }
    scenario.world.runForMs(20_000);

    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize(UPDATES);
    answers.addAll(inWest);
    answers.removeIf(answer -> !(answer instanceof Answer.Confirmed));
    assertThat(answers)
        .extracting(it -> ((Answer.Confirmed) it).version())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(2, 2 + answers.size()).boxed().toList());
  }
}
