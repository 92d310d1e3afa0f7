package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionRehearsalTest {
  @Test
  void itGetsToTheEnd() {
    assertThat(ElectionRehearsal.run()).isTrue();
  }
}
