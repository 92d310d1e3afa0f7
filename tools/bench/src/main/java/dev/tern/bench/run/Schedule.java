package dev.tern.bench.run;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.LogNormal;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** What something outside must do to the machines of a run, in words, one step a line. */
public final class Schedule {
  private record Step(int atMs, String what) {}

  private Schedule() {}

  /** Each line begins with its time in seconds from the start. */
  public static List<String> of(Workload workload, Scale scale) {
    Workload.Topology links = workload.topology();
    List<String> lines = new ArrayList<>();
    for (int a = 0; a < links.regions().size(); a++) {
      for (int b = a + 1; b < links.regions().size(); b++) {
        lines.add(
            "  before  link "
                + links.regions().get(a)
                + " "
                + links.regions().get(b)
                + " rtt_ms="
                + links.rttMs().get(a).get(b)
                + " jitter_ms="
                + links.jitterMs()
                + " loss_pct="
                + links.lossPct()
                + " mbit_s="
                + scale.rate(links.wanMbitS()));
      }
    }
    lines.add("  before  storage " + sync(workload.storage().syncMs()));
    List<Step> steps = new ArrayList<>();
    for (Fault fault : workload.faults()) {
      String what =
          fault.type() + " regions=" + String.join(",", fault.regions()) + details(fault, scale);
      steps.add(new Step(fault.startMs(), "begin " + what));
      steps.add(new Step(fault.endMs(), "end " + what));
    }
    int drainedMs = workload.durationMs() + (int) (workload.pass().drainS() * 1000);
    steps.add(
        new Step(
            drainedMs,
            "cut the power of every server, start them again, and run read-back beside each generator"));
    steps.stream()
        .sorted(Comparator.comparingInt(Step::atMs))
        .forEach(
            it ->
                lines.add(String.format(Locale.ROOT, "%8.1f  %s", it.atMs() / 1000.0, it.what())));
    return lines;
  }

  private static String details(Fault fault, Scale scale) {
    String where =
        fault instanceof Fault.OnNodes it
            ? (" nodes=" + it.nodes() + " pick=" + it.pick()).toLowerCase(Locale.ROOT)
            : "";
    String to = fault.to().isEmpty() ? "" : " to=" + String.join(",", fault.to());
    return where
        + to
        + switch (fault) {
          case Fault.ClockSkew it -> " offset_ms=" + it.offsetMs();
          case Fault.SlowStorage it -> " " + sync(it.syncMs());
          case Fault.Partition it -> " one_way=" + it.oneWay() + " flap_s=" + it.flapS();
          case Fault.DegradeLink it ->
              " extra_rtt_ms="
                  + it.extraRttMs()
                  + " loss_pct="
                  + it.lossPct()
                  + " mbit_s="
                  + scale.rate(it.mbitS());
          case Fault.Reconnect _ -> " (the generators do this)";
          case Fault.Outage _, Fault.RegionChange _ -> "";
        };
  }

  private static String sync(LogNormal it) {
    return "sync_ms=" + it.p50() + "/" + it.p99() + "/" + it.max();
  }
}
