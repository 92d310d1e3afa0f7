package dev.tern.server.sight;

import static dev.tern.server.sight.ClusterOverview.Severity.CRITICAL;
import static dev.tern.server.sight.ClusterOverview.Severity.WARNING;

import dev.tern.core.state.ActorFailures;
import dev.tern.server.sight.ClusterOverview.Link;
import dev.tern.server.sight.ClusterOverview.Node;
import dev.tern.server.sight.ClusterOverview.Point;
import dev.tern.server.sight.ClusterOverview.Problem;
import dev.tern.server.sight.ClusterOverview.Region;
import dev.tern.server.sight.ClusterOverview.Replica;
import dev.tern.server.sight.ClusterOverview.Report;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.store.raft.wire.GroupView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says in words what is wrong with a cluster, from what its regions reported to one of them. */
final class ClusterDiagnosis {
  private static final String DIRECTORY = "directory";
  private static final int NAMES_SHOWN = 5;
  private static final double FAILURES_TOLERATED = 0.01;

  private final String here;
  private final List<Region> live;
  private final List<Problem> problems = new ArrayList<>();

  private ClusterDiagnosis(String here, List<Region> regions) {
    this.here = here;
    this.live = regions.stream().filter(it -> !it.standing().gone()).toList();
  }

  static List<Problem> of(String here, List<Region> regions) {
    ClusterDiagnosis diagnosis = new ClusterDiagnosis(here, regions);
    diagnosis.findPartitions();
    regions.forEach(diagnosis::examine);
    diagnosis.examineDirectory();
    return diagnosis.problems.stream().sorted(Comparator.comparing(Problem::severity)).toList();
  }

  /**
   * From inside, a cut-off region sees all others fall silent, and that is one problem, not four.
   */
  private void findPartitions() {
    List<Region> others = live.stream().filter(it -> !it.name().equals(here)).toList();
    if (others.size() > 1 && others.stream().allMatch(it -> silenceMs(here, it.name()) > 0)) {
      long silenceMs =
          others.stream().mapToLong(it -> silenceMs(here, it.name())).min().orElseThrow();
      partition("this region, " + here + ", is cut off from all others", silenceMs);
      return;
    }
    List<Region> reporting = live.stream().filter(it -> it.report() != null).toList();
    List<String> connected = new ArrayList<>();
    for (Region region : live) {
      String name = region.name();
      if (region.report() == null
          && reporting.size() > 1
          && reporting.stream().allMatch(it -> silenceMs(it.name(), name) > 0)) {
        partition(name + " is cut off, or down", silenceMs(here, name));
        continue;
      }
      for (String other : connected) {
        if (silenceMs(other, name) > 0) {
          partition(other + " and " + name + " cannot reach each other", silenceMs(other, name));
        }
      }
      connected.add(name);
    }
  }

  private void partition(String what, long silenceMs) {
    long seconds = silenceMs / 1000;
    String time = seconds < 120 ? seconds + " s" : seconds / 60 + " min";
    add(CRITICAL, "Partition: " + what + " (silent for " + time + ")", "TernRegionUnreachable");
  }

  /** The longer silence that either region reports of the other, or 0 if their link is whole. */
  private long silenceMs(String one, String other) {
    List<Report> both =
        reports(live.stream().filter(it -> List.of(one, other).contains(it.name()))).toList();
    if (both.size() == 2 && both.stream().anyMatch(ClusterDiagnosis::servesNothing)) {
      return 0; // Its hosts are silent, but its nodes have just answered.
    }
    return Stream.concat(linkOf(one, other), linkOf(other, one))
        .filter(Link::cut)
        .mapToLong(Link::silenceMs)
        .max()
        .orElse(0);
  }

  private static boolean servesNothing(Report report) {
    return !report.nodes().isEmpty()
        && report.nodes().stream().noneMatch(it -> it.state() == Node.State.READY);
  }

  private Stream<Link> linkOf(String from, String to) {
    return reports(live.stream().filter(it -> it.name().equals(from)))
        .flatMap(it -> it.links().stream())
        .filter(it -> it.to().equals(to));
  }

  private void examine(Region region) {
    String name = region.name();
    switch (region.standing()) {
      case FENCING ->
          add(CRITICAL, name + " is not fenced yet; repeat 'tern lose'", "TernRegionLost");
      case LOST -> add(CRITICAL, name + " is lost, and has not been restored", "TernRegionLost");
      case RECOVERING ->
          add(WARNING, name + " is being restored; no actor moves meanwhile", "TernRegionLost");
      case LEAVING -> add(WARNING, name + " is leaving", "TernRegionLeavingSlowly");
      case ACTIVE, LEFT, RECOVERED -> {}
    }
    if (!region.standing().gone()) {
      region.standby().problemOf(region).ifPresent(problems::add);
    }
    if (region.report() instanceof Report report) {
      examine(name, report);
    } else if (!region.standing().gone() && silenceMs(here, name) == 0) {
      add(WARNING, name + " did not report in time", "TernNodeDown");
    }
  }

  private void examine(String region, Report report) {
    name(report, Node.State.SILENT, "No answer from ", "TernNodeDown");
    name(report, Node.State.NOT_READY, "Not ready: ", "TernNodeNotReady");
    report.nodes().stream()
        .filter(it -> it.state() == Node.State.READY)
        .flatMap(it -> it.waitingFor().stream())
        .distinct()
        .forEach(it -> add(WARNING, "In " + region + ": " + it, runbookOf(it)));
    for (Node node : report.nodes()) {
      for (Replica replica : node.replicas()) {
        // A node that is not ready says so itself. The directory's replica does not count for that.
        if (node.state() == Node.State.READY && replica.phase() == ReplicaHealth.Phase.ASKING) {
          add(
              WARNING,
              "The replica of %s on %s does not vote, so restart no other: %s"
                  .formatted(replica.group(), node.name(), replica.detail()),
              "TernReplicaBehind");
        }
      }
    }
    findAwaitedNodes(region, report);
    report.links().stream()
        .filter(it -> it.through() != null && !it.cut())
        .forEach(
            it ->
                add(
                    WARNING,
                    "%s reaches %s through %s, since their own link is not sound"
                        .formatted(region, it.to(), it.through()),
                    "TernRegionUnreachable"));
    examineDisks(report);
    examineActors(region, report);
    if (!report.bans().isEmpty()) {
      add(
          WARNING,
          "Quarantined in %s: %s%s; see 'tern quarantine list'"
              .formatted(
                  region,
                  report.bans().getFirst().text(),
                  report.bans().size() > 1 ? ", and " + (report.bans().size() - 1) + " more" : ""),
          "TernCallsQuarantined");
    }
    long deadLetters = report.nodes().stream().mapToLong(Node::deadLetters).sum();
    if (deadLetters > 0) {
      add(
          WARNING,
          "Dead letters in %s: %d; see 'tern letters list'".formatted(region, deadLetters),
          "TernDeadLetters");
    }
    long stuckTasks = report.nodes().stream().mapToLong(Node::stuckTasks).sum();
    if (stuckTasks > 0) {
      add(
          WARNING,
          "Stuck tasks in %s: %d; see 'tern tasks list'".formatted(region, stuckTasks),
          "TernStuckTasks");
    }
    Map<String, Boolean> led =
        replicas(report)
            .filter(it -> !it.group().equals(DIRECTORY))
            .collect(
                Collectors.toMap(Replica::group, Replica::leads, Boolean::logicalOr, TreeMap::new));
    // A group none of whose replicas answers has no leader either.
    IntStream.range(0, report.storeGroups())
        .forEach(it -> led.putIfAbsent(GroupView.nameOf(it), false));
    led.values().removeIf(it -> it);
    if (!led.isEmpty()) {
      add(
          CRITICAL,
          "The store of " + region + " has no leader for " + listed(led.keySet()),
          "TernStoreHasNoLeader");
    }
    findMissingReplicas(replicas(report).filter(it -> !it.group().equals(DIRECTORY)).toList());
    if (!report.history().isEmpty()) {
      Point latest = report.history().getLast();
      if (latest.failuresPerSecond() > Math.max(1, FAILURES_TOLERATED * latest.callsPerSecond())) {
        add(
            WARNING,
            "%s refuses %.0f calls a second".formatted(region, latest.failuresPerSecond()),
            "TernCallsRefused");
      }
    }
  }

  /** A group that has a leader needs no operator: it replaces the node, or takes it back. */
  private void findAwaitedNodes(String region, Report report) {
    Map<String, Set<String>> groupsByNode = new TreeMap<>();
    for (Replica replica : replicas(report).toList()) {
      Stream<Replica> fellows =
          replica.group().equals(DIRECTORY)
              ? reports(live.stream()).flatMap(ClusterDiagnosis::replicas)
              : replicas(report);
      if (!replica.awaited().isEmpty()
          && fellows.noneMatch(it -> it.group().equals(replica.group()) && it.leads())) {
        replica
            .awaited()
            .forEach(
                node ->
                    groupsByNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(replica.group()));
      }
    }
    Map<String, List<String>> nodesByGroups = new TreeMap<>();
    groupsByNode.forEach(
        (node, groups) ->
            nodesByGroups.computeIfAbsent(listed(groups), _ -> new ArrayList<>()).add(node));
    nodesByGroups.forEach(
        (groups, nodes) ->
            add(
                CRITICAL,
                "After a restart, %s in %s waits for %s, which may have updates that the others lack. %s, run: tern gone %s"
                    .formatted(
                        groups,
                        region,
                        String.join(" and ", nodes),
                        nodes.size() == 1
                            ? "Start it or, if it is dead"
                            : "Start them or, if they are dead",
                        String.join(" ", nodes)),
                "TernStoreHasNoLeader"));
  }

  private void examineActors(String region, Report report) {
    record Sighting(String node, ActorFailures.Count count) {}
    Map<String, List<Sighting>> byMethod = new TreeMap<>();
    for (Node node : report.nodes()) {
      for (ActorFailures.Count it : node.failing()) {
        String what = it.type() + "." + it.method() + (it.stopped() ? " was stopped" : " threw");
        byMethod.computeIfAbsent(what, _ -> new ArrayList<>()).add(new Sighting(node.name(), it));
      }
    }
    byMethod.forEach(
        (what, seen) -> {
          long runs = seen.stream().mapToLong(it -> it.count.runs()).sum();
          add(
              WARNING,
              "%s %s in %s; look for %s in the log of %s"
                  .formatted(
                      what,
                      runs == 1 ? "once" : runs + " times",
                      region,
                      listed(seen.stream().map(it -> it.count.reference()).distinct().toList()),
                      listed(seen.stream().map(Sighting::node).distinct().toList())),
              "TernActorCodeFailing");
        });
  }

  private void examineDisks(Report report) {
    for (Node node : report.nodes()) {
      DiskStatus disk = node.disk();
      if (!disk.problems().isEmpty()) {
        String what = disk.failing() ? " is failing: " : " has a fault: ";
        add(
            WARNING,
            "The store of " + node.name() + what + String.join("; ", disk.problems()),
            "TernDiskFailing");
      }
      if (!disk.kept().isEmpty()) {
        add(
            WARNING,
            node.name() + " keeps what may be the last copy of lost data in " + listed(disk.kept()),
            "TernDataKept");
      }
    }
  }

  /**
   * Its replicas are in several regions, so it can be judged only if all have reported, or if most
   * have and none of them follows a leader.
   */
  private void examineDirectory() {
    List<Replica> replicas =
        reports(live.stream())
            .flatMap(ClusterDiagnosis::replicas)
            .filter(it -> it.group().equals(DIRECTORY))
            .toList();
    findMissingReplicas(replicas);
    long reporting = reports(live.stream()).count();
    boolean mostSeeNone =
        2 * reporting > live.size()
            && replicas.stream()
                .allMatch(it -> !it.caughtUp() || it.detail().equals(ReplicaHealth.NO_LEADER));
    if ((reporting == live.size() || mostSeeNone)
        && !replicas.isEmpty()
        && replicas.stream().noneMatch(Replica::leads)) {
      add(
          CRITICAL,
          "The directory has no leader, so new plain keys are refused",
          "TernDirectoryHasNoLeader");
    }
  }

  /**
   * Goes by each leader's list of members, since a node that has long been silent is in no other. A
   * group with no leader, and a region that does not report, are problems already.
   */
  private void findMissingReplicas(List<Replica> replicas) {
    Set<List<String>> serving =
        replicas.stream()
            .filter(Replica::serves)
            .map(it -> List.of(it.group(), it.address()))
            .collect(Collectors.toSet());
    Map<String, Set<String>> groupsByMember = new TreeMap<>();
    for (Replica leader : replicas.stream().filter(Replica::leads).toList()) {
      for (String member : leader.members()) {
        if (!serving.contains(List.of(leader.group(), member)) && !outOfSight(member)) {
          groupsByMember.computeIfAbsent(member, _ -> new TreeSet<>()).add(leader.group());
        }
      }
    }
    groupsByMember.forEach(
        (member, groups) ->
            add(
                WARNING,
                "No working replica of %s at %s, so stop no other store node"
                    .formatted(listed(groups), member),
                "TernReplicaMissing"));
  }

  private boolean outOfSight(String address) {
    return live.stream().anyMatch(it -> it.report() == null && address.startsWith(it.name() + "/"));
  }

  private static String runbookOf(String warning) {
    return warning.endsWith(NodeReport.IS_SLOW) ? "TernCallsSlow" : "TernRegionUnreachable";
  }

  private void name(Report report, Node.State state, String opening, String runbook) {
    List<String> names =
        report.nodes().stream().filter(it -> it.state() == state).map(Node::name).toList();
    if (!names.isEmpty()) {
      add(WARNING, opening + listed(names), runbook);
    }
  }

  private void add(ClusterOverview.Severity severity, String text, String runbook) {
    problems.add(new Problem(severity, text, runbook));
  }

  private static String listed(Collection<String> names) {
    String shown = names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "));
    return names.size() > NAMES_SHOWN
        ? shown + " and " + (names.size() - NAMES_SHOWN) + " more"
        : shown;
  }

  private static Stream<Report> reports(Stream<Region> regions) {
    return regions.map(Region::report).filter(Objects::nonNull);
  }

  private static Stream<Replica> replicas(Report report) {
    return report.nodes().stream().flatMap(it -> it.replicas().stream());
  }
}
