package dev.tern.testkit.caller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host refuses some calls of a method for a limit that its other calls do not meet. */
final class RefusalsAtAGatewayTest {
  private static final Request UPDATE = SingleProbeRef.Requests.append("a", 1, 0);
  private static final Answer CONFIRMED = new Answer.Confirmed(1, null);
  private static final Answer FULL =
      new Answer.Refused(Answer.Cause.OVERLOADED, "too many reminders");

  private final Stage stage = new Stage(CallerSettings.withinHost());

  @BeforeEach
  void asAGateway() {
    stage.caller.boundOverloadedActors();
  }

  @Test
  void refusalsForALimitCloseNoWindow() {
    offer(100, FULL);

    assertThat(offer(100, CONFIRMED)).hasSize(100).containsOnly(CONFIRMED);
  }

  @Test
  void norDoTheyUseUpTheRoomOfOne() {
    offer(40, LackOfTime.OF_ACTOR);
    assertThat(offer(100, CONFIRMED)).contains(LackOfTime.OF_ACTOR);
    for (int i = 0; i < 80; i++) {
      offer(1, CONFIRMED);
    }

    for (int i = 0; i < 12; i++) {
      offer(8, FULL);
      stage.world.runForMs(50);
    }
    stage.world.runForMs(300);

    assertThat(offer(8, CONFIRMED)).hasSize(8).containsOnly(CONFIRMED);
  }

  private List<Answer> offer(int calls, Answer answer) {
    stage.first.alwaysAnswer(answer);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < calls; i++) {
      stage.caller.call(UPDATE, answers::add);
    }
    stage.world.runForMs(3);
    return answers;
  }
}
