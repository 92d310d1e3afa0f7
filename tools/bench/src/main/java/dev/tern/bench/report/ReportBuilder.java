package dev.tern.bench.report;

import dev.tern.bench.check.Findings;
import dev.tern.bench.explain.Explainer;
import dev.tern.bench.score.Latencies;
import dev.tern.bench.score.RuleResult;
import dev.tern.bench.score.ServiceRules;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.TallyKind;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Turns the evidence of a run into its report. */
public final class ReportBuilder {
  private static final List<String> SAFETY_TITLES =
      List.of(
          "linearizable",
          "one confirmed order",
          "applied once",
          "every receipt resolved",
          "survives power loss");

  private final RunData evidence;
  private final Totals totals;
  private final Workload workload;
  private final List<Integer> steady;

  private ReportBuilder(RunData evidence) {
    this.evidence = evidence;
    this.totals = evidence.totals();
    this.workload = totals.rulebook().workload();
    this.steady = totals.seconds(Workload.Check.STEADY);
  }

  public static BenchReport report(RunData evidence) {
    return new ReportBuilder(evidence).report();
  }

  private BenchReport report() {
    ServiceRules service = new ServiceRules(totals);
    List<RuleResult> rules =
        new ArrayList<>(IntStream.rangeClosed(1, Findings.RULES).mapToObj(this::safety).toList());
    rules.addAll(service.judge(evidence.incidents()));
    List<String> voidBecause = new ArrayList<>(evidence.incidents().botched());
    service.voidBecause().ifPresent(voidBecause::add);

    List<Integer> all = totals.allSeconds();
    double callsPerSecond =
        ratio(
            totals.sum(TallyKind.SUCCEEDED, steady) + totals.sum(TallyKind.NESTED, steady),
            steady.size());
    double cores = steady.stream().mapToDouble(this::cores).average().orElse(0);
    long live =
        Arrays.stream(Kind.values())
            .mapToLong(it -> evidence.scale().count(workload.kinds().of(it).live()))
            .sum();
    return new BenchReport(
        workload.name(),
        evidence.scale().factor(),
        workload.seed(),
        voidBecause.isEmpty() && rules.stream().allMatch(RuleResult::passed),
        voidBecause,
        evidence.findings().violations() + evidence.notReadBack().stream().count(),
        callsPerSecond,
        cores,
        cores == 0 ? 0 : callsPerSecond / cores,
        steady.stream().mapToDouble(this::jitCores).average().orElse(0),
        cores == 0 ? null : CostFit.of(secondsWithoutFault()),
        rules,
        Explainer.explain(totals, evidence.clues()),
        faults(),
        ops(),
        latencies(),
        ratio(totals.sum(TallyKind.REJECTED, all), totals.sum(TallyKind.TENTATIVE, all)),
        worstBacklog(),
        all.stream().mapToLong(this::resident).max().orElse(0),
        (long) ratio(resident(0), live),
        new TreeMap<>(evidence.wanBytes()),
        checked(),
        failures(),
        notes(),
        totals.regions().stream().map(this::series).toList(),
        bySecond(this::cores),
        bySecond(this::jitCores));
  }

  private List<CostFit.Second> secondsWithoutFault() {
    List<Integer> seconds = new ArrayList<>(steady);
    workload
        .faults()
        .forEach(it -> seconds.removeAll(totals.seconds(it.startMs(), it.recoveredMs())));
    return seconds.stream().map(this::perRegion).toList();
  }

  private CostFit.Second perRegion(int second) {
    Timeline timeline = totals.rulebook().timeline();
    int regions = Long.bitCount(timeline.membersAt(second * 1000));
    long calls =
        totals.sum(TallyKind.SUCCEEDED, List.of(second))
            + totals.sum(TallyKind.NESTED, List.of(second));
    return new CostFit.Second(ratio(calls, regions), (cores(second) - jitCores(second)) / regions);
  }

  private List<String> notes() {
    List<String> notes = new ArrayList<>(evidence.notes());
    evidence.findings().kinds().forEach((kind, times) -> notes.add(times + " x " + kind));
    return notes;
  }

  private RuleResult safety(int rule) {
    List<String> misses = new ArrayList<>();
    evidence.findings().examples().stream()
        .filter(it -> it.rule() == rule)
        .forEach(it -> misses.add(it.actor() + ": " + it.problem()));
    if (rule == Findings.RULES) {
      evidence.notReadBack().ifPresent(misses::add);
    }
    String summary =
        misses.isEmpty()
            ? "no violation"
            : Math.max(1, evidence.findings().violations(rule))
                + " violations; "
                + misses.getFirst();
    return RuleResult.of(rule, SAFETY_TITLES.get(rule - 1), summary, misses);
  }

  private List<BenchReport.FaultCost> faults() {
    return workload.faults().stream().map(this::costOf).toList();
  }

  private BenchReport.FaultCost costOf(Fault fault) {
    List<Integer> seconds = totals.seconds(fault.startMs(), fault.recoveredMs());
    return new BenchReport.FaultCost(
        fault.label(),
        fault.atS(),
        fault.endMs() / 1000.0,
        fault.recoveredMs() / 1000.0,
        totals.lostSeconds(seconds),
        totals.sum(TallyKind.OFFERED, seconds) - totals.sum(TallyKind.SUCCEEDED, seconds),
        totals.latencies(seconds).percentileMs(100),
        totals.longestWaitsMs(seconds));
  }

  private List<BenchReport.OpResult> ops() {
    List<String> names = totals.rulebook().opNames();
    return IntStream.range(0, names.size())
        .filter(op -> steadySum(TallyKind.OFFERED, op) > 0)
        .mapToObj(
            op -> {
              long offered = steadySum(TallyKind.OFFERED, op);
              return new BenchReport.OpResult(
                  names.get(op),
                  offered,
                  100 * ratio(steadySum(TallyKind.SUCCEEDED, op), offered),
                  100 * ratio(steadySum(TallyKind.ON_TIME, op), offered));
            })
        .toList();
  }

  private long steadySum(TallyKind counter, int op) {
    return totals.regions().stream()
        .mapToLong(
            tally -> steady.stream().mapToLong(second -> tally.count(counter, second, op)).sum())
        .sum();
  }

  private Map<String, BenchReport.Percentiles> latencies() {
    Map<String, BenchReport.Percentiles> all = new LinkedHashMap<>();
    all.put("calls", percentiles(totals.latencies(steady)));
    all.put("confirmation", percentiles(totals.latencies(Tally::confirmation)));
    all.put("visibility", percentiles(totals.latencies(Tally::visibility)));
    all.put("generator lag", percentiles(totals.latencies(Tally::lag)));
    all.values().removeIf(it -> it.max() == 0);
    return all;
  }

  private static BenchReport.Percentiles percentiles(Latencies it) {
    return new BenchReport.Percentiles(
        it.percentileMs(50), it.percentileMs(99), it.percentileMs(99.9), it.percentileMs(100));
  }

  private long worstBacklog() {
    long worst = 0;
    for (int hot = 0; hot < workload.hot().size(); hot++) {
      for (int second : totals.allSeconds()) {
        long backlog = 0;
        for (Tally tally : totals.regions()) {
          backlog += tally.backlogs()[hot][second];
        }
        worst = Math.max(worst, backlog);
      }
    }
    return worst;
  }

  private Map<String, Long> checked() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (Findings.Count count : Findings.Count.values()) {
      counts.put(
          count.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          evidence.findings().count(count));
    }
    return counts;
  }

  private Map<String, Long> failures() {
    Map<String, Long> summed = new TreeMap<>();
    totals
        .regions()
        .forEach(
            tally ->
                tally
                    .failures()
                    .forEach((reason, count) -> summed.merge(reason, count, Long::sum)));
    Map<String, Long> commonestFirst = new LinkedHashMap<>();
    summed.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(it -> commonestFirst.put(it.getKey(), it.getValue()));
    return commonestFirst;
  }

  private BenchReport.Series series(Tally tally) {
    return new BenchReport.Series(
        workload.regions().get(tally.region()),
        bySecond(
            it ->
                (double)
                    (tally.count(TallyKind.SUCCEEDED, it) + tally.count(TallyKind.NESTED, it))),
        bySecond(
            it ->
                (double) (tally.count(TallyKind.OFFERED, it) - tally.count(TallyKind.ON_TIME, it))),
        bySecond(it -> tally.latencies().get(it).percentileMs(50)),
        bySecond(it -> tally.latencies().get(it).percentileMs(99)));
  }

  private List<Double> bySecond(IntToDoubleFunction value) {
    return totals.allSeconds().stream()
        .map(it -> Math.round(value.applyAsDouble(it) * 100) / 100.0)
        .toList();
  }

  private double cores(int second) {
    return evidence.usages().stream().mapToDouble(it -> it.cores(second)).sum();
  }

  private double jitCores(int second) {
    return evidence.usages().stream().mapToDouble(it -> it.jitCores(second)).sum();
  }

  private long resident(int second) {
    return evidence.usages().stream().mapToLong(it -> it.resident(second)).sum();
  }

  private static double ratio(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }
}
