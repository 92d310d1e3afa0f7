package dev.tern.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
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
    doubts.judge(SENT, new Answer.InDoubt("no answer"));

    assertThat(doubts.judge(SENT, new Answer.Invalid(flaw, "turned away")))
        .isInstanceOfSatisfying(
            Answer.InDoubt.class, it -> assertThat(it.reason()).contains("turned away"));
  }

  @Test
  void anyOtherKeyIsInvalid() {
    Answer expired = new Answer.Invalid(Answer.Flaw.UNAUTHENTICATED, "expired");

    assertThat(doubts.judge(SENT, expired)).isEqualTo(expired);
  }
}
