package dev.tern.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TradePart;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repeat that is turned away at the door says nothing of the call that was left in doubt. */
final class InDoubtKeysTest {
  private static final InDoubtKeys.Name SENT = new InDoubtKeys.Name(1, "ana", "sent");

  private final InDoubtKeys doubts = new InDoubtKeys();

  @ParameterizedTest
  @EnumSource(names = {"UNAUTHENTICATED", "FORBIDDEN", "NOT_FOUND"})
  void aKeyThatIsInDoubtStaysSo(Answer.Flaw flaw) {
    doubts.judge(SENT, 1, new Answer.InDoubt("no answer"));

    assertThat(doubts.judge(SENT, 1, new Answer.Invalid(flaw, "turned away")))
        .isInstanceOfSatisfying(
            Answer.InDoubt.class, it -> assertThat(it.reason()).contains("turned away"));
  }

  @Test
  void aLateRepeatIsNoNewCallUntilItsKeyIsSettled() {
    long minuteMs = 60_000;
    doubts.judge(SENT, minuteMs, new Answer.InDoubt("no answer"));
    assertThat(doubts.dateOf(SENT, 10 * minuteMs)).isEqualTo(10 * minuteMs);
    doubts.judge(SENT, 10 * minuteMs, new Answer.InDoubt("no answer"));

    assertThat(doubts.dateOf(SENT, 60 * minuteMs)).isEqualTo(16 * minuteMs);

    doubts.judge(SENT, 60 * minuteMs, new Answer.Confirmed(1, null));
    assertThat(doubts.dateOf(SENT, 90 * minuteMs)).isEqualTo(90 * minuteMs);
  }

  @Test
  void aKeyIsInDoubtIfItsFutureWasFailedForADeadlockThoughAnAnswerCame() {
    ActorType<?> type =
        (ActorType<?>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ActorType.class},
                (_, _, _) -> SENT.type());
    Request sent =
        Request.of(TradePart.methodOf(type), SENT.key(), new byte[0])
            .withIdempotencyKey(SENT.idempotencyKey());

    doubts.observing(sent, 60_000, () -> true, _ -> {}).accept(new Answer.Confirmed(1, null));

    assertThat(doubts.dateOf(SENT, 60 * 60_000)).isEqualTo(16 * 60_000);
    assertThat(doubts.judge(SENT, 1, new Answer.Invalid(Answer.Flaw.UNAUTHENTICATED, "expired")))
        .isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void anyOtherKeyIsInvalid() {
    Answer expired = new Answer.Invalid(Answer.Flaw.UNAUTHENTICATED, "expired");

    assertThat(doubts.judge(SENT, 1, expired)).isEqualTo(expired);
  }
}
