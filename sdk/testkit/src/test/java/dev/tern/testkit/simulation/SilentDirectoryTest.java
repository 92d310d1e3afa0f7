package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** First uses of names in a region that cannot reach a majority of the directory. */
final class SilentDirectoryTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private int names;

  @Test
  void callsStopWaitingOnceTheSilenceIsLongAndSucceedOnceItEnds() {
    scenario.partition();
    assertThat(callNewNamesFor(1000)).isEmpty();
    callNewNamesFor(4000);

    List<Answer> inSilence = callNewNamesFor(1000);
    assertThat(inSilence).hasSizeGreaterThan(5).allMatch(Answer.Refused.class::isInstance);

    scenario.heal();
    callNewNamesFor(2000);
    assertThat(callNewNamesFor(1000)).isNotEmpty().allMatch(Answer.Confirmed.class::isInstance);
  }

  @Test
  void aSilenceThatEndedUnseenRefusesNothing() {
    scenario.partition();
    callNewNamesFor(5000);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(callNewNamesFor(1000)).isNotEmpty().allMatch(Answer.Confirmed.class::isInstance);
  }

  /** Makes ten calls a second, and returns the answers that they have had by the end. */
  private List<Answer> callNewNamesFor(int ms) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < ms / 100; i++) {
      scenario
          .inWest
          .caller()
          .call(SingleProbeRef.Requests.append("a" + names++, 1, 0), answers::add);
      scenario.world.runForMs(100);
    }
    return List.copyOf(answers);
  }
}
