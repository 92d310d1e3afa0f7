package dev.tern.bench.report;

import dev.tern.bench.explain.LatencyCause;
import java.util.List;

/**
 * What one node used, over all of its processes.
 *
 * @param cpuSeconds by each whole second of the run, from 0
 * @param jitSeconds the part of those that its JIT compilers took
 * @param residentBytes at those moments
 * @param stalls what it logged, in a run across machines
 */
public record Usage(
    String node,
    List<Double> cpuSeconds,
    List<Double> jitSeconds,
    List<Long> residentBytes,
    List<LatencyCause> stalls) {
  public Usage(
      String node, List<Double> cpuSeconds, List<Double> jitSeconds, List<Long> residentBytes) {
    this(node, cpuSeconds, jitSeconds, residentBytes, List.of());
  }

  /** The cores that it kept busy during one second. */
  public double cores(int second) {
    return growth(cpuSeconds, second);
  }

  double jitCores(int second) {
    return growth(jitSeconds, second);
  }

  private static double growth(List<Double> sums, int second) {
    return second + 1 < sums.size() ? sums.get(second + 1) - sums.get(second) : 0;
  }

  long resident(int second) {
    return second < residentBytes.size() ? residentBytes.get(second) : 0;
  }
}
