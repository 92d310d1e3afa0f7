package dev.tern.bench.actors;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BenchMultiTest {
  /** Otherwise each read of the hot lobby saves and loads a megabyte, on its busiest loop. */
  @Test
  void aReadIsProvedToChangeNothing() {
    assertThat(BenchMultiType.INSTANCE.onlyReads(BenchMultiType.READ.id())).isTrue();
  }
}
