package dev.tern.bench.report;

import dev.tern.bench.explain.Explanation;
import dev.tern.bench.score.RuleResult;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A report as text for a terminal: details first, so that the verdict is what stays on the screen.
 */
public final class TextReport {
  private static final int MISSES_SHOWN = 6;
  private static final int FAILURES_SHOWN = 5;
  private static final int WINDOWS_SHOWN = 4;
  private static final int OPS_SHOWN = 3;
  private static final double MIB = 1 << 20;

  private final StringBuilder text = new StringBuilder();

  private TextReport() {}

  public static String of(BenchReport report) {
    TextReport table = new TextReport();
    table.details(report);
    table.verdict(report);
    return table.text.toString();
  }

  static String headline(BenchReport report) {
    return report.passed()
        ? "PASSED"
        : report.safetyViolations() > 0
            ? "UNSAFE"
            : report.voidBecause().isEmpty() ? "MISSED" : "VOID";
  }

  private void details(BenchReport report) {
    report.notes().forEach(it -> line("note: %s", it));
    line(
        "checked: %s",
        report.checked().entrySet().stream()
            .filter(it -> it.getValue() > 0)
            .map(it -> String.format(Locale.ROOT, "%,d %s", it.getValue(), it.getKey()))
            .collect(Collectors.joining(", ")));
    report.failures().entrySet().stream()
        .limit(FAILURES_SHOWN)
        .forEach(it -> line("failed: %,d x %s", it.getValue(), it.getKey()));
    for (RuleResult rule : report.rules()) {
      rule.misses().stream()
          .skip(1)
          .limit(MISSES_SHOWN)
          .forEach(it -> line("rule %d also: %s", rule.rule(), it));
    }
    line("%n%-16s %14s %10s %10s", "steady phases", "offered", "succeeded", "on time");
    report
        .ops()
        .forEach(
            it ->
                line(
                    "%-16s %,14d %9.3f%% %9.3f%%",
                    it.op(), it.offered(), it.succeededPct(), it.onTimePct()));
    report
        .latencyMs()
        .forEach(
            (what, it) ->
                line(
                    "%-16s ms: p50 %.1f, p99 %.1f, p99.9 %.1f, max %.0f",
                    what, it.p50(), it.p99(), it.p999(), it.max()));
    line(
        "memory peak %,.0f MiB, %,d bytes a live actor; between regions %,.0f MiB; rejected %.4f%%; hot backlog %,d",
        report.peakResidentBytes() / MIB,
        report.residentBytesPerLiveActor(),
        report.wanBytes().values().stream().mapToLong(it -> it).sum() / MIB,
        100 * report.tentativeRejectedShare(),
        report.worstHotBacklog());
  }

  private void verdict(BenchReport report) {
    text.append('\n');
    report
        .rules()
        .forEach(
            it ->
                line(
                    "%2d %-4s %-22s %s",
                    it.rule(), it.passed() ? "ok" : "FAIL", it.title(), it.summary()));
    report
        .faults()
        .forEach(
            it ->
                line(
                    "lost %6.2f s to %s; %,d calls failed, and the longest wait was %.0f ms (%s)",
                    it.lostSeconds(),
                    it.fault(),
                    it.failedCalls(),
                    it.longestWaitMs(),
                    slowestOps(it)));
    cpu(report);
    explanation(report.explanation());
    report.voidBecause().forEach(it -> line("void: %s", it));
    line(
        "%s %s at scale %s: safetyViolations %d, callsPerSecond %.0f, serverCpuCores %.2f, callsPerServerCpuSecond %.0f",
        headline(report),
        report.workload(),
        report.scale(),
        report.safetyViolations(),
        report.callsPerSecond(),
        report.serverCpuCores(),
        report.callsPerServerCpuSecond());
  }

  private static String slowestOps(BenchReport.FaultCost fault) {
    return fault.longestWaitMsByOp().entrySet().stream()
        .limit(OPS_SHOWN)
        .map(it -> it.getKey() + " " + it.getValue())
        .collect(Collectors.joining(", "));
  }

  private void cpu(BenchReport report) {
    if (report.callsPerServerCpuSecond() > 0) {
      line(
          "cpu: %.1f us a call, of which the JIT %.1f (%.2f cores)",
          1e6 / report.callsPerServerCpuSecond(),
          1e6 * report.jitCores() / report.callsPerSecond(),
          report.jitCores());
    }
    if (report.cost() instanceof CostFit fit) {
      line(
          "cpu without the JIT: %.2f cores a region, and %.1f us for each further call",
          fit.fixedCoresPerRegion(), fit.microsPerFurtherCall());
    }
  }

  private void explanation(Explanation why) {
    why.windows().stream().limit(WINDOWS_SHOWN).forEach(it -> line("why: %s", it));
    if (why.windows().size() > 1) {
      line(
          "why, all %d missed windows: %s; the control missed in %d of them",
          why.windows().size(),
          Explanation.describe(why.causes()),
          why.windows().stream().filter(Explanation.Window::controlMissed).count());
    }
    if (!why.controls().isEmpty()) {
      line(
          "control: %s",
          why.controls().stream()
              .map(
                  it ->
                      String.format(
                          Locale.ROOT,
                          "%s missed %d of %d windows, p50 %.1f, p99 %.1f ms",
                          it.region(),
                          it.missed().size(),
                          it.windows(),
                          it.p50Ms(),
                          it.p99Ms()))
              .collect(Collectors.joining("; ")));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // Not worth a dependency on the annotation.
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
