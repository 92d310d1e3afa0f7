package dev.tern.bench.report;

import dev.tern.bench.explain.Explanation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A report as one HTML page that needs no script and no other file. */
public final class HtmlReport {
  private final BenchReport report;
  private final StringBuilder html = new StringBuilder();

  private HtmlReport(BenchReport report) {
    this.report = report;
  }

  public static String of(BenchReport report) {
    HtmlReport page = new HtmlReport(report);
    page.head();
    page.rules();
    page.explanation();
    page.charts();
    page.details();
    return page.html.append("</main></html>\n").toString();
  }

  static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  private void head() {
    String title = escape(report.workload()) + " at scale " + report.scale();
    html.append(
            "<!doctype html><html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'>")
        .append("<title>Tern: ")
        .append(title)
        .append("</title><style>")
        .append(style())
        .append("</style><main><h1>")
        .append(title)
        .append(badge(report.passed(), TextReport.headline(report)))
        .append("</h1>");
    report.voidBecause().forEach(it -> html.append("<p>Void: ").append(escape(it)).append("</p>"));
    html.append("<div class='figures'>");
    figure(whole(report.callsPerSecond()), "calls a second");
    figure(decimal(report.serverCpuCores()), "server cores");
    figure(decimal(report.jitCores()), "of them compiling");
    figure(whole(report.callsPerServerCpuSecond()), "calls a server CPU-second");
    figure(whole((double) report.safetyViolations()), "safety violations");
    html.append("</div>");
  }

  private void rules() {
    html.append("<h2>Rules</h2><table>");
    for (var rule : report.rules()) {
      html.append("<tr><td>")
          .append(rule.rule())
          .append("<td>")
          .append(badge(rule.passed(), rule.passed() ? "ok" : "fail"))
          .append("<td class='name'>")
          .append(rule.title())
          .append("<td>")
          .append(escape(rule.summary()));
      if (rule.misses().size() > 1) {
        html.append("<details><summary>more</summary>")
            .append(list(rule.misses()))
            .append("</details>");
      }
    }
    html.append("</table>");
  }

  private void explanation() {
    Explanation why = report.explanation();
    table(
        "What the late calls of all missed windows overlapped",
        List.of("cause", "share", "where"),
        why.causes().stream()
            .map(
                it -> List.of(it.cause(), decimal(it.pct()) + "%", String.join(", ", it.where()))));
    table(
        "The control: a bare replicated write on the same disks",
        List.of("region", "windows", "missed", "p50 ms", "p99 ms"),
        why.controls().stream()
            .map(
                it ->
                    List.of(
                        it.region(),
                        whole(it.windows()),
                        it.missed().isEmpty() ? "none" : String.join(", ", it.missed()),
                        decimal(it.p50Ms()),
                        decimal(it.p99Ms()))));
    if (!why.windows().isEmpty()) {
      html.append("<details><summary>each missed window</summary>")
          .append(list(why.windows().stream().map(Explanation.Window::toString).toList()))
          .append("</details>");
    }
  }

  private void charts() {
    List<BenchReport.FaultCost> faults = report.faults();
    table(
        "Faults, shaded in the plots with their recovery",
        List.of("fault", "until", "lost seconds"),
        IntStream.range(0, faults.size())
            .mapToObj(
                i ->
                    List.of(
                        (i + 1) + ". " + faults.get(i).fault(),
                        whole(faults.get(i).endS()) + " s",
                        decimal(faults.get(i).lostSeconds()))));
    byRegion("Successful calls a second", BenchReport.Series::succeeded, false);
    byRegion(
        "Calls a second that were late or failed, excused ones included",
        BenchReport.Series::missed,
        false);
    byRegion("99th percentile of latency, in ms", BenchReport.Series::p99Ms, true);
    byRegion("Median latency, in ms", BenchReport.Series::p50Ms, true);
    html.append("<h2>Server cores in use</h2>")
        .append(SvgChart.of(List.of(report.serverCoresBySecond()), false, faults));
  }

  private void byRegion(
      String title, Function<BenchReport.Series, List<Double>> line, boolean logarithmic) {
    html.append("<h2>").append(title).append("</h2><p class='legend'>");
    for (int i = 0; i < report.regions().size(); i++) {
      html.append("<span><i style='background:")
          .append(SvgChart.colour(i))
          .append("'></i>")
          .append(escape(report.regions().get(i).region()))
          .append("</span>");
    }
    html.append("</p>")
        .append(
            SvgChart.of(
                report.regions().stream().map(line).toList(), logarithmic, report.faults()));
  }

  private void details() {
    table(
        "Ops in steady phases",
        List.of("op", "offered", "succeeded", "on time"),
        report.ops().stream()
            .map(
                it ->
                    List.of(
                        it.op(),
                        whole((double) it.offered()),
                        decimal(it.succeededPct()) + "%",
                        decimal(it.onTimePct()) + "%")));
    table(
        "Latency, in ms",
        List.of("of", "p50", "p99", "p99.9", "max"),
        report.latencyMs().entrySet().stream()
            .map(
                it ->
                    List.of(
                        it.getKey(),
                        decimal(it.getValue().p50()),
                        decimal(it.getValue().p99()),
                        decimal(it.getValue().p999()),
                        whole(it.getValue().max()))));
    table(
        "Resources",
        List.of("measure", "value"),
        Stream.of(
            List.of("peak resident bytes, all servers", whole((double) report.peakResidentBytes())),
            List.of(
                "resident bytes for each live actor",
                whole((double) report.residentBytesPerLiveActor())),
            List.of("worst backlog of a hot actor", whole((double) report.worstHotBacklog())),
            List.of(
                "tentative updates rejected",
                decimal(100 * report.tentativeRejectedShare()) + "%")));
    counts("Bytes between regions", "link", report.wanBytes());
    counts("Why calls failed", "answer", report.failures());
    counts("What the checker saw", "what", report.checked());
    html.append("<h2>Notes</h2>").append(list(report.notes()));
  }

  private void counts(String title, String of, Map<String, Long> counts) {
    table(
        title,
        List.of(of, "count"),
        counts.entrySet().stream()
            .map(it -> List.of(it.getKey(), whole(it.getValue().doubleValue()))));
  }

  private void table(String title, List<String> heads, Stream<List<String>> rows) {
    String body =
        rows.map(
                row ->
                    "<tr>"
                        + row.stream().map(it -> "<td>" + escape(it)).collect(Collectors.joining()))
            .collect(Collectors.joining());
    if (!body.isEmpty()) {
      html.append("<h2>")
          .append(title)
          .append("</h2><table class='numbers'><tr><th>")
          .append(String.join("<th>", heads))
          .append(body)
          .append("</table>");
    }
  }

  private void figure(String value, String name) {
    html.append("<div><b>").append(value).append("</b>").append(name).append("</div>");
  }

  private static String badge(boolean good, String word) {
    return "<span class='badge " + (good ? "good" : "bad") + "'>" + word + "</span>";
  }

  private static String list(List<String> items) {
    return items.stream()
        .map(it -> "<li>" + escape(it))
        .collect(Collectors.joining("", "<ul>", "</ul>"));
  }

  private static String whole(double value) {
    return String.format(Locale.ROOT, "%,.0f", value);
  }

  private static String decimal(double value) {
    return String.format(Locale.ROOT, "%,.2f", value);
  }

  private static String style() {
    try (InputStream in =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("page.css"))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
