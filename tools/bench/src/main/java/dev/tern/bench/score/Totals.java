package dev.tern.bench.score;

import dev.tern.bench.workload.Workload.Check;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The tallies of a whole run, one for each region, and sums over them. */
public final class Totals {
  private final RuleSchedule rulebook;
  private final List<Tally> regions;

  public Totals(RuleSchedule rulebook, List<Tally> parts) {
    this.rulebook = rulebook;
    this.regions =
        IntStream.range(0, rulebook.workload().regions().size())
            .mapToObj(it -> Tally.empty(rulebook, it))
            .toList();
    parts.forEach(part -> regions.get(part.region()).add(part));
  }

  public RuleSchedule rulebook() {
    return rulebook;
  }

  public List<Tally> regions() {
    return regions;
  }

  /** The seconds of the phases of one sort. */
  public List<Integer> seconds(Check check) {
    return allSeconds().stream()
        .filter(it -> rulebook.timeline().phaseAt(it * 1000).check() == check)
        .toList();
  }

  /** The seconds that a stretch touches. */
  public List<Integer> seconds(int fromMs, int toMs) {
    return IntStream.range(
            fromMs / 1000, Math.min(rulebook.timeline().seconds(), Math.ceilDiv(toMs, 1000)))
        .boxed()
        .toList();
  }

  public List<Integer> allSeconds() {
    return seconds(0, rulebook.timeline().endMs());
  }

  public long sum(TallyKind counter, List<Integer> seconds) {
    return regions.stream()
        .mapToLong(tally -> seconds.stream().mapToLong(it -> tally.count(counter, it)).sum())
        .sum();
  }

  public Latencies latencies(List<Integer> seconds) {
    Latencies all = new Latencies();
    regions.forEach(tally -> seconds.forEach(it -> all.add(tally.latencies().get(it))));
    return all;
  }

  public Latencies latencies(Function<Tally, Latencies> which) {
    Latencies all = new Latencies();
    regions.forEach(tally -> all.add(which.apply(tally)));
    return all;
  }

  /** The slowest success of each op that had any, in whole milliseconds, slowest first. */
  public Map<String, Long> longestWaitsMs(List<Integer> seconds) {
    List<String> names = rulebook.opNames();
    Map<String, Long> waits = new LinkedHashMap<>();
    IntStream.range(0, names.size())
        .mapToObj(op -> Map.entry(names.get(op), (long) Math.ceil(longestMs(op, seconds))))
        .filter(it -> it.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(it -> waits.put(it.getKey(), it.getValue()));
    return waits;
  }

  private double longestMs(int op, List<Integer> seconds) {
    return regions.stream()
        .flatMapToDouble(tally -> seconds.stream().mapToDouble(it -> tally.longestMs(it, op)))
        .max()
        .orElse(0);
  }

  /** Calls that were not on time, excused or not, in seconds of the offered load. */
  public double lostSeconds(List<Integer> seconds) {
    long offered = sum(TallyKind.OFFERED, seconds);
    return offered == 0
        ? 0
        : (double) (offered - sum(TallyKind.ON_TIME, seconds)) * seconds.size() / offered;
  }
}
