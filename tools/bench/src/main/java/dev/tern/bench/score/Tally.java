package dev.tern.bench.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How the calls from one region went. Tallies add up, over lanes and over generators.
 *
 * @param counts by second, then op, then {@link TallyKind}
 * @param latencies of the calls that succeeded, by second
 * @param longestMs the slowest of those, by second and then op
 * @param lag how long after their time calls were sent
 * @param backlogs tentative updates without a verdict, by hot actor and second
 * @param unresolved by fault: updates accepted during it that outlasted its recovery
 * @param silences attempts that were neither answered nor refused in time, by node and tenth of a
 *     second
 * @param failures how often each reason was given for a failure
 */
@SuppressWarnings("ArrayRecordComponent") // Counters on the hot path, never compared.
public record Tally(
    int region,
    int ops,
    long[] counts,
    List<Latencies> latencies,
    double[] longestMs,
    Latencies lag,
    Latencies confirmation,
    Latencies visibility,
    long[][] backlogs,
    long[] unresolved,
    Map<String, Map<Integer, Long>> silences,
    Map<String, Long> failures,
    LateCalls late) {
  static final int SILENCE_SLOT_MS = 100;
  private static final int COUNTERS = TallyKind.values().length;

  public static Tally empty(RuleSchedule rulebook, int region) {
    int seconds = rulebook.timeline().seconds();
    int ops = rulebook.opNames().size();
    return new Tally(
        region,
        ops,
        new long[seconds * ops * COUNTERS],
        new ArrayList<>(Stream.generate(Latencies::new).limit(seconds).toList()),
        new double[seconds * ops],
        new Latencies(),
        new Latencies(),
        new Latencies(),
        new long[rulebook.workload().hot().size()][seconds],
        new long[rulebook.workload().faults().size()],
        new TreeMap<>(),
        new TreeMap<>(),
        LateCalls.none());
  }

  public void add(Tally other) {
    add(counts, other.counts);
    add(unresolved, other.unresolved);
    Arrays.setAll(longestMs, i -> Math.max(longestMs[i], other.longestMs[i]));
    for (int second = 0; second < latencies.size(); second++) {
      latencies.get(second).add(other.latencies.get(second));
    }
    for (int hot = 0; hot < backlogs.length; hot++) {
      add(backlogs[hot], other.backlogs[hot]);
    }
    lag.add(other.lag);
    late.add(other.late);
    confirmation.add(other.confirmation);
    visibility.add(other.visibility);
    other.silences.forEach(
        (node, slots) -> slots.forEach((slot, count) -> addSilence(node, slot, count)));
    other.failures.forEach((reason, count) -> failures.merge(reason, count, Long::sum));
  }

  public long count(TallyKind counter, int second, int op) {
    return counts[index(counter, second, op)];
  }

  /** Over all ops. */
  public long count(TallyKind counter, int second) {
    long sum = 0;
    for (int op = 0; op < ops; op++) {
      sum += count(counter, second, op);
    }
    return sum;
  }

  void add(TallyKind counter, int timeMs, int op, long more) {
    counts[index(counter, Math.clamp(timeMs / 1000, 0, latencies.size() - 1), op)] += more;
  }

  public double longestMs(int second, int op) {
    return longestMs[second * ops + op];
  }

  void addLatency(int second, int op, double tookMs) {
    latencies.get(second).record(tookMs);
    longestMs[second * ops + op] = Math.max(longestMs(second, op), tookMs);
  }

  void addSilence(String node, int slot, long count) {
    silences.computeIfAbsent(node, _ -> new TreeMap<>()).merge(slot, count, Long::sum);
  }

  private int index(TallyKind counter, int second, int op) {
    return (second * ops + op) * COUNTERS + counter.ordinal();
  }

  private static void add(long[] sums, long[] more) {
    Arrays.setAll(sums, i -> sums[i] + more[i]);
  }
}
