package dev.tern.server.sight;

import dev.tern.api.spi.ActorType;
import dev.tern.core.cluster.DatabaseWitnesses;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.cluster.RollbackState;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.sight.HotActors;
import dev.tern.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one node tells the node that is surveying their region. */
record NodeReport(
    ClusterOverview.Node node,
    List<ClusterOverview.Link> links,
    List<ClusterOverview.HotActor> hottest,
    List<MetricsInterval> history,
    List<ClusterOverview.Quarantined> bans,
    int storeGroups,
    @Nullable ShippingLag shipping) {

  /** Follows the name of a slow node. */
  static final String IS_SLOW =
      " waits for a core much longer than its peers do, so its work is moved off it: check its machine";

  NodeReport(
      ClusterOverview.Node node,
      List<ClusterOverview.Link> links,
      List<ClusterOverview.HotActor> hottest,
      List<MetricsInterval> history) {
    this(node, links, hottest, history, List.of(), 0, null);
  }

  static NodeReport silent(String name) {
    return new NodeReport(ClusterOverview.Node.silent(name), List.of(), List.of(), List.of());
  }

  private static List<String> problemsOf(List<MetricsHistory.Reading> loops) {
    Stream<String> ofStore =
        loops.stream()
            .map(MetricsHistory.Reading::view)
            .filter(
                it ->
                    RollbackState.UNVOUCHED.equals(it.problem())
                        || RollbackState.MAY_LACK.equals(it.problem())
                        || DatabaseWitnesses.TOO_FEW.equals(it.problem())
                        || it.topology().is(it.region(), Topology.Standing.LEAVING))
            .flatMap(it -> Stream.ofNullable(it.problem()));
    Stream<String> ofDirectory =
        loops.stream().map(it -> it.view().directoryWait()).filter(it -> !it.isEmpty()).limit(1);
    Stream<String> ofMachines =
        loops.stream().flatMap(it -> it.view().slowNodes().stream()).map(it -> it + IS_SLOW);
    return Stream.of(ofStore, ofDirectory, ofMachines).flatMap(it -> it).distinct().toList();
  }

  static NodeReport of(
      ObservedNode subject, List<MetricsHistory.Reading> loops, List<String> waitingFor) {
    NodeConfig config = subject.config();
    List<MetricsInterval> history =
        MetricsInterval.merge(loops.stream().flatMap(it -> it.history().stream()));
    ClusterOverview.Node node =
        new ClusterOverview.Node(
            config.name(),
            config.zone(),
            waitingFor.isEmpty()
                ? ClusterOverview.Node.State.READY
                : ClusterOverview.Node.State.NOT_READY,
            waitingFor.isEmpty()
                ? Stream.concat(problemsOf(loops).stream(), subject.guestWarnings().get().stream())
                    .toList()
                : waitingFor,
            loops.stream()
                .limit(1)
                .flatMap(it -> it.view().hosts().stream())
                .filter(it -> it.node().equals(config.name()))
                .mapToInt(MembershipStatus.Host::shards)
                .sum(),
            loops.stream().mapToLong(MetricsHistory.Reading::actors).sum(),
            loops.stream().mapToLong(MetricsHistory.Reading::deadLetters).sum(),
            loops.stream().mapToLong(MetricsHistory.Reading::stuckTasks).sum(),
            history.isEmpty() ? null : history.getLast().toPoint(),
            replicasOf(subject),
            subject.disk().get(),
            subject.recorders().stream().flatMap(MetricsHistory::recentFailures).toList());
    Map<String, String> detours = subject.detours().get();
    return new NodeReport(
        node,
        linksOf(loops.stream().map(MetricsHistory.Reading::view).toList()).stream()
            .map(it -> it.relayedBy(detours.get(it.to())))
            .toList(),
        ClusterOverview.HotActor.hottest(
            loops.stream().flatMap(it -> it.hottest().stream()).map(it -> describe(subject, it))),
        history,
        subject.recorders().stream().flatMap(MetricsHistory::bans).distinct().toList(),
        config.store().postgresUrl() == null
            ? Math.max(config.store().groups(), subject.openGroups().getAsInt())
            : 0,
        ShippingLag.worst(subject.shipping().get().values().stream().map(ShippingLag::of)));
  }

  static List<ClusterOverview.Link> linksOf(List<MembershipStatus> views) {
    return ClusterOverview.Link.freshest(
        views.stream().flatMap(it -> it.links().stream()).map(ClusterOverview.Link::of));
  }

  static List<ClusterOverview.Replica> replicasOf(ObservedNode subject) {
    List<ClusterOverview.Replica> replicas = new ArrayList<>();
    subject
        .replicas()
        .get()
        .forEach(
            (group, it) ->
                replicas.add(
                    new ClusterOverview.Replica(
                        group,
                        it.phase(),
                        it.appliedIndex(),
                        it.detail(),
                        subject.config().address().node(),
                        it.members().stream().map(Address::node).toList(),
                        it.awaited().stream().map(Address::node).toList())));
    return replicas;
  }

  /** A period that has only just ended is left out, as some nodes will not have closed it yet. */
  static ClusterOverview.Report sum(List<NodeReport> nodes, long askedAtWallMs) {
    long settled = (askedAtWallMs - MetricsInterval.MS / 8) / MetricsInterval.MS;
    return new ClusterOverview.Report(
        nodes.stream()
            .map(NodeReport::node)
            .sorted(Comparator.comparing(ClusterOverview.Node::name))
            .toList(),
        ClusterOverview.Link.freshest(nodes.stream().flatMap(it -> it.links.stream())),
        ClusterOverview.HotActor.hottest(nodes.stream().flatMap(it -> it.hottest.stream())),
        MetricsInterval.merge(
                nodes.stream()
                    .flatMap(it -> it.history.stream())
                    .filter(it -> it.number() < settled))
            .stream()
            .map(MetricsInterval::toPoint)
            .toList(),
        List.copyOf(
            nodes.stream()
                .flatMap(it -> it.bans.stream())
                .collect(
                    Collectors.toMap(
                        ClusterOverview.Quarantined::id, it -> it, (a, _) -> a, TreeMap::new))
                .values()),
        nodes.stream().mapToInt(NodeReport::storeGroups).max().orElse(0),
        ShippingLag.worst(nodes.stream().flatMap(it -> Stream.ofNullable(it.shipping))));
  }

  private static ClusterOverview.HotActor describe(ObservedNode subject, HotActors.Spot spot) {
    ActorType<?> type = subject.catalog().typeOrStandIn(spot.actor().type());
    return new ClusterOverview.HotActor(
        type.name(),
        spot.actor().key(),
        subject.config().name(),
        MetricsInterval.perSecond(spot.calls()));
  }
}
