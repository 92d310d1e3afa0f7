package dev.tern.server.sight;

import dev.tern.api.spi.ActorType;
import dev.tern.core.cluster.DatabaseWitnesses;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.cluster.StoreTrust;
import dev.tern.core.sight.Heat;
import dev.tern.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What one node tells the node that is surveying their region. */
record NodeReport(
    Overview.Node node,
    List<Overview.Link> links,
    List<Overview.HotActor> hottest,
    List<Period> history,
    List<Overview.Quarantined> bans) {

  NodeReport(
      Overview.Node node,
      List<Overview.Link> links,
      List<Overview.HotActor> hottest,
      List<Period> history) {
    this(node, links, hottest, history, List.of());
  }

  static NodeReport silent(String name) {
    return new NodeReport(Overview.Node.silent(name), List.of(), List.of(), List.of());
  }

  private static List<String> problemsOf(List<Recorder.Reading> loops) {
    return loops.stream()
        .map(it -> it.view().problem())
        .filter(it -> StoreTrust.UNVOUCHED.equals(it) || DatabaseWitnesses.TOO_FEW.equals(it))
        .distinct()
        .toList();
  }

  static NodeReport of(Subject subject, List<Recorder.Reading> loops, List<String> waitingFor) {
    NodeConfig config = subject.config();
    List<Period> history = Period.merge(loops.stream().flatMap(it -> it.history().stream()));
    Overview.Node node =
        new Overview.Node(
            config.name(),
            config.zone(),
            waitingFor.isEmpty() ? Overview.Node.State.READY : Overview.Node.State.NOT_READY,
            waitingFor.isEmpty() ? problemsOf(loops) : waitingFor,
            loops.stream()
                .limit(1)
                .flatMap(it -> it.view().hosts().stream())
                .filter(it -> it.node().equals(config.name()))
                .mapToInt(MembershipStatus.Host::shards)
                .sum(),
            loops.stream().mapToLong(Recorder.Reading::actors).sum(),
            loops.stream().mapToLong(Recorder.Reading::deadLetters).sum(),
            history.isEmpty() ? null : history.getLast().toPoint(),
            replicasOf(subject),
            subject.disk().get(),
            subject.recorders().stream().flatMap(Recorder::recentFailures).toList());
    return new NodeReport(
        node,
        linksOf(loops.stream().map(Recorder.Reading::view).toList()),
        Overview.HotActor.hottest(
            loops.stream().flatMap(it -> it.hottest().stream()).map(it -> describe(subject, it))),
        history,
        subject.recorders().stream().flatMap(Recorder::bans).distinct().toList());
  }

  static List<Overview.Link> linksOf(List<MembershipStatus> views) {
    return Overview.Link.freshest(
        views.stream().flatMap(it -> it.links().stream()).map(Overview.Link::of));
  }

  static List<Overview.Replica> replicasOf(Subject subject) {
    List<Overview.Replica> replicas = new ArrayList<>();
    subject
        .replicas()
        .get()
        .forEach(
            (group, it) ->
                replicas.add(
                    new Overview.Replica(group, it.phase(), it.appliedIndex(), it.detail())));
    return replicas;
  }

  /** A period that has only just ended is left out, as some nodes will not have closed it yet. */
  static Overview.Report sum(List<NodeReport> nodes, long askedAtWallMs) {
    long settled = (askedAtWallMs - Period.MS / 8) / Period.MS;
    return new Overview.Report(
        nodes.stream()
            .map(NodeReport::node)
            .sorted(Comparator.comparing(Overview.Node::name))
            .toList(),
        Overview.Link.freshest(nodes.stream().flatMap(it -> it.links.stream())),
        Overview.HotActor.hottest(nodes.stream().flatMap(it -> it.hottest.stream())),
        Period.merge(
                nodes.stream()
                    .flatMap(it -> it.history.stream())
                    .filter(it -> it.number() < settled))
            .stream()
            .map(Period::toPoint)
            .toList(),
        List.copyOf(
            nodes.stream()
                .flatMap(it -> it.bans.stream())
                .collect(
                    Collectors.toMap(Overview.Quarantined::id, it -> it, (a, _) -> a, TreeMap::new))
                .values()));
  }

  private static Overview.HotActor describe(Subject subject, Heat.Spot spot) {
    ActorType<?> type = Objects.requireNonNull(subject.catalog().type(spot.actor().type()));
    return new Overview.HotActor(
        type.name(), spot.actor().key(), subject.config().name(), Period.perSecond(spot.calls()));
  }
}
