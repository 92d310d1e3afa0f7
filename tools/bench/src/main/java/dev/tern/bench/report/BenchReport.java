package dev.tern.bench.report;

import dev.tern.bench.explain.Explanation;
import dev.tern.bench.score.RuleResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as it is written in JSON. Rates, cores and latencies are over steady phases.
 *
 * @param voidBecause empty unless the run proves nothing about service
 * @param callsPerSecond successful actor calls: nested calls and logins included, retries not
 * @param serverCpuCores used by every server process, storage included; 0 if nobody measured them
 * @param jitCores the part of those that JIT compilers used
 * @param cost the rest, as a fixed part and a part for each call; null if the load hardly varied
 * @param residentBytesPerLiveActor all servers' memory at the start, with state, caches and slack
 * @param checked how many answers the checker saw, and how many it could verify only in part
 * @param failures how often each reason was given for a failed call
 */
public record BenchReport(
    String workload,
    double scale,
    long seed,
    boolean passed,
    List<String> voidBecause,
    long safetyViolations,
    double callsPerSecond,
    double serverCpuCores,
    double callsPerServerCpuSecond,
    double jitCores,
    @Nullable CostFit cost,
    List<RuleResult> rules,
    Explanation explanation,
    List<FaultCost> faults,
    List<OpResult> ops,
    Map<String, Percentiles> latencyMs,
    double tentativeRejectedShare,
    long worstHotBacklog,
    long peakResidentBytes,
    long residentBytesPerLiveActor,
    Map<String, Long> wanBytes,
    Map<String, Long> checked,
    Map<String, Long> failures,
    List<String> notes,
    List<Series> regions,
    List<Double> serverCoresBySecond,
    List<Double> jitCoresBySecond) {

  /**
   * What a fault and its recovery cost the calls scheduled meanwhile, excused ones included.
   *
   * @param lostSeconds the calls that were not on time, over the offered rate
   * @param failedCalls those that did not succeed even with their retries
   * @param longestWaitMs of those that did
   * @param longestWaitMsByOp the same for each op, slowest first
   */
  public record FaultCost(
      String fault,
      double startS,
      double endS,
      double recoveredS,
      double lostSeconds,
      long failedCalls,
      double longestWaitMs,
      Map<String, Long> longestWaitMsByOp) {}

  /** One op over all regions. */
  public record OpResult(String op, long offered, double succeededPct, double onTimePct) {}

  /** Of one distribution. */
  public record Percentiles(double p50, double p99, double p999, double max) {}

  /** One region's calls, second by second. */
  public record Series(
      String region,
      List<Double> succeeded,
      List<Double> missed,
      List<Double> p50Ms,
      List<Double> p99Ms) {}
}
