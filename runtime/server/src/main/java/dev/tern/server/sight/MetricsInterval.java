package dev.tern.server.sight;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What some loops did in two seconds.
 *
 * @param number counts periods of the wall clock, so that nodes agree on it
 * @param failures attempts that were refused or left in doubt
 * @param gatewayFailures calls over HTTP and WebSockets that ended so
 * @param backlog tentative updates with no verdict, at its end
 */
record MetricsInterval(
    long number,
    long calls,
    long failures,
    long gatewayFailures,
    long backlog,
    HistogramCounts latency,
    HistogramCounts commit,
    HistogramCounts confirmation) {
  static final int MS = 2000;

  /** Five minutes' worth. */
  static final int KEPT = 150;

  /** Adds up those that have the same number. The oldest comes first. */
  static List<MetricsInterval> merge(Stream<MetricsInterval> periods) {
    return List.copyOf(
        periods
            .collect(
                Collectors.toMap(
                    MetricsInterval::number, it -> it, MetricsInterval::plus, TreeMap::new))
            .values());
  }

  static double perSecond(long count) {
    return count * 1000.0 / MS;
  }

  /** What was counted after an earlier reading of the same totals. */
  MetricsInterval since(MetricsInterval earlier) {
    return new MetricsInterval(
        number,
        calls - earlier.calls,
        failures - earlier.failures,
        gatewayFailures - earlier.gatewayFailures,
        backlog,
        latency.minus(earlier.latency),
        commit.minus(earlier.commit),
        confirmation.minus(earlier.confirmation));
  }

  ClusterOverview.Point toPoint() {
    // A gateway and a host may have counted the same failure. At least these reached no host.
    long unhosted = Math.max(0, gatewayFailures - failures);
    return new ClusterOverview.Point(
        (number + 1) * MS,
        perSecond(calls + unhosted),
        perSecond(failures + unhosted),
        backlog,
        latency.quantileMs(0.5),
        latency.quantileMs(0.99),
        commit.quantileMs(0.99),
        confirmation.quantileMs(0.99));
  }

  private MetricsInterval plus(MetricsInterval other) {
    return new MetricsInterval(
        number,
        calls + other.calls,
        failures + other.failures,
        gatewayFailures + other.gatewayFailures,
        backlog + other.backlog,
        latency.plus(other.latency),
        commit.plus(other.commit),
        confirmation.plus(other.confirmation));
  }
}
