package dev.tern.bench.explain;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the suspects for a call that was late. */
final class LatencyCauseIndex {
  /** A stall must cover this much of a call's limit to be taken for its cause. */
  private static final double LEAST_COVER = 0.2;

  /** Stalls that cover this much of what the longest does are told apart by their rank. */
  private static final double ALIKE = 0.7;

  private static final int BUCKET_MS = 100;

  private final Map<Integer, List<LatencyCause>> byBucket = new HashMap<>();

  /** One cause in one place. */
  record Lead(String cause, int rank, boolean timed, String where) {}

  LatencyCauseIndex(List<LatencyCause> suspects, int endMs) {
    for (LatencyCause suspect : suspects) {
      int last = Math.min(suspect.endMs(), endMs) / BUCKET_MS;
      for (int bucket = Math.max(0, suspect.startMs()) / BUCKET_MS; bucket <= last; bucket++) {
        byBucket.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(suspect);
      }
    }
  }

  /**
   * For how many milliseconds of a stretch each lead was in force.
   *
   * @param far whether other regions count too
   */
  Map<Lead, Integer> cover(int region, boolean far, int fromMs, int toMs) {
    Map<Lead, Integer> cover = new LinkedHashMap<>();
    for (int bucket = fromMs / BUCKET_MS; bucket <= toMs / BUCKET_MS; bucket++) {
      int from = Math.max(fromMs, bucket * BUCKET_MS);
      int to = Math.min(toMs, (bucket + 1) * BUCKET_MS);
      // One place's stalls may overlap, as the lags of successive calls do.
      Map<Lead, BitSet> covered = new LinkedHashMap<>();
      for (LatencyCause it : byBucket.getOrDefault(bucket, List.of())) {
        int start = Math.max(from, it.startMs());
        int end = Math.min(to, it.endMs());
        if (start < end
            && (far || it.region() == region || it.region() == LatencyCause.EVERYWHERE)) {
          covered
              .computeIfAbsent(
                  new Lead(it.cause(), it.rank(), it.timed(), it.where()), _ -> new BitSet())
              .set(start - from, end - from);
        }
      }
      covered.forEach((lead, ms) -> cover.merge(lead, ms.cardinality(), Integer::sum));
    }
    return cover;
  }

  /** The stall that took most of a call's limit, or failing that the first of the conditions. */
  static Optional<Lead> likeliest(Map<Lead, Integer> cover, int limitMs) {
    int longestMs =
        cover.entrySet().stream()
            .filter(it -> it.getKey().timed())
            .mapToInt(Map.Entry::getValue)
            .max()
            .orElse(0);
    double leastMs = Math.max(LEAST_COVER * limitMs, ALIKE * longestMs);
    return cover.entrySet().stream()
        .filter(it -> !it.getKey().timed() || it.getValue() >= leastMs)
        .min(
            Comparator.<Map.Entry<Lead, Integer>, Boolean>comparing(it -> !it.getKey().timed())
                .thenComparingInt(it -> it.getKey().rank())
                .thenComparingInt(it -> -it.getValue()))
        .map(Map.Entry::getKey);
  }
}
