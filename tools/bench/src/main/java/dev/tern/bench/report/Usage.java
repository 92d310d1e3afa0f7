package dev.tern.bench.report;

import dev.tern.bench.explain.LatencyCause;
import java.util.List;

/**
 * What one node used, over all of its processes.
 *
 * @param cpuSeconds by each whole second of the run, from 0
 * @param residentBytes at those moments
 * @param stalls what it logged, in a run across machines
 */
public record Usage(
    String node, List<Double> cpuSeconds, List<Long> residentBytes, List<LatencyCause> stalls) {
  public Usage(String node, List<Double> cpuSeconds, List<Long> residentBytes) {
    this(node, cpuSeconds, residentBytes, List.of());
  }

  /** The cores that it kept busy during one second. */
  public double cores(int second) {
    return second + 1 < cpuSeconds.size() ? cpuSeconds.get(second + 1) - cpuSeconds.get(second) : 0;
  }

  long resident(int second) {
    return second < residentBytes.size() ? residentBytes.get(second) : 0;
  }
}
