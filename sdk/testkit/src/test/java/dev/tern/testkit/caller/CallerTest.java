package dev.tern.testkit.caller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.Limits;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.call.CallMessage.Inquiry;
import dev.tern.core.call.CallMessage.Reply;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.caller.AttemptObserver;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class CallerTest {
  private static final Request READ = SingleProbeRef.Requests.look("a");
  private static final Request UPDATE = SingleProbeRef.Requests.append("a", 1, 0);
  private static final Request MULTI_UPDATE = MultiProbeRef.Requests.append("m", 1, 0);
  private static final Request OTHER_MULTI_UPDATE = MultiProbeRef.Requests.appendIfEven("m", 2, 0);
  private static final Answer CONFIRMED = new Answer.Confirmed(1, null);
  private static final Answer TENTATIVE = new Answer.Tentative(0, null, null, 1, 1, 0, null);
  private static final Answer OVERLOADED = new Answer.Refused(Answer.Cause.OVERLOADED, "busy");
  private static final Answer NOT_OWNER = new Answer.Refused(Answer.Cause.NOT_OWNER, "moved");
  private static final Answer LOST = new Answer.Rejected("lost", true);

  private Stage stage = new Stage(CallerSettings.defaults());

  @Test
  void aCallOnASilentHostFollowsItsShardAtOnceUnderTheSameId() {
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(400);
    assertThat(stage.doubts).isPositive();

    stage.moveTo(stage.second);
    stage.second.reply(0, CONFIRMED);

    assertThat(stage.second.calls().getFirst().id()).isEqualTo(stage.first.calls().getFirst().id());
    assertThat(answers).containsExactly(CONFIRMED);
  }

  @Test
  void aLargeBacklogFollowsItsShardInSlicesAndInOrder() {
    int backlog = 5000;
    AtomicInteger moved = new AtomicInteger();
    AtomicInteger movedByNextTurn = new AtomicInteger();
    AttemptObserver counter =
        (_, _, _, _) -> {
          if (moved.incrementAndGet() == 1) {
            stage.client.newLoop().execute(() -> movedByNextTurn.set(moved.get()));
          }
        };
    stage = new Stage(CallerSettings.defaults().withObserver(counter));
    for (int i = 0; i < backlog; i++) {
      stage.caller.call(UPDATE, _ -> {});
    }
    stage.world.runForMs(2);
    stage.moveTo(stage.second);

    assertThat(movedByNextTurn.get()).isBetween(1, backlog - 1);
    assertThat(stage.second.calls().stream().map(it -> it.id()).toList())
        .hasSize(backlog)
        .isEqualTo(stage.first.calls().stream().map(it -> it.id()).toList());
  }

  @Test
  void anUpdateThatWasOnlyEverRefusedEndsRefused() {
    stage.first.alwaysAnswer(OVERLOADED);
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(2000);

    assertThat(answers).containsExactly(OVERLOADED);
    assertThat(stage.first.calls()).hasSize(4);
  }

  @Test
  void oneUnansweredAttemptLeavesAnUpdateInDoubtButAReadRefused() {
    List<Answer> update = stage.call(UPDATE);
    List<Answer> read = stage.call(READ);
    stage.second.alwaysAnswer(OVERLOADED);
    stage.moveTo(stage.second);
    stage.world.runForMs(2000);

    assertThat(update).singleElement().isInstanceOf(Answer.InDoubt.class);
    assertThat(read).containsExactly(OVERLOADED);
  }

  @Test
  void aRetryAtAHostThatLacksTheTypeLeavesAnUpdateInDoubt() {
    List<Answer> update = stage.call(UPDATE);
    stage.second.alwaysAnswer(new Answer.Invalid(Answer.Flaw.NOT_FOUND, "no such type"));
    stage.moveTo(stage.second);
    stage.world.runForMs(2000);

    assertThat(update).singleElement().isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void aCallerThatWakesLongAfterTheDeadlineSendsNothingAgain() {
    List<Answer> answers = stage.call(UPDATE);
    stage.client.pause(30 * 60_000);
    // The news of the move is read before the caller's overdue timer runs.
    stage.moveTo(stage.second);
    stage.world.runForMs(31 * 60_000);

    assertThat(stage.second.calls()).isEmpty();
    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void aSlowRefusalIsNotRetriedIntoADoubt() {
    Answer unreachable = new Answer.Refused(Answer.Cause.REGION_UNREACHABLE, "cut off");
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(1700);
    stage.first.reply(0, unreachable);
    stage.world.runForMs(300);

    assertThat(answers).containsExactly(unreachable);
  }

  @Test
  void aBrokenConnectionLeavesAnUpdateInDoubt() {
    List<Answer> answers = stage.call(UPDATE);
    stage.first.process.kill();
    stage.internet.hangUp(stage.first.process);
    stage.world.runForMs(2000);

    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void followingAShardIsPacedAndCountsAsNoRetry() {
    stage = new Stage(CallerSettings.defaults().withRetries(2000, 0, 0, false));
    stage.first.alwaysAnswer(NOT_OWNER);
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(1500);
    stage.moveTo(stage.second);
    stage.second.reply(0, CONFIRMED);

    assertThat(stage.first.calls()).hasSizeBetween(3, 12);
    assertThat(answers).containsExactly(CONFIRMED);
  }

  @Test
  void overloadIsNotMultipliedByRetries() {
    stage.first.alwaysAnswer(OVERLOADED);
    for (int i = 0; i < 5000; i++) {
      stage.call(READ);
    }
    stage.world.runForMs(2000);

    assertThat(stage.first.calls()).hasSizeBetween(5000, 5650);
  }

  @Test
  void numbersAreConsecutiveAndTheFloorWaitsForTheOldestVerdict() {
    stage.first.alwaysAnswer(TENTATIVE);
    stage.call(MULTI_UPDATE);
    stage.call(MULTI_UPDATE);
    stage.first.verdict(stage.first.calls().get(1), CONFIRMED);
    stage.call(MULTI_UPDATE);
    stage.first.verdict(stage.first.calls().get(0), CONFIRMED);
    stage.call(MULTI_UPDATE);
    stage.first.verdict(stage.first.calls().get(2), CONFIRMED);
    stage.first.verdict(stage.first.calls().get(3), CONFIRMED);
    stage.call(MULTI_UPDATE);

    assertThat(stage.first.calls())
        .extracting(call -> call.id().sequence())
        .containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(stage.first.calls()).extracting(Call::floor).containsExactly(1L, 1L, 1L, 3L, 5L);
  }

  @Test
  void aNewOwnerIsAskedForAllVerdictsInOneMessageAndTentativeUpdatesAreNotResent() {
    List<Answer> answers = stage.call(MULTI_UPDATE);
    stage.call(MULTI_UPDATE);
    stage.call(MULTI_UPDATE);
    stage.first.reply(0, TENTATIVE);
    stage.first.reply(2, TENTATIVE);
    stage.moveTo(stage.second);
    Call oldest = stage.first.calls().getFirst();

    assertThat(stage.second.calls()).extracting(call -> call.id().sequence()).containsExactly(2L);
    assertThat(stage.second.received(Track.class))
        .containsExactly(
            new Track(stage.region(), oldest.actor(), oldest.id().client(), 1, 3, List.of(2L), 7));

    stage.world.runForMs(3_600_000);
    stage.second.verdict(oldest, CONFIRMED);
    stage.second.verdict(oldest, CONFIRMED);
    assertThat(stage.second.received(Track.class)).hasSizeBetween(800, 1000);
    assertThat(answers).hasSize(2).endsWith(CONFIRMED);
  }

  @Test
  void aDeposedHostsTentativeAnswerIsIgnoredOnceTheUpdateHasBeenSentToItsSuccessor() {
    List<Answer> answers = stage.call(MULTI_UPDATE);
    stage.moveTo(stage.second);
    stage.first.reply(0, TENTATIVE);
    assertThat(answers).isEmpty();
    stage.second.reply(0, TENTATIVE);
    assertThat(answers).hasSize(1);
  }

  @Test
  void aVerdictMayOvertakeItsTentativeAnswer() {
    List<Answer> numbered = stage.call(MULTI_UPDATE);
    List<Answer> named = stage.call(MULTI_UPDATE.withIdempotencyKey("key"));
    for (int call = 0; call < 2; call++) {
      stage.first.verdict(stage.first.calls().get(call), CONFIRMED);
      stage.first.reply(call, TENTATIVE);
    }

    assertThat(numbered).containsExactly(CONFIRMED);
    assertThat(named).containsExactly(CONFIRMED);
    assertThat(stage.caller.tentative()).isZero();
  }

  @Test
  void aKeyThatIsUsedAgainForAnotherMethodIsNotGivenTheFirstCallsVerdict() {
    Answer invalid = new Answer.Invalid(Answer.Flaw.MALFORMED, "used for another method");
    stage.call(MULTI_UPDATE.withIdempotencyKey("key"));
    stage.first.reply(0, TENTATIVE);
    List<Answer> second = stage.call(OTHER_MULTI_UPDATE.withIdempotencyKey("key"));
    stage.first.verdict(stage.first.calls().getFirst(), CONFIRMED);
    stage.first.reply(1, invalid);

    assertThat(second).containsExactly(invalid);
  }

  @Test
  void anUpdateThatWasLostIsNotGivenTheVerdictOfAnotherMethodThatTookItsKey() {
    List<Answer> lost = stage.call(MULTI_UPDATE.withIdempotencyKey("key"));
    stage.first.reply(0, TENTATIVE);
    stage.moveTo(stage.second);
    List<Answer> other = stage.call(OTHER_MULTI_UPDATE.withIdempotencyKey("key"));
    stage.second.reply(0, TENTATIVE);
    stage.second.verdict(stage.second.calls().getFirst(), CONFIRMED);
    stage.world.runForMs(100);
    for (Inquiry inquiry : stage.second.received(Inquiry.class)) {
      boolean applied = inquiry.receipt().method() == OTHER_MULTI_UPDATE.method().id();
      stage.second.say(new Reply(inquiry.ticket(), applied ? CONFIRMED : LOST, 0));
    }

    assertThat(lost).hasSize(2).endsWith(LOST);
    assertThat(other).hasSize(2).endsWith(CONFIRMED);
  }

  @Test
  void anOverdueNamedUpdateIsAskedAfterByItsReceipt() {
    List<Answer> answers = stage.call(MULTI_UPDATE.withIdempotencyKey("key"));
    stage.first.reply(0, TENTATIVE);
    stage.world.runForMs(1100);
    Inquiry inquiry = stage.first.received(Inquiry.class).getFirst();
    stage.first.say(new Reply(inquiry.ticket(), LOST, 0));

    assertThat(answers)
        .containsExactly(((Answer.Tentative) TENTATIVE).withReceipt(inquiry.receipt()), LOST);
  }

  @Test
  void callOnceGivesTheTentativeAnswerAtItsDeadlineAndThenForgetsTheUpdate() {
    stage.first.alwaysAnswer(TENTATIVE);
    List<Answer> answers = new ArrayList<>();
    stage.caller.callOnce(MULTI_UPDATE, true, answers::add);
    stage.world.runForMs(CallerSettings.defaults().deadlineMs() - 100);
    assertThat(answers).isEmpty();

    stage.world.runForMs(200);
    stage.first.verdict(stage.first.calls().getFirst(), CONFIRMED);
    assertThat(answers).singleElement().isInstanceOf(Answer.Tentative.class);
    assertThat(stage.caller.tentative()).isZero();
  }

  @Test
  void aLostUpdateIsResubmittedUnderANewIdIfAsked() {
    stage = new Stage(CallerSettings.defaults().withResubmitsLost(true));
    stage.first.alwaysAnswer(TENTATIVE);
    List<Answer> answers = stage.call(MULTI_UPDATE);
    stage.first.verdict(stage.first.calls().get(0), LOST);
    stage.world.runForMs(2);
    stage.first.verdict(stage.first.calls().get(1), CONFIRMED);

    assertThat(stage.first.calls()).extracting(Call::id).doesNotHaveDuplicates();
    assertThat(answers).hasSize(3).doesNotContain(LOST).endsWith(CONFIRMED);
  }

  @Test
  void manyOpenUpdatesEachGetTheirOwnVerdict() {
    stage.first.alwaysAnswer(TENTATIVE);
    long[] versions = new long[20_000];
    for (int i = 0; i < versions.length; i++) {
      int index = i;
      stage.caller.call(
          MULTI_UPDATE,
          answer -> versions[index] = answer instanceof Answer.Confirmed it ? it.version() : -1);
    }
    stage.world.runForMs(5);
    for (Call call : stage.first.calls()) {
      stage.first.verdict(call, new Answer.Confirmed(call.id().sequence(), null));
    }

    assertThat(versions).isSorted().doesNotHaveDuplicates().startsWith(1);
    assertThat(stage.first.received(Track.class)).isEmpty();
  }

  @Test
  void callsBeyondTheBoundsAreNeverSent() {
    stage = new Stage(CallerSettings.defaults().withBounds(1, 1));
    List<Answer> tooLarge =
        stage.call(SingleProbeRef.Requests.look("k".repeat(Limits.KEY_BYTES + 1)));
    stage.call(READ);
    List<Answer> tooMany = stage.call(READ);

    assertThat(tooLarge).singleElement().isInstanceOf(Answer.Invalid.class);
    assertThat(tooMany).singleElement().isInstanceOf(Answer.Refused.class);
    assertThat(stage.first.calls()).hasSize(1);
  }

  @Test
  void aCallWithNoKeyFailsOnTheThreadThatMakesIt() {
    assertThatThrownBy(() -> SingleProbeRef.Requests.look(null)).hasMessageContaining("key");
  }

  @Test
  void deadlinesOutliveAnObserverThatThrows() {
    AttemptObserver careless =
        (_, _, _, _) -> {
          throw new IllegalStateException("a bug in the observer");
        };
    stage = new Stage(CallerSettings.defaults().withObserver(careless));
    for (int call = 0; call < 2; call++) {
      List<Answer> answers = stage.call(UPDATE);
      stage.world.runForMs(2000);
      assertThat(answers).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    }
  }

  @Test
  void deadlinesOutliveAListenerThatThrowsAnError() {
    stage.caller.call(
        UPDATE,
        _ -> {
          throw new AssertionError("a bug in the listener");
        });
    List<Answer> answers = stage.call(UPDATE);
    stage.world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.InDoubt.class);
  }

  @Test
  void closingAnswersEveryOpenCall() {
    List<Answer> tentative = stage.call(MULTI_UPDATE);
    stage.first.reply(0, TENTATIVE);
    List<Answer> unanswered = stage.call(UPDATE);
    stage.caller.close();

    assertThat(tentative).hasSize(2).last().isInstanceOf(Answer.InDoubt.class);
    assertThat(unanswered).singleElement().isInstanceOf(Answer.InDoubt.class);
  }
}
