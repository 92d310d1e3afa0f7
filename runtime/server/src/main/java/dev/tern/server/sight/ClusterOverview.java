package dev.tern.server.sight;

import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.Topology;
import dev.tern.core.state.ActorFailures;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.DiskStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/cluster}: the whole cluster, as far as one node can see it. The names
 * here are the names in the JSON.
 *
 * @param problems the gravest first; none if all is well
 * @param storeGroups of each region that has answered, by its name
 */
public record ClusterOverview(
    String cluster,
    String node,
    String region,
    long nowMs,
    List<String> actorTypes,
    List<Problem> problems,
    List<Region> regions,
    Map<String, Integer> storeGroups) {
  static Map<String, Integer> groupsOf(List<Region> regions) {
    Map<String, Integer> groups = new TreeMap<>();
    for (Region it : regions) {
      if (it.report() instanceof Report report) {
        groups.put(it.name(), report.storeGroups());
      }
    }
    return groups;
  }

  /** How bad a problem is. */
  public enum Severity {
    /** Some calls cannot be served, or cannot be confirmed. */
    CRITICAL,
    WARNING
  }

  /** {@code runbook} is a heading in {@code docs/operating/runbooks.md}. */
  public record Problem(Severity severity, String text, String runbook) {}

  /** {@code report} is null if the region is gone, or did not answer this node. */
  public record Region(
      String name, Topology.Standing standing, @Nullable Report report, StandbySummary standby) {
    /** Of a region that has no standby. */
    public Region(String name, Topology.Standing standing, @Nullable Report report) {
      this(name, standing, report, StandbySummary.OFF);
    }
  }

  /**
   * What a region says of itself.
   *
   * @param storeGroups how many its store has; none with PostgreSQL
   * @param shipping null unless its leaders ship their logs
   */
  public record Report(
      List<Node> nodes,
      List<Link> links,
      List<HotActor> hottest,
      List<Point> history,
      List<Quarantined> bans,
      int storeGroups,
      @Nullable ShippingLag shipping) {
    /** Of a region that has quarantined nothing, and has no store groups. */
    public Report(List<Node> nodes, List<Link> links, List<HotActor> hottest, List<Point> history) {
      this(nodes, links, hottest, history, List.of(), 0, null);
    }
  }

  /** Calls that a region does not run, in words, with the id that releases them. */
  public record Quarantined(String id, String text, long sinceMs) {}

  /**
   * One node of a region.
   *
   * @param waitingFor what keeps it from being ready or, if it is, what its region waits for
   * @param latest null until it has run for a few seconds
   * @param failing the methods that have thrown or been stopped in the last few minutes
   */
  public record Node(
      String name,
      String zone,
      State state,
      List<String> waitingFor,
      int shards,
      long actors,
      long deadLetters,
      long stuckTasks,
      @Nullable Point latest,
      List<Replica> replicas,
      DiskStatus disk,
      List<ActorFailures.Count> failing) {

    /** The worst comes first. */
    public enum State {
      SILENT,
      NOT_READY,
      READY
    }

    static Node silent(String name) {
      return new Node(
          name,
          "",
          State.SILENT,
          List.of(),
          0,
          0,
          0,
          0,
          null,
          List.of(),
          DiskStatus.WELL,
          List.of());
    }
  }

  /**
   * A node's replica of a store group.
   *
   * @param address its own, as {@code region/host:port}
   * @param members the addresses of all that the group should have, as far as this one knows
   * @param awaited the addresses of the silent nodes without which it may not go on
   */
  public record Replica(
      String group,
      ReplicaHealth.Phase phase,
      long appliedIndex,
      String detail,
      String address,
      List<String> members,
      List<String> awaited) {
    /** Whether it has caught up, and hears a leader. */
    boolean serves() {
      return caughtUp() && !detail.equals(ReplicaHealth.NO_LEADER);
    }

    boolean leads() {
      return phase == ReplicaHealth.Phase.LEADING;
    }

    boolean caughtUp() {
      return leads() || phase == ReplicaHealth.Phase.FOLLOWING;
    }
  }

  /**
   * How another region looks from this one.
   *
   * @param roundTripMs -1 until measured
   * @param silenceMs since any host there last answered any host here
   * @param through the region that relays, while the direct link is not sound
   */
  public record Link(
      String to, long roundTripMs, long silenceMs, boolean cut, @Nullable String through) {
    /** Healthy links are never silent for more than 700 ms. */
    private static final long CUT_AFTER_MS = 2000;

    Link relayedBy(@Nullable String region) {
      return new Link(to, roundTripMs, silenceMs, cut, region);
    }

    static Link of(MembershipStatus.Link link) {
      return new Link(
          link.name(), link.roundTripMs(), link.silenceMs(), link.silenceMs() > CUT_AFTER_MS, null);
    }

    /** Of the views of each region, the one that heard from it last. */
    static List<Link> freshest(Stream<Link> views) {
      return List.copyOf(
          views
              .collect(
                  Collectors.toMap(
                      Link::to,
                      it -> it,
                      BinaryOperator.minBy(Comparator.comparingLong(Link::silenceMs)),
                      TreeMap::new))
              .values());
    }
  }

  /** An actor that is called often, and the node that takes those calls in one region. */
  public record HotActor(String type, String key, String node, double callsPerSecond) {
    private static final int SHOWN = 10;

    static List<HotActor> hottest(Stream<HotActor> all) {
      return all.sorted(Comparator.comparingDouble(HotActor::callsPerSecond).reversed())
          .limit(SHOWN)
          .toList();
    }
  }

  /** The two seconds before {@code atMs}. A percentile is null if nothing was measured. */
  public record Point(
      long atMs,
      double callsPerSecond,
      double failuresPerSecond,
      long backlog,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double commitP99Ms,
      @Nullable Double confirmationP99Ms) {}
}
