package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final SlowLoop loop = new SlowLoop();
  private final List<Response> responses = new ArrayList<>();
  private LongConsumer caller = _ -> {};
  private final LoadShedder punctuality =
      new LoadShedder(loop, () -> true, it -> caller.accept(it));

  @Test
  void aCallThatIsGivenUpGetsTheTentativeAnswerThatWasHeldBack() {
    Response tentative = Response.failure(202, "tentative", "");
    Consumer<Response> respond = Objects.requireNonNull(punctuality.admit(0, responses::add));
    loop.nowMs = 30;
    caller =
        madeByMs -> {
          if (madeByMs >= 30) {
            respond.accept(tentative);
          }
        };
    keepUpUntil(400);
    loop.turnAt(800);
    loop.turnAt(1200);

    assertThat(responses).containsExactly(tentative);
  }

  @Test
  void theWaitOfAConnectionToBeAdoptedIsTakenOffItsFirstCall() {
    loop.turnAt(500);
    punctuality.expect();
    loop.nowMs = 600;

    assertThat(punctuality.admit(punctuality.firstWaitMs(0, 500), responses::add)).isNotNull();
    keepUpUntil(1550);
    assertThat(responses).isEmpty();
    loop.turnAt(1600);
    assertThat(responses).extracting(Response::code).containsExactly(504);
  }

  @Test
  void aCallWhoseConnectionWaitedTooLongIsRefused() {
    loop.turnAt(500);
    punctuality.expect();
    loop.nowMs = 800;

    assertThat(punctuality.admit(punctuality.firstWaitMs(0, 500), responses::add)).isNull();
  }

  @Test
  void aConnectionThatWasOpenedInAdvanceIsNotChargedForItsSilence() {
    punctuality.expect();
    keepUpUntil(3000);

    assertThat(punctuality.firstWaitMs(0, 0)).isZero();
  }

  @Test
  void aCallIsGivenUpEarlyOnceItsLoopHasFallenBehind() {
    assertThat(punctuality.admit(0, responses::add)).isNotNull();
    keepUpUntil(400);
    loop.turnAt(800);
    assertThat(responses).isEmpty();

    loop.turnAt(1200);

    assertThat(responses).extracting(Response::code).containsExactly(504);
  }

  @Test
  void aLoopThatHasCaughtUpGivesACallItsWholeTimeAgain() {
    punctuality.expect();
    loop.turnAt(700);
    keepUpUntil(3000);

    assertThat(punctuality.admit(0, responses::add)).isNotNull();
    keepUpUntil(4500);

    assertThat(responses).isEmpty();
  }

  @Test
  void oldCallsAreGivenUpEvenWhileTheTimersAreHeldUp() {
    assertThat(punctuality.admit(0, responses::add)).isNotNull();
    keepUpUntil(600);
    loop.nowMs = 1100;

    assertThat(punctuality.admit(0, _ -> {})).isNotNull();

    assertThat(responses).extracting(Response::code).containsExactly(504);
  }

  @Test
  void aLoopThatHasToGiveManyCallsUpLetsInOnlyThoseThatItCanFinish() {
    for (int i = 0; i < 100; i++) {
      assertThat(punctuality.admit(0, responses::add)).isNotNull();
    }
    keepUpUntil(600);
    loop.nowMs = 1100;

    assertThat(punctuality.admit(0, _ -> {})).isNull();
    keepUpUntil(1300);
    assertThat(punctuality.admit(0, _ -> {})).isNotNull();
  }

  private void keepUpUntil(long endMs) {
    while (loop.nowMs < endMs) {
      loop.turnAt(loop.nowMs + 50);
    }
  }
}
