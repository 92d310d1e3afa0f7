package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client's updates get their verdicts while it is cut off for longer than outcomes are kept. */
final class AbsentClientTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void theWestHasTheSequencerAndTheEastACopy() {
    scenario.settled(scenario.inWest, append(0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.partition();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 45})
  void aClientThatWasAwayForLongStillHearsItsVerdict(int minutes) {
    List<Answer> answers = scenario.call(scenario.inEast, append(1));
    stayAway(minutes);

    assertThat(scenario.latestLog("m")).containsExactly(0L, 1L, 2L);
    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void andVerdictsThatWereTooManyForTheHeader() {
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 1500; i++) {
      Request update = append(10 + i);
      calls.add(scenario.call(scenario.inEast, i % 100 == 7 ? update.withIfVersion(0) : update));
    }
    stayAway(45);

    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i).getLast())
          .isInstanceOf(i % 100 == 7 ? Answer.Rejected.class : Answer.Confirmed.class);
    }
  }

  @Test
  void andThatOfAnUpdateWithAnIdempotencyKey() {
    List<Answer> answers = scenario.call(scenario.inEast, append(1).withIdempotencyKey("k"));
    stayAway(45);

    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void thatKeyExpiresAllTheSame() {
    scenario.call(scenario.inEast, append(1).withIdempotencyKey("k"));
    stayAway(60);

    scenario.settled(scenario.inEast, append(3).withIdempotencyKey("k"));

    assertThat(scenario.latestLog("m")).containsExactly(0L, 1L, 2L, 3L);
  }

  /** The successor does not know that anybody waits for the verdict. */
  @Test
  void andThatOfSuchAnUpdateWhoseHostRestartsBeforeTheVerdict() {
    List<Answer> answers = scenario.call(scenario.inEast, append(1).withIdempotencyKey("k"));
    stayAway(
        45,
        () -> {
          scenario.east.nodes().forEach(SimNode::crash);
          scenario.east.nodes().forEach(SimNode::start);
        });

    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("M20")
  void andAKeysVerdictThatAGatewayHeardInItsPlace() {
    List<Answer> atGateway = scenario.call(scenario.inEast, append(1).withIdempotencyKey("k"));
    scenario.heal();
    scenario.world.runForMs(60 * 60_000);

    assertThat(scenario.inquire(scenario.inEast, atGateway)).isInstanceOf(Answer.Confirmed.class);
  }

  private void stayAway(int minutes) {
    stayAway(minutes, () -> {});
  }

  private void stayAway(int minutes, Runnable onceAway) {
    scenario.world.runForMs(100);
    SimLinks.Cut away =
        (from, to) -> from == scenario.inEast.process() || to == scenario.inEast.process();
    scenario.cluster.links().add(away);
    onceAway.run();
    scenario.heal();
    scenario.world.runForMs(minutes * 60_000L);
    scenario.settled(scenario.inWest, append(2));
    scenario.cluster.links().remove(away);
    scenario.world.runForMs(10_000);
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
