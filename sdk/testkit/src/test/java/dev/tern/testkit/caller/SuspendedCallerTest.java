package dev.tern.testkit.caller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallDates;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SuspendedCallerTest {
  private static final Request UPDATE = SingleProbeRef.Requests.append("a", 1, 0);

  private static final long SUSPENDED_MS = 40 * 60_000;

  private final Stage stage = new Stage(CallerSettings.defaults());

  /** Its steady clock has stood still, and it wakes to hear the region's time. */
  @Test
  void aCallerWhoseMachineWasSuspendedRetriesUnderTheOldDate() {
    stage.call(UPDATE);
    stage.client.stepWallClock(SUSPENDED_MS);
    stage.dateOffsetMs += SUSPENDED_MS;
    stage.moveTo(stage.second);

    assertThat(stage.second.calls().getFirst().bornMs())
        .isPositive()
        .isEqualTo(stage.first.calls().getFirst().bornMs());
  }

  @Test
  void aCallThatWaitedForTheRegionsTimeIsAsOldAsEitherClockSays() {
    stage.call(UPDATE);
    stage.dateKnown = false;
    stage.call(UPDATE);
    assertThat(stage.first.calls()).hasSize(1);

    stage.client.stepWallClock(SUSPENDED_MS);
    stage.dateOffsetMs += SUSPENDED_MS;
    stage.dateKnown = true;
    stage.world.runForMs(200);

    assertThat(stage.first.calls().getLast().bornMs() - stage.first.calls().getFirst().bornMs())
        .isBetween(1L, 10L);
  }

  @Test
  void aCallThatIsTooOldEndsAtOnceAndSaysWhy() {
    stage.first.alwaysAnswer(CallDates.TOO_OLD);
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(2000);

    assertThat(stage.first.calls()).hasSize(1);
    assertThat(answers).containsExactly(CallDates.TOO_OLD);
  }
}
