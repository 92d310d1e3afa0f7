package dev.tern.bench.run;

import dev.tern.bench.check.Digest;
import dev.tern.bench.check.Findings;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.PlayerCounts;
import dev.tern.bench.report.BenchReport;
import dev.tern.bench.report.ReportBuilder;
import dev.tern.bench.report.RunData;
import dev.tern.bench.report.Usage;
import dev.tern.bench.score.Downtime;
import dev.tern.bench.score.Incidents;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Makes one verdict of the results of several generators. */
public final class ResultMerger {
  private ResultMerger() {}

  /** Throws unless the results are of one run, and make up all of it. */
  public static BenchReport of(
      Workload workload, Scale scale, List<PartResult> results, List<Usage> usages) {
    requireWhole(workload, scale, results);
    Findings findings = new Findings();
    StallEvidence clues = StallEvidence.none();
    usages.forEach(it -> clues.suspects().addAll(it.stalls()));
    results.forEach(it -> clues.add(it.clues()));
    results.forEach(it -> findings.add(it.findings()));
    List<String> notes = new ArrayList<>();
    notes.addAll(
        results.stream()
            .map(PartResult::players)
            .reduce(PlayerCounts.none(workload), PlayerCounts::plus)
            .notes(workload));
    boolean readBack = results.stream().allMatch(PartResult::readBack);
    if (readBack) {
      Digest.Judgement order =
          Digest.sumOf(results.stream().map(PartResult::digest).toList()).judge();
      findings.add(order.findings());
      notes.add(
          String.format(
              Locale.ROOT,
              "across generators, the order of writes was verified for %.2f%% of actors, and their number for the rest",
              100 * order.exactShare()));
    }
    notes.add(
        "not seen: a read that is stale only by what another generator knew; whether the faults and the power cut took place; servers' exits; bytes between regions");
    Optional<String> unmetered = unmetered(workload, usages);
    notes.add(
        unmetered
            .map(it -> "no CPU or memory is reported, since it would be too low: " + it)
            .orElse("CPU and memory were measured on " + usages.size() + " nodes"));
    Totals totals =
        new Totals(
            new RuleSchedule(workload),
            results.stream().flatMap(it -> it.tallies().stream()).toList());
    Optional<String> notReadBack =
        readBack
            ? Optional.empty()
            : Optional.of("not every part was read back; run read-back on each result");
    return ReportBuilder.report(
        new RunData(
            scale,
            totals,
            findings,
            notReadBack,
            presumedIncidents(workload),
            unmetered.isEmpty() ? usages : List.of(),
            Map.of(),
            notes,
            clues));
  }

  /** Names servers whose meters are missing, or stopped before their region or the run ended. */
  static Optional<String> unmetered(Workload workload, List<Usage> usages) {
    Timeline timeline = new Timeline(workload);
    for (String region : workload.regions()) {
      List<Usage> own = usages.stream().filter(it -> it.node().startsWith(region + "-")).toList();
      if (own.size() < workload.topology().zones()) {
        return Optional.of(region + " has fewer usage files than zones");
      }
      boolean stays = (timeline.membersAt(timeline.endMs()) >> workload.region(region) & 1) != 0;
      for (Usage usage : own) {
        if (stays && usage.cpuSeconds().size() <= timeline.seconds()) {
          return Optional.of("the meter of " + usage.node() + " stopped early");
        }
      }
    }
    return Optional.empty();
  }

  private static void requireWhole(Workload workload, Scale scale, List<PartResult> results) {
    PartResult first = results.getFirst();
    for (PartResult result : results) {
      if (!result.run().equals(RemoteRun.fingerprint(workload, scale))
          || result.startEpochMs() != first.startEpochMs()
          || result.lanes() != first.lanes()) {
        throw new BadWorkload(
            "a result of "
                + result.run()
                + " does not belong: give every command the same file, scale, seed, lanes and start");
      }
    }
    for (int region = 0; region < workload.regions().size(); region++) {
      int here = region;
      List<GeneratorShare> parts =
          results.stream().map(PartResult::part).filter(it -> it.regions().contains(here)).toList();
      boolean whole =
          !parts.isEmpty()
              && parts.stream().allMatch(it -> it.of() == parts.size())
              && parts.stream().map(GeneratorShare::index).distinct().count() == parts.size();
      if (!whole) {
        throw new BadWorkload(
            "give each part of "
                + workload.regions().get(region)
                + " exactly once; these results hold "
                + parts);
      }
    }
  }

  /**
   * Nobody says which node an outage hit or when it was back, so rule 6 lets off its whole region.
   */
  private static Incidents presumedIncidents(Workload workload) {
    Incidents incidents = Incidents.none();
    for (Fault fault : workload.faults()) {
      if ((fault instanceof Fault.Outage && fault.type() != Fault.Type.ISOLATE)
          || fault.type() == Fault.Type.REGION_LEAVE) {
        fault
            .regions()
            .forEach(
                it ->
                    incidents
                        .downtimes()
                        .add(
                            new Downtime(
                                workload.region(it), "", fault.startMs(), fault.recoveredMs())));
      }
    }
    return incidents;
  }
}
