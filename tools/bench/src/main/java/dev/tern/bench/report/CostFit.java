package dev.tern.bench.report;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The straight line through the servers' CPU, less their compilers', against the rate of calls.
 *
 * @param fixedCoresPerRegion where the line meets a rate of nothing; an idle region takes less
 * @param microsPerFurtherCall its slope
 * @param includesWarmUp the steady load hardly varied, so the line rests on seconds in which some
 *     code was not yet compiled. That makes the fixed cores too many, and a further call too cheap.
 */
public record CostFit(
    double fixedCoresPerRegion, double microsPerFurtherCall, boolean includesWarmUp) {
  /** Rates that differ by less say more about noise than about calls. */
  private static final double LEAST_RANGE = 1.5;

  private static final int LEAST_SECONDS = 10;

  /** One second without a fault, averaged over the regions. */
  record Second(double calls, double cores, boolean steady) {}

  /** Fits by least squares. Returns null if the load did not vary enough. */
  static @Nullable CostFit of(List<Second> seconds) {
    List<Second> steady = seconds.stream().filter(Second::steady).toList();
    return varies(steady) ? fit(steady, false) : varies(seconds) ? fit(seconds, true) : null;
  }

  private static boolean varies(List<Second> seconds) {
    DoubleSummaryStatistics calls = seconds.stream().mapToDouble(Second::calls).summaryStatistics();
    return calls.getCount() >= LEAST_SECONDS && calls.getMax() > LEAST_RANGE * calls.getMin();
  }

  private static CostFit fit(List<Second> seconds, boolean includesWarmUp) {
    double calls = seconds.stream().mapToDouble(Second::calls).average().orElseThrow();
    double cores = seconds.stream().mapToDouble(Second::cores).average().orElseThrow();
    double slope =
        seconds.stream().mapToDouble(it -> (it.calls() - calls) * (it.cores() - cores)).sum()
            / seconds.stream().mapToDouble(it -> Math.pow(it.calls() - calls, 2)).sum();
    return new CostFit(cores - slope * calls, slope * 1e6, includesWarmUp);
  }
}
