package dev.tern.cli;

import dev.tern.server.sight.ClusterOverview;
import dev.tern.server.sight.StandbySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's health for a terminal: a row for each region, and then what is wrong. */
final class StatusText {
  private static final List<String> HEADINGS =
      List.of("region", "ready", "calls/s", "refused/s", "p99 ms", "commit ms", "backlog", "links");

  private StatusText() {}

  static List<String> of(ClusterOverview overview) {
    List<List<String>> rows =
        Stream.concat(Stream.of(HEADINGS), overview.regions().stream().map(StatusText::row))
            .toList();
    List<String> lines = new ArrayList<>(align(rows));
    lines.add("");
    List<String> standbys = StandbySummary.describe(overview.regions());
    if (!standbys.isEmpty()) {
      lines.addAll(standbys);
      lines.add("");
    }
    overview
        .problems()
        .forEach(
            it ->
                lines.add(
                    "%s  %s  [runbook: %s]".formatted(it.severity(), it.text(), it.runbook())));
    overview.regions().stream()
        .map(ClusterOverview.Region::report)
        .filter(Objects::nonNull)
        .flatMap(it -> it.nodes().stream())
        .forEach(
            node ->
                node.waitingFor().forEach(reason -> lines.add("  " + node.name() + ": " + reason)));
    lines.add(
        (overview.problems().isEmpty() ? "All is well, as" : "As")
            + " seen from "
            + overview.node()
            + ".");
    return lines;
  }

  private static List<String> row(ClusterOverview.Region region) {
    if (!(region.report() instanceof ClusterOverview.Report report)) {
      return List.of(region.name(), "?", "-", "-", "-", "-", "-", "out of sight");
    }
    long ready =
        report.nodes().stream()
            .filter(it -> it.state() == ClusterOverview.Node.State.READY)
            .count();
    ClusterOverview.Point now =
        report.history().isEmpty()
            ? new ClusterOverview.Point(0, 0, 0, 0, null, null, null, null)
            : report.history().getLast();
    return List.of(
        region.name(),
        ready + "/" + report.nodes().size(),
        number(now.callsPerSecond()),
        number(now.failuresPerSecond()),
        number(now.p99Ms()),
        number(now.commitP99Ms()),
        Long.toString(now.backlog()),
        report.links().stream().map(StatusText::link).collect(Collectors.joining(", ")));
  }

  private static String link(ClusterOverview.Link link) {
    return link.to()
        + (link.cut() ? " CUT" : link.roundTripMs() < 0 ? " ?" : " " + link.roundTripMs() + " ms");
  }

  private static String number(@Nullable Double value) {
    return value == null ? "-" : Long.toString(Math.round(value));
  }

  private static List<String> align(List<List<String>> rows) {
    String format =
        IntStream.range(0, HEADINGS.size())
            .mapToObj(
                column ->
                    "%-"
                        + rows.stream().mapToInt(it -> it.get(column).length()).max().orElseThrow()
                        + "s")
            .collect(Collectors.joining("  "));
    return rows.stream().map(it -> format.formatted(it.toArray()).stripTrailing()).toList();
  }
}
