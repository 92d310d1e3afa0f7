package dev.tern.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CallersTest {
  @Test
  void aWatchCannotTakeTheNameOfAnotherByMatchingItsHashCode() {
    assertThat(Callers.ofWatch(new byte[] {0, 31}))
        .isNotEqualTo(Callers.ofWatch(new byte[] {1, 0}));
  }
}
