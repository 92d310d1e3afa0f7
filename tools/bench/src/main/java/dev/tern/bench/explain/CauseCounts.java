package dev.tern.bench.explain;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Late calls, by cause and by place. */
final class CauseCounts {
  private static final int PLACES_SHOWN = 3;

  /** A place with less than this part of a cause's calls is not named. */
  private static final double LEAST_PLACE_SHARE = 0.1;

  private final Map<String, Map<String, Long>> calls = new TreeMap<>();

  void add(String cause, String where, long more) {
    calls.computeIfAbsent(cause, _ -> new TreeMap<>()).merge(where, more, Long::sum);
  }

  void add(CauseCounts other) {
    other.calls.forEach((cause, places) -> places.forEach((at, more) -> add(cause, at, more)));
  }

  long total() {
    return calls.values().stream().mapToLong(CauseCounts::sum).sum();
  }

  /** The largest first. */
  List<Explanation.Share> sharesOf(long whole) {
    return calls.entrySet().stream()
        .map(
            it ->
                new Explanation.Share(
                    it.getKey(), 100.0 * sum(it.getValue()) / whole, busiest(it.getValue())))
        .sorted(Comparator.comparingDouble(Explanation.Share::pct).reversed())
        .toList();
  }

  private static List<String> busiest(Map<String, Long> places) {
    double least = LEAST_PLACE_SHARE * (double) sum(places);
    return places.entrySet().stream()
        .filter(it -> !it.getKey().isEmpty() && it.getValue().doubleValue() >= least)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(PLACES_SHOWN)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long sum(Map<String, Long> places) {
    return places.values().stream().mapToLong(it -> it).sum();
  }
}
