package dev.tern.bench.report;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tern.bench.report.CostFit.Second;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CostFitTest {
  @Test
  void findsTheFixedCoresAndTheCostOfACall() {
    CostFit fit = requireNonNull(CostFit.of(ramp(1000).toList()));

    assertThat(fit.fixedCoresPerRegion()).isCloseTo(0.8, within(1e-6));
    assertThat(fit.microsPerFurtherCall()).isCloseTo(40, within(1e-6));
  }

  @Test
  void aLevelLoadHasNoFit() {
    assertThat(CostFit.of(ramp(1).toList())).isNull();
  }

  private static Stream<Second> ramp(int step) {
    return IntStream.range(0, 20)
        .map(it -> 5000 + step * it)
        .mapToObj(calls -> new Second(calls, 0.8 + 40e-6 * calls));
  }
}
