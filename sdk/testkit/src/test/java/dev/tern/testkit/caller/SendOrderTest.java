package dev.tern.testkit.caller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** How a caller sends one stream's updates of a multi-instance actor. */
final class SendOrderTest {
  private static final Request UPDATE = MultiProbeRef.Requests.append("m", 1, 0);
  private static final Answer TENTATIVE = new Answer.Tentative(0, null, null, 1, 1, 0, null);
  private static final Answer OVERLOADED = new Answer.Refused(Answer.Cause.OVERLOADED, "busy");

  private final Stage stage = new Stage(CallerSettings.defaults());

  @Test
  void aNewOwnerGetsOnlyTheFirstUpdateUntilItHasServedTheShard() {
    stage.call(UPDATE);
    stage.first.reply(0, TENTATIVE);
    for (int i = 0; i < 3; i++) {
      stage.call(UPDATE);
    }
    assertThat(serials(stage.first)).containsExactly(1L, 2L, 3L, 4L);

    stage.moveTo(stage.second);
    stage.second.reply(0, new Answer.Refused(Answer.Cause.NOT_OWNER, "not yet"));
    stage.call(UPDATE);
    stage.world.runForMs(30);
    assertThat(serials(stage.second)).containsExactly(2L, 2L);

    stage.second.reply(1, TENTATIVE);
    assertThat(serials(stage.second)).containsExactly(2L, 2L, 3L, 4L, 5L);
  }

  @Test
  void aShedUpdateThatOthersHavePassedEndsRefusedAndHoldsNoneUp() {
    stage.call(UPDATE);
    stage.first.reply(0, TENTATIVE);
    List<Answer> shed = stage.call(UPDATE);
    stage.call(UPDATE);

    stage.first.reply(1, OVERLOADED);
    stage.call(UPDATE);

    assertThat(shed).containsExactly(OVERLOADED);
    assertThat(serials(stage.first)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aSocketCostsACopyAMarkOnlyWhileAnEarlierUpdateLacksItsVerdict() {
    UpdateStream socket = stage.caller.newStream();
    Runnable submit =
        () -> {
          stage.caller.call(UPDATE, socket, _ -> {});
          stage.world.runForMs(2);
        };
    submit.run();
    stage.first.reply(0, new Answer.Confirmed(1, null));
    submit.run();
    stage.first.reply(1, TENTATIVE);
    submit.run();

    assertThat(positions(stage.first))
        .extracting(StreamPosition::mayOvertake)
        .containsExactly(false, false, true);
  }

  @Test
  void aLostUpdateIsNotResubmittedOnceTheMarksOfLaterOnesMayHaveExpired() {
    Stage resubmitting = new Stage(CallerSettings.defaults().withResubmitsLost(true));
    Answer lost = new Answer.Rejected("lost", true);
    resubmitting.first.alwaysAnswer(TENTATIVE);
    List<Answer> answers = resubmitting.call(UPDATE);
    resubmitting.call(UPDATE);
    resubmitting.world.runForMs(1000 * ClientOutcomes.KEPT_S);

    resubmitting.first.verdict(resubmitting.first.calls().getFirst(), lost);

    assertThat(serials(resubmitting.first)).containsExactly(1L, 2L);
    assertThat(answers).endsWith(lost);
  }

  @Test
  void aSocketSaysWhatItHoldsForKeysThatWereNeverAdmitted() {
    UpdateStream socket = stage.caller.newStream();
    for (int i = 0; i < 1000; i++) {
      socket.reserve(UPDATE.withIdempotencyKey("key-" + i));
    }

    assertThat(socket.heldBytes()).isBetween(64_000L, 256_000L);
  }

  private static List<Long> serials(Stage.ScriptedHost host) {
    return positions(host).stream().map(StreamPosition::serial).toList();
  }

  private static List<StreamPosition> positions(Stage.ScriptedHost host) {
    return host.calls().stream().map(call -> Objects.requireNonNull(call.position())).toList();
  }
}
