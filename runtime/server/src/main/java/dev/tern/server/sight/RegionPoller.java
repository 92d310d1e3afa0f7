package dev.tern.server.sight;

import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.Endpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Surveys this node's own region, by asking each node once. Use it only on the intercom's loop. */
final class RegionPoller {
  /** The question is how many periods of history are wanted. */
  static final StatusRpc.Topic<Integer, NodeReport> NODE =
      new StatusRpc.Topic<>(1, Integer.class, NodeReport.class);

  /** From a node that has been drained, and will not be missed. */
  private static final StatusRpc.Topic<Address, Boolean> DRAINED =
      new StatusRpc.Topic<>(38, Address.class, Boolean.class);

  /** A node that is asked for the first time has a connection to open and classes to load. */
  static final long PATIENCE_MS = 2500;

  /** So that one dead node does not slow every refresh. */
  private static final long PATIENCE_WITH_SILENT_MS = 400;

  /** However many are looking, the region is surveyed about this often. */
  private static final long FRESH_MS = 900;

  /** Membership forgets a dead host within a second. An operator should not. */
  private static final long MISSED_FOR_MS = 10 * 60_000;

  private static final long ROLL_CALL_MS = 10_000;

  private record Acquaintance(String name, long seenAtMs) {}

  private record Taken(int periods, long atMs, CompletableFuture<ClusterOverview.Report> report) {}

  private final Endpoint loop;
  private final StatusRpc intercom;
  private final ObservedNode subject;
  private final Map<Address, Acquaintance> known = new HashMap<>();
  private final Set<Address> silent = new HashSet<>();
  private final Set<Address> drained = new HashSet<>();
  private @Nullable Taken last;

  RegionPoller(Endpoint loop, StatusRpc intercom, ObservedNode subject) {
    this.loop = loop;
    this.intercom = intercom;
    this.subject = subject;
    intercom.serve(NODE, this::reportOnSelf);
    NodeConfig config = subject.config();
    intercom.serve(DRAINED, node -> CompletableFuture.completedFuture(drained.add(node)));
    List<String> listed = config.store().seeds().stream().map(Address::node).toList();
    config.store().founders().stream()
        .filter(it -> listed.isEmpty() || listed.contains(it.address().node()))
        .forEach(it -> know(it.address(), it.name()));
    loop.scheduleMs(ROLL_CALL_MS, this::keepRoll);
  }

  CompletableFuture<ClusterOverview.Report> take(int periods) {
    if (last == null || last.periods < periods || loop.millis() - last.atMs > FRESH_MS) {
      CompletableFuture<ClusterOverview.Report> report =
          nodes().thenCompose(nodes -> askAll(nodes, periods));
      last = new Taken(periods, loop.millis(), report);
    }
    return last.report;
  }

  /** Puts a question to every node of the region. */
  <Q, A> CompletableFuture<List<Optional<A>>> askEach(StatusRpc.Topic<Q, A> topic, Q question) {
    return nodes()
        .thenCompose(
            nodes ->
                ObservedNode.all(
                    nodes.stream()
                        .map(it -> intercom.ask(it, topic, question, patienceWith(it)))
                        .toList()));
  }

  private long patienceWith(Address node) {
    return silent.contains(node) ? PATIENCE_WITH_SILENT_MS : PATIENCE_MS;
  }

  void announceDrained() {
    var _ = askEach(DRAINED, subject.config().address().withEndpoint(0));
  }

  /** Nodes that only store are in no assignment, so those that the hosts know of are tried too. */
  private CompletableFuture<List<Address>> nodes() {
    return callRoll()
        .thenCompose(_ -> subject.ask(MetricsHistory::storeNodes))
        .thenApplyAsync(
            stores ->
                Stream.concat(known.keySet().stream(), stores.stream().flatMap(List::stream))
                    .map(it -> it.withEndpoint(0))
                    .distinct()
                    .toList(),
            loop::execute);
  }

  private CompletableFuture<NodeReport> reportOnSelf(int periods) {
    return subject
        .ask(it -> it.read(periods))
        .thenCombineAsync(
            subject.waitingFor().get(),
            (loops, waits) -> NodeReport.of(subject, loops, waits),
            loop::execute);
  }

  private CompletableFuture<ClusterOverview.Report> askAll(List<Address> nodes, int periods) {
    long askedAtWallMs = loop.wallMs();
    List<CompletableFuture<Optional<NodeReport>>> answers =
        nodes.stream()
            .map(node -> ask(node, periods).thenApply(report -> report.or(() -> missed(node))))
            .toList();
    return ObservedNode.all(answers)
        .thenApply(
            all -> NodeReport.sum(all.stream().flatMap(Optional::stream).toList(), askedAtWallMs));
  }

  private CompletableFuture<Optional<NodeReport>> ask(Address node, int periods) {
    CompletableFuture<Optional<NodeReport>> answer = intercom.ask(node, NODE, periods, PATIENCE_MS);
    CompletableFuture<Optional<NodeReport>> heard = answer.thenApply(report -> note(node, report));
    if (!silent.contains(node)) {
      return heard;
    }
    CompletableFuture<Optional<NodeReport>> hurried = heard.copy();
    loop.scheduleMs(PATIENCE_WITH_SILENT_MS, () -> hurried.complete(Optional.empty()));
    return hurried;
  }

  private Optional<NodeReport> note(Address node, Optional<NodeReport> report) {
    if (report.isPresent()) {
      silent.remove(node);
      know(node, report.get().node().name());
      if (report.get().node().state() == ClusterOverview.Node.State.READY) {
        drained.remove(node);
      }
    } else {
      silent.add(node);
    }
    return report;
  }

  private Optional<NodeReport> missed(Address node) {
    if (drained.remove(node)) {
      known.remove(node);
    }
    return Optional.ofNullable(known.get(node)).map(it -> NodeReport.silent(it.name));
  }

  private void keepRoll() {
    loop.scheduleMs(ROLL_CALL_MS, this::keepRoll);
    var _ = callRoll();
  }

  /** Reads this node's own view of the assignment. Nothing is sent. */
  private CompletableFuture<Void> callRoll() {
    return subject
        .ask(MetricsHistory::view)
        .thenAcceptAsync(
            views -> {
              views.stream()
                  .limit(1)
                  .flatMap(it -> it.hosts().stream())
                  .forEach(it -> know(it.address(), it.node()));
              know(subject.config().address(), subject.config().name());
              known.values().removeIf(it -> loop.millis() - it.seenAtMs > MISSED_FOR_MS);
            },
            loop::execute);
  }

  private void know(Address address, String name) {
    known.put(address.withEndpoint(0), new Acquaintance(name, loop.millis()));
  }
}
