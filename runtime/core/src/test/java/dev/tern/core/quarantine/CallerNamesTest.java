package dev.tern.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.call.CallerNames;
import org.junit.jupiter.api.Test;

final class CallerNamesTest {
  @Test
  void aWatchCannotTakeTheNameOfAnotherByMatchingItsHashCode() {
    assertThat(CallerNames.ofWatch(new byte[] {0, 31}))
        .isNotEqualTo(CallerNames.ofWatch(new byte[] {1, 0}));
  }
}
