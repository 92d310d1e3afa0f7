package dev.tern.bench.score;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.Workload.Check;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Passes judgement on rules 6 to 10. */
public final class ServiceRules {
  private static final int WINDOW_S = 10;
  private static final int LEAST_WINDOW_CALLS = 1000;
  private static final double PROMPT_PCT = 99.99;
  private static final double P99 = 99;
  private static final double KEPT_PCT = 99.9;
  private static final double SENT_IN_TIME_PCT = 99;

  private final Totals totals;
  private final Workload workload;
  private final Workload.Pass pass;
  private final List<MissedWindow> missed = new ArrayList<>();

  public ServiceRules(Totals totals) {
    this.totals = totals;
    this.workload = totals.rulebook().workload();
    this.pass = workload.pass();
  }

  /** The verdicts, in order. */
  public List<RuleResult> judge(Incidents incidents) {
    return List.of(
        promptness(incidents.downtimes(), incidents.mishaps()),
        steadyService(),
        serviceInFaults(incidents.lateJoins()),
        resolution(),
        overload());
  }

  /** The calls behind each miss of rules 7, 8 and 10 that has a time and a place. */
  public List<MissedWindow> missedWindows() {
    ServiceRules fresh = new ServiceRules(totals);
    var _ = fresh.judge(Incidents.none());
    return List.copyOf(fresh.missed);
  }

  /** Why the run is void, if the generator fell behind while a service rule was counting. */
  public Optional<String> voidBecause() {
    return Stream.concat(
            windows(totals.seconds(Check.STEADY)).stream(),
            windows(totals.seconds(Check.OVERLOAD)).stream())
        .map(
            window -> {
              long offered = totals.sum(TallyKind.OFFERED, window);
              return new Ratio(
                  "the generator fell behind; sent within "
                      + TallyRecorder.TOLERATED_LAG_MS
                      + " ms in "
                      + span(window),
                  offered - totals.sum(TallyKind.SENT_LATE, window),
                  offered,
                  SENT_IN_TIME_PCT);
            })
        .filter(Ratio::missed)
        .max(Comparator.comparingDouble(Ratio::strain))
        .map(Ratio::toString);
  }

  private RuleResult promptness(List<Downtime> downtimes, List<String> mishaps) {
    Map<String, Long> silent = new TreeMap<>();
    for (Tally tally : totals.regions()) {
      tally
          .silences()
          .forEach(
              (node, slots) ->
                  slots.forEach(
                      (slot, count) -> {
                        int sentMs = slot * Tally.SILENCE_SLOT_MS;
                        if (downtimes.stream()
                            .noneMatch(
                                it ->
                                    it.covers(
                                        tally.region(),
                                        node,
                                        sentMs,
                                        sentMs + Tally.SILENCE_SLOT_MS + pass.refuseMs()))) {
                          silent.merge(
                              regionName(tally) + " " + node + " at " + sentMs / 1000 + " s",
                              count,
                              Long::sum);
                        }
                      }));
    }
    long prompt = totals.sum(TallyKind.PROMPT_ATTEMPTS, totals.allSeconds());
    String worst =
        silent.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(it -> ", worst " + it.getKey())
            .orElse("");
    Ratio ratio =
        new Ratio(
            "attempts answered" + worst,
            prompt,
            prompt + silent.values().stream().mapToLong(it -> it).sum(),
            PROMPT_PCT);
    List<String> misses = new ArrayList<>(mishaps);
    if (ratio.missed()) {
      misses.add(ratio.toString());
    }
    return RuleResult.of(
        6, "answered or refused", misses.isEmpty() ? ratio.toString() : misses.getFirst(), misses);
  }

  private RuleResult steadyService() {
    List<Ratio> ratios = new ArrayList<>();
    for (Tally tally : totals.regions()) {
      for (int op = 0; op < tally.ops(); op++) {
        ratios.addAll(
            byWindow(
                "on time", tally, op, TallyKind.STEADY_MET, TallyKind.STEADY, pass.onTimePct()));
        ratios.addAll(
            byWindow(
                "confirmed in time", tally, op, TallyKind.CONFIRMS_MET, TallyKind.CONFIRMS, P99));
      }
    }
    List<Integer> all = totals.allSeconds();
    ratios.add(
        new Ratio(
            "visible everywhere in time",
            totals.sum(TallyKind.PROBES_MET, all),
            totals.sum(TallyKind.PROBES, all),
            P99));
    long tentative = totals.sum(TallyKind.STEADY_TENTATIVE, all);
    ratios.add(
        new Ratio(
            "tentative updates not rejected",
            tentative - totals.sum(TallyKind.STEADY_REJECTED, all),
            tentative,
            KEPT_PCT));
    return verdict(7, "steady service", ratios);
  }

  /** Windows are merged until they hold enough calls, and what is left over joins the last. */
  private List<Ratio> byWindow(
      String what, Tally tally, int op, TallyKind met, TallyKind of, double neededPct) {
    List<List<Integer>> merged = new ArrayList<>();
    List<Integer> open = new ArrayList<>();
    for (List<Integer> window : windows(totals.seconds(Check.STEADY))) {
      if (sum(tally, op, of, window) > 0) {
        open.addAll(window);
      }
      if (sum(tally, op, of, open) >= LEAST_WINDOW_CALLS) {
        merged.add(open);
        open = new ArrayList<>();
      }
    }
    if (!merged.isEmpty()) {
      merged.getLast().addAll(open);
    } else if (!open.isEmpty()) {
      merged.add(open);
    }
    List<Ratio> ratios = new ArrayList<>();
    for (List<Integer> seconds : merged) {
      String label = what + ", " + name(tally, op) + " " + span(seconds);
      long done = sum(tally, op, met, seconds);
      long asked = sum(tally, op, of, seconds);
      ratios.add(new Ratio(label, done, asked, neededPct));
      if (ratios.getLast().missed()) {
        missed.add(
            new MissedWindow(7, label, tally.region(), List.of(op), seconds, of, done, asked));
      }
    }
    return ratios;
  }

  /** If a ratio over all regions is missed, notes the regions that fall short by themselves. */
  private Ratio byRegion(
      Ratio ratio,
      int rule,
      String what,
      CallRequirement duty,
      List<Integer> seconds,
      double neededPct) {
    for (Tally tally : totals.regions()) {
      long done = seconds.stream().mapToLong(it -> tally.count(duty.met, it)).sum();
      long asked = seconds.stream().mapToLong(it -> tally.count(duty.held, it)).sum();
      if (ratio.missed() && 100.0 * done < neededPct * (double) asked) {
        List<Integer> ops = IntStream.range(0, tally.ops()).boxed().toList();
        String label = what + " from " + regionName(tally);
        missed.add(
            new MissedWindow(rule, label, tally.region(), ops, seconds, duty.held, done, asked));
      }
    }
    return ratio;
  }

  private RuleResult serviceInFaults(List<String> lateJoins) {
    List<Ratio> ratios = new ArrayList<>();
    for (Fault fault : workload.faults()) {
      ratios.add(
          duringFault(
              fault, "bystanders on time", CallRequirement.BYSTANDER, pass.bystanderOnTimePct()));
      ratios.add(
          duringFault(fault, "others succeed", CallRequirement.AFFECTED, pass.faultSuccessPct()));
    }
    lateJoins.forEach(join -> ratios.add(new Ratio(join + ", serving by the end", 0, 1, 100)));
    return verdict(8, "service in faults", ratios);
  }

  private Ratio duringFault(Fault fault, String what, CallRequirement duty, double neededPct) {
    List<Integer> seconds = totals.seconds(fault.startMs(), fault.recoveredMs());
    String worst = "";
    long most = 0;
    for (Tally tally : totals.regions()) {
      for (int op = 0; op < tally.ops(); op++) {
        long misses = sum(tally, op, duty.held, seconds) - sum(tally, op, duty.met, seconds);
        if (misses > most) {
          most = misses;
          worst = String.format(Locale.ROOT, " (%,d misses are %s)", misses, name(tally, op));
        }
      }
    }
    String label = fault.label() + ", " + what;
    Ratio ratio =
        new Ratio(
            label + worst,
            totals.sum(duty.met, seconds),
            totals.sum(duty.held, seconds),
            neededPct);
    return byRegion(ratio, 8, label, duty, seconds, neededPct);
  }

  private RuleResult resolution() {
    List<Ratio> ratios = new ArrayList<>();
    for (int i = 0; i < workload.faults().size(); i++) {
      int index = i;
      Fault fault = workload.faults().get(i);
      long late = totals.regions().stream().mapToLong(it -> it.unresolved()[index]).sum();
      long accepted =
          Math.max(
              late,
              totals.sum(TallyKind.TENTATIVE, totals.seconds(fault.startMs(), fault.endMs())));
      if (totals.rulebook().mustResolve(i)) {
        ratios.add(
            new Ratio(
                fault.label() + ", " + late + " late, resolved", accepted - late, accepted, 100));
      }
    }
    return verdict(9, "resolved after faults", ratios);
  }

  private RuleResult overload() {
    double steadyPerS =
        windows(totals.seconds(Check.STEADY)).stream()
            .mapToDouble(it -> (double) totals.sum(TallyKind.OFFERED, it) / it.size())
            .max()
            .orElse(Double.POSITIVE_INFINITY);
    List<Ratio> ratios = new ArrayList<>();
    for (List<Integer> window : windows(totals.seconds(Check.OVERLOAD))) {
      double base =
          Math.min((double) totals.sum(TallyKind.OVERLOAD, window), steadyPerS * window.size());
      String label = "goodput in " + span(window);
      Ratio ratio =
          new Ratio(
              label, totals.sum(TallyKind.OVERLOAD_MET, window), base, pass.overloadGoodputPct());
      ratios.add(
          byRegion(ratio, 10, label, CallRequirement.OVERLOAD, window, pass.overloadGoodputPct()));
    }
    return verdict(10, "overload", ratios);
  }

  private static RuleResult verdict(int rule, String title, List<Ratio> ratios) {
    List<Ratio> worstFirst =
        ratios.stream()
            .filter(it -> it.of() > 0)
            .sorted(Comparator.comparingDouble(Ratio::strain).reversed())
            .toList();
    List<String> misses = worstFirst.stream().filter(Ratio::missed).map(Ratio::toString).toList();
    String count =
        misses.isEmpty()
            ? "worst "
            : misses.size() + " of " + worstFirst.size() + " missed; worst ";
    return RuleResult.of(
        rule,
        title,
        worstFirst.isEmpty() ? "nothing to judge" : count + worstFirst.getFirst(),
        misses);
  }

  /** Cuts seconds into windows, starting afresh after each gap. */
  public static List<List<Integer>> windows(List<Integer> seconds) {
    List<List<Integer>> windows = new ArrayList<>();
    for (int second : seconds) {
      if (windows.isEmpty()
          || windows.getLast().size() == WINDOW_S
          || windows.getLast().getLast() != second - 1) {
        windows.add(new ArrayList<>());
      }
      windows.getLast().add(second);
    }
    return windows;
  }

  private static long sum(Tally tally, int op, TallyKind counter, List<Integer> seconds) {
    return seconds.stream().mapToLong(it -> tally.count(counter, it, op)).sum();
  }

  public static String span(List<Integer> seconds) {
    return seconds.getFirst() + "-" + (seconds.getLast() + 1) + " s";
  }

  private String name(Tally tally, int op) {
    return totals.rulebook().opNames().get(op) + " from " + regionName(tally);
  }

  private String regionName(Tally tally) {
    return workload.regions().get(tally.region());
  }
}
