package dev.tern.bench.explain;

import dev.tern.bench.control.ControlWrites;
import dev.tern.bench.explain.LatencyCauseIndex.Lead;
import dev.tern.bench.score.LateCalls;
import dev.tern.bench.score.MissedWindow;
import dev.tern.bench.score.ServiceRules;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds the late calls of each missed window against the stalls, and against the control. */
public final class Explainer {
  private static final String NOTHING_KNOWN = "nothing known";
  private static final String FAILED = "failed outright";

  private final Totals totals;
  private final Workload workload;
  private final StallEvidence clues;
  private final LatencyCauseIndex index;
  private final double controlLimitMs;
  private final CauseCounts allCauses = new CauseCounts();

  private Explainer(Totals totals, StallEvidence clues) {
    this.totals = totals;
    this.workload = totals.rulebook().workload();
    this.clues = clues;
    this.index = new LatencyCauseIndex(suspects(), workload.durationMs() + 60_000);
    this.controlLimitMs =
        workload.ops().stream()
            .min(
                Comparator.<Op, Boolean>comparing(it -> it.kind().multiInstance())
                    .thenComparingDouble(Op::deadlineMs))
            .map(it -> (double) it.deadlineMs())
            .orElse((double) workload.pass().coldDeadlineMs());
  }

  public static Explanation explain(Totals totals, StallEvidence clues) {
    Explainer explainer = new Explainer(totals, clues);
    List<Explanation.Window> windows =
        new ServiceRules(totals)
            .missedWindows().stream()
                .map(explainer::explain)
                .sorted(Comparator.comparingLong(Explanation.Window::lateCalls).reversed())
                .toList();
    return new Explanation(
        clues.controls().stream()
            .sorted(Comparator.comparingInt(ControlWrites::region))
            .map(explainer::judge)
            .toList(),
        explainer.allCauses.sharesOf(explainer.allCauses.total()),
        windows);
  }

  private List<LatencyCause> suspects() {
    List<LatencyCause> all = new ArrayList<>(clues.suspects());
    for (Fault it : workload.faults()) {
      for (String region : it.regions()) {
        all.add(
            new LatencyCause(
                "a fault",
                -1,
                false,
                it.label(),
                workload.region(region),
                it.startMs(),
                it.recoveredMs()));
      }
    }
    for (Tally tally : totals.regions()) {
      tally
          .late()
          .lagsMs()
          .forEach(
              (slot, lagMs) -> {
                int startMs = slot * LateCalls.SLOT_MS + LateCalls.SLOT_MS / 2;
                all.add(LatencyCause.generatorLag(tally.region(), startMs, startMs + lagMs));
              });
    }
    return all;
  }

  private Explanation.Window explain(MissedWindow window) {
    CauseCounts causes = new CauseCounts();
    CauseCounts meanwhile = new CauseCounts();
    LateCalls late = totals.regions().get(window.region()).late();
    for (int second : window.seconds()) {
      // A slot's calls of different ops mostly have one limit, so their cover is worked out once.
      Map<List<Object>, Map<Lead, Integer>> covers = new HashMap<>();
      for (int op : window.ops()) {
        late.forEach(
            window.held(),
            op,
            second,
            (slotMs, calls, limitMs, far) -> {
              // What happens once a call's limit has passed did not make it late.
              int fromMs = slotMs + LateCalls.SLOT_MS / 2;
              Map<Lead, Integer> cover =
                  covers.computeIfAbsent(
                      List.of(slotMs, limitMs, far),
                      _ -> index.cover(window.region(), far, fromMs, fromMs + limitMs));
              LatencyCauseIndex.likeliest(cover, limitMs)
                  .ifPresentOrElse(
                      it -> causes.add(it.cause(), it.where(), calls),
                      () -> causes.add(NOTHING_KNOWN, "", calls));
              Set<String> seen = new HashSet<>();
              for (Lead lead : cover.keySet()) {
                if (!lead.timed() && seen.add(lead.cause())) {
                  meanwhile.add(lead.cause(), "", calls);
                }
              }
            });
      }
    }
    long answered = causes.total();
    long missed = Math.max(answered, window.of() - window.met());
    if (missed > answered) {
      causes.add(FAILED, "", missed - answered);
    }
    allCauses.add(causes);
    Double controlPct =
        clues.controls().stream()
            .filter(it -> it.region() == window.region())
            .flatMap(it -> ServiceRules.windows(window.seconds()).stream().map(s -> pct(it, s)))
            .min(Comparator.naturalOrder())
            .orElse(null);
    return new Explanation.Window(
        window.rule(),
        window.what(),
        100.0 * window.met() / window.of(),
        missed,
        causes.sharesOf(missed),
        meanwhile.sharesOf(missed),
        controlPct,
        controlPct != null && controlPct < workload.pass().onTimePct());
  }

  private Explanation.Control judge(ControlWrites writes) {
    List<Integer> steady = totals.seconds(Workload.Check.STEADY);
    List<List<Integer>> windows = ServiceRules.windows(steady);
    int[] micros = writes.microsIn(steady).sorted().toArray();
    return new Explanation.Control(
        workload.regions().get(writes.region()),
        windows.size(),
        windows.stream()
            .filter(it -> pct(writes, it) < workload.pass().onTimePct())
            .map(ServiceRules::span)
            .toList(),
        micros.length == 0 ? 0 : micros[micros.length / 2] / 1000.0,
        micros.length == 0 ? 0 : micros[(int) (micros.length * 0.99)] / 1000.0);
  }

  private double pct(ControlWrites writes, List<Integer> seconds) {
    return 100.0
        * writes.microsIn(seconds).filter(it -> it <= controlLimitMs * 1000).count()
        / (seconds.size() * ControlWrites.PER_SECOND);
  }
}
