package dev.tern.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallRehearsalTest {
  @Test
  void everyKindOfCallGoesAllTheWayToItsConfirmation() {
    assertThat(CallRehearsal.run()).isTrue();
  }
}
