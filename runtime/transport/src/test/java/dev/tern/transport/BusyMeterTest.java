package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyMeterTest {
  private final BusyMeter meter = new BusyMeter();

  @Test
  void aStarvedThreadIsFullyBusyOnLittleCpu() {
    meter.takeShare(0, 0, 0);

    assertThat(meter.takeShare(1000, 250, 0)).isEqualTo(0.25);
    assertThat(meter.takeShare(2000, 500, 750)).isOne();
  }

  @Test
  void aThreadThatCannotBeMeasuredCountsAsBusy() {
    assertThat(meter.takeShare(1000, -1, 0)).isOne();
  }
}
