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
 * @param backlog tentative updates with no verdict, at its end
 */
record Period(
    long number,
    long calls,
    long failures,
    long backlog,
    Buckets latency,
    Buckets commit,
    Buckets confirmation) {
  static final int MS = 2000;

  /** Five minutes' worth. */
  static final int KEPT = 150;

  /** Adds up those that have the same number. The oldest comes first. */
  static List<Period> merge(Stream<Period> periods) {
    return List.copyOf(
        periods
            .collect(Collectors.toMap(Period::number, it -> it, Period::plus, TreeMap::new))
            .values());
  }

  static double perSecond(long count) {
    return count * 1000.0 / MS;
  }

  /** What was counted after an earlier reading of the same totals. */
  Period since(Period earlier) {
    return new Period(
        number,
        calls - earlier.calls,
        failures - earlier.failures,
        backlog,
        latency.minus(earlier.latency),
        commit.minus(earlier.commit),
        confirmation.minus(earlier.confirmation));
  }

  Overview.Point toPoint() {
    return new Overview.Point(
        (number + 1) * MS,
        perSecond(calls),
        perSecond(failures),
        backlog,
        latency.quantileMs(0.5),
        latency.quantileMs(0.99),
        commit.quantileMs(0.99),
        confirmation.quantileMs(0.99));
  }

  private Period plus(Period other) {
    return new Period(
        number,
        calls + other.calls,
        failures + other.failures,
        backlog + other.backlog,
        latency.plus(other.latency),
        commit.plus(other.commit),
        confirmation.plus(other.confirmation));
  }
}
