package dev.tern.cli;

import dev.tern.server.sight.ClusterOverview;
import dev.tern.server.sight.StandbySummary;
import dev.tern.store.raft.wire.GroupView;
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

  private static final String DIRECTORY = GroupView.nameOf(GroupView.DIRECTORY);
  private static final int MOST_NAMES = 8;

  private StatusText() {}

  static List<String> of(ClusterOverview overview) {
    List<List<String>> rows =
        Stream.concat(Stream.of(HEADINGS), overview.regions().stream().map(StatusText::row))
            .toList();
    List<String> lines = new ArrayList<>(align(rows));
    lines.add("");
    List<String> notes = new ArrayList<>(StandbySummary.describe(overview.regions()));
    overview.regions().forEach(it -> notes.addAll(storesNothing(it)));
    if (!notes.isEmpty()) {
      lines.addAll(notes);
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

  /** That is no fault: a node may only host, or be one too few for the groups to double. */
  private static List<String> storesNothing(ClusterOverview.Region region) {
    if (!(region.report() instanceof ClusterOverview.Report report) || report.storeGroups() == 0) {
      return List.of();
    }
    List<String> idle =
        report.nodes().stream()
            .filter(it -> it.state() == ClusterOverview.Node.State.READY)
            .filter(it -> it.replicas().stream().allMatch(own -> own.group().equals(DIRECTORY)))
            .map(ClusterOverview.Node::name)
            .toList();
    String more = idle.size() > MOST_NAMES ? ", and " + (idle.size() - MOST_NAMES) + " more" : "";
    return idle.isEmpty()
        ? List.of()
        : List.of(
            "%s has %d store %s, and no shard is stored on %s%s."
                .formatted(
                    region.name(),
                    report.storeGroups(),
                    report.storeGroups() == 1 ? "group" : "groups",
                    idle.stream().limit(MOST_NAMES).collect(Collectors.joining(", ")),
                    more));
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
