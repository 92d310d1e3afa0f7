package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionWarmupTest {
  @Test
  void itGetsToTheEnd() {
    assertThat(ElectionWarmup.run()).isTrue();
  }
}
