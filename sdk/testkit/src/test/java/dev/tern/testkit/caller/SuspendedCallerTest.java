package dev.tern.testkit.caller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SuspendedCallerTest {
  private static final Request UPDATE = SingleProbeRef.Requests.append("a", 1, 0);

  private final Stage stage = new Stage(CallerSettings.defaults());

  /** Its steady clock has stood still, so only the wall clock shows it. */
  @Test
  void aCallerWhoseMachineWasSuspendedSendsNothingAgain() {
    List<Answer> answers = stage.call(UPDATE);
    stage.client.stepWallClock(40 * 60_000);
    stage.moveTo(stage.second);
    stage.world.runForMs(2000);

    assertThat(stage.second.calls()).isEmpty();
    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void norDoesOneThatLearnsOfItFromAPeer() {
    List<Answer> answers = stage.call(UPDATE);
    stage.client.learnOfSuspension(40 * 60_000);
    stage.moveTo(stage.second);
    stage.world.runForMs(2000);

    assertThat(stage.second.calls()).isEmpty();
    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
  }
}
