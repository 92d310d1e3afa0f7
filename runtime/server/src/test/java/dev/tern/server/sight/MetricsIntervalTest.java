package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MetricsIntervalTest {
  @ParameterizedTest
  @CsvSource({"0, 40", "40, 40", "40, 10"})
  void aFailureCountsOnceWhetherAHostOrAGatewaySawIt(long atHosts, long atGateways) {
    HistogramCounts none = HistogramCounts.of(List.of());

    ClusterOverview.Point point =
        new MetricsInterval(1, atHosts, atHosts, atGateways, 0, none, none, none).toPoint();

    assertThat(point.failuresPerSecond()).isEqualTo(20);
    assertThat(point.callsPerSecond()).isEqualTo(20);
  }
}
