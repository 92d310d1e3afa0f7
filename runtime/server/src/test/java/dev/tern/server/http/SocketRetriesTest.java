package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SocketRetriesTest {
  private final SocketRetries retries = new SocketRetries();

  @Test
  void aSecondPauseIsRiddenOutLikeTheFirst() {
    assertThat(retries.mayRetry(0)).isTrue();
    retries.answered();

    assertThat(retries.mayRetry(6000)).isTrue();
  }

  @Test
  void anOverloadLastsThoughSomeCallsAreAnswered() {
    assertThat(retries.mayRetry(0)).isTrue();
    retries.answered();
    assertThat(retries.mayRetry(1500)).isTrue();
    retries.answered();

    assertThat(retries.mayRetry(4000)).isFalse();
  }

  @Test
  void aPlayerWhoCallsSeldomAndIsNeverAnsweredStaysBound() {
    retries.answered();
    assertThat(retries.mayRetry(0)).isTrue();

    assertThat(retries.mayRetry(6000)).isFalse();
    assertThat(retries.mayRetry(16_001)).isTrue();
  }
}
