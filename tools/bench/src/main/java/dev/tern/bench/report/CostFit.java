package dev.tern.bench.report;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The straight line through the servers' CPU, less their compilers', against the rate of calls.
 *
 * @param fixedCoresPerRegion where the line meets a rate of nothing; an idle region takes less
 * @param microsPerFurtherCall its slope
 */
public record CostFit(double fixedCoresPerRegion, double microsPerFurtherCall) {
  /** Rates that differ by less say more about noise than about calls. */
  private static final double LEAST_RANGE = 1.5;

  private static final int LEAST_SECONDS = 10;

  /** One steady second without a fault, averaged over the regions. */
  record Second(double calls, double cores) {}

  /** Fits by least squares. Returns null if the load did not vary enough. */
  static @Nullable CostFit of(List<Second> seconds) {
    DoubleSummaryStatistics rates = seconds.stream().mapToDouble(Second::calls).summaryStatistics();
    if (rates.getCount() < LEAST_SECONDS || rates.getMax() <= LEAST_RANGE * rates.getMin()) {
      return null;
    }
    double calls = rates.getAverage();
    double cores = seconds.stream().mapToDouble(Second::cores).average().orElseThrow();
    double slope =
        seconds.stream().mapToDouble(it -> (it.calls() - calls) * (it.cores() - cores)).sum()
            / seconds.stream().mapToDouble(it -> Math.pow(it.calls() - calls, 2)).sum();
    return new CostFit(cores - slope * calls, slope * 1e6);
  }
}
