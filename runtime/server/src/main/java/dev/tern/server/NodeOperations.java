package dev.tern.server;

import dev.tern.core.Limits;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.http.Gateway;
import dev.tern.server.http.OperatorApi;
import dev.tern.server.sight.ClusterStatusService;
import dev.tern.server.sight.GoneWord;
import dev.tern.server.sight.MetricsHistory;
import dev.tern.server.sight.ObservedNode;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.identity.FoundingProgress;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers an operator from the parts of one node. Any thread may call it. */
final class NodeOperations implements OperatorApi {
  private static final String CUT_OFF =
      "this node is out of touch with its region; check the other nodes and the network";

  private static final long DECLARATION_KEPT_MS = 15_000;

  private final NodeConfig config;
  private final NodeComponents parts;
  private final GuestStores guests;
  private final Catalog catalog;
  private final ReportRenderer reporter;
  private final ObservedNode subject;
  private final ClusterStatusService lookout;
  private final Map<Integer, LongAdder> responses = new ConcurrentHashMap<>();
  private final Map<GoneWord, CompletableFuture<Integer>> declarations = new ConcurrentHashMap<>();
  private final WarmUp warmUp;
  private @Nullable CompletableFuture<Void> hostsDrained;
  private @Nullable CompletableFuture<Void> replicasDrained;

  NodeOperations(
      NodeConfig config,
      NodeComponents parts,
      NodeStandby standby,
      Catalog catalog,
      ReportRenderer reporter,
      Transport transport) {
    this.config = config;
    this.parts = parts;
    this.guests = standby.guests();
    this.catalog = catalog;
    this.reporter = reporter;
    Gateway first = parts.gateways().getFirst();
    List<MetricsHistory> recorders = parts.hosts().stream().map(HostLoop::recorder).toList();
    this.subject =
        new ObservedNode(
            config,
            catalog,
            recorders,
            first.endpoint(),
            first.routes(),
            parts::replicas,
            () -> parts.store() instanceof StoreNode store ? store.openGroups() : 0,
            this::disk,
            standby.agent()::progress,
            guests::problems,
            transport::detours,
            this::waitingFor,
            responses);
    this.warmUp =
        new WarmUp(first.endpoint(), () -> first.routes().region() != 0, this::waitingFor);
    this.lookout =
        ClusterStatusService.start(
            transport,
            subject,
            this::stopWaitingFor,
            new NodePurge(config, parts, guests)::advance,
            next -> parts.hosts().getFirst().propose(next));
    first.endpoint().execute(warmUp::begin);
  }

  private DiskStatus disk() {
    DiskStatus own = parts.disk();
    return new DiskStatus(
        own.failing(),
        own.problems(),
        Stream.concat(own.kept().stream(), guests.kept().stream()).toList());
  }

  private void stopWaitingFor(Address node) {
    Objects.requireNonNull(parts.store()).declareGone(node);
    guests.declareGone(node);
  }

  @Override
  public boolean warm() {
    return warmUp.over();
  }

  @Override
  public CompletableFuture<List<String>> waitingFor() {
    if (parts.identity().waitingFor() instanceof String reason) {
      return CompletableFuture.completedFuture(List.of(reason));
    }
    Gateway first = parts.gateways().getFirst();
    return first
        .endpoint()
        .submit(() -> routingGaps(first.routes()))
        .thenCombine(parts.askHosts(host -> host.membership().status()), this::withOwnParts);
  }

  @Override
  public CompletableFuture<Boolean> storeAnswers() {
    if (parts.hosts().isEmpty()) {
      String directory = GroupView.nameOf(GroupView.DIRECTORY);
      return CompletableFuture.completedFuture(
          parts.replicas().entrySet().stream()
              .allMatch(it -> it.getKey().equals(directory) || it.getValue().serves()));
    }
    HostLoop first = parts.hosts().getFirst();
    return first.endpoint().submit(first.probe()::answers).thenCompose(answers -> answers);
  }

  private List<String> routingGaps(Routes routes) {
    if (routes.topology().isWaiting(config.region())) {
      return List.of();
    }
    if (routes.region() == 0) {
      return List.of("the region is not in the topology yet");
    }
    if (routes.topology().is(routes.region(), Topology.Standing.LEFT)) {
      return List.of(REGION_LEFT);
    }
    if (routes instanceof RemoteRoutes remote && remote.isolated()) {
      return List.of(CUT_OFF);
    }
    long unowned = IntStream.range(0, Limits.SHARDS).filter(s -> routes.owner(s) == null).count();
    return unowned == 0 ? List.of() : List.of(unowned + " shards have no owner");
  }

  private List<String> withOwnParts(List<String> routingGaps, List<MembershipStatus> hosts) {
    List<String> waits = new ArrayList<>(routingGaps);
    if (draining()) {
      waits.add("this node is draining");
    }
    for (MembershipStatus host : hosts) {
      if (host.problem() != null && !host.ready()) {
        waits.add(host.problem());
      } else if (host.isolated()) {
        waits.add(CUT_OFF);
      } else if (!host.ready() && !host.draining()) {
        waits.add("this node does not serve all of its shards yet");
      }
    }
    if (parts.store() != null && !parts.store().ready()) {
      waits.add("this node's replicas have not caught up");
      List<Address> blank = parts.identity().blankMembers();
      if (blank.size() > 1) {
        waits.add(
            blank
                + " run, but came back empty: put their disks back, or "
                + RejoinGuard.RESTORE_ADVICE);
      }
      parts.replicas().forEach((group, it) -> waits.add(describe(group, it)));
    }
    if (waits.isEmpty()) {
      warmUp.end();
    }
    return waits.stream().distinct().toList();
  }

  @Override
  public List<String> warnings() {
    Stream<String> unwell =
        parts.replicas().entrySet().stream()
            .filter(it -> !it.getValue().serves())
            .map(it -> describe(it.getKey(), it.getValue()));
    List<String> ofStore = parts.store() instanceof StoreNode store ? store.warnings() : List.of();
    return Stream.of(
            unwell,
            ofStore.stream(),
            guests.warnings().stream(),
            parts.storeDoubt().stream(),
            parts.directoryWait().stream())
        .flatMap(it -> it)
        .toList();
  }

  private static String describe(String group, ReplicaHealth replica) {
    return group + " is " + replica.phase() + ": " + replica.detail();
  }

  @Override
  public CompletableFuture<byte[]> status() {
    Gateway first = parts.gateways().getFirst();
    CompletableFuture<NodeStatus.Region> region =
        first
            .endpoint()
            .submit(
                () ->
                    parts.hosts().isEmpty()
                        ? NodeStatus.Region.of(first.routes())
                        : NodeStatus.Region.of(parts.hosts().getFirst().membership().status()));
    return region
        .thenCombine(
            waitingFor(),
            (view, waits) ->
                NodeStatus.of(
                    config, catalog, parts.identity(), view, waits, warnings(), parts.replicas()))
        .thenCompose(status -> reporter.render(status::toJson));
  }

  @Override
  public void responded(int code) {
    responses.computeIfAbsent(code, _ -> new LongAdder()).increment();
  }

  @Override
  public CompletableFuture<String> metrics() {
    return reporter.scrape(subject);
  }

  @Override
  public CompletableFuture<byte[]> overview(int historyS) {
    return lookout.overview(historyS);
  }

  @Override
  public CompletableFuture<byte[]> inspect(String type, String key) {
    return lookout.inspect(type, key);
  }

  @Override
  public CompletableFuture<byte[]> deadLetterSenders(String after) {
    return lookout.deadLetterSenders(after);
  }

  @Override
  public CompletableFuture<byte[]> stuckTasks(String id, boolean drop) {
    return lookout.stuckTasks(id, drop);
  }

  @Override
  public CompletableFuture<byte[]> unfinishedTasks(String method) {
    return lookout.unfinishedTasks(method);
  }

  @Override
  public CompletableFuture<byte[]> deadLetters(String type, String key, DeadLetterOrder order) {
    return new DeadLetterOrders(catalog, parts.gateways().getFirst()).give(type, key, order);
  }

  @Override
  public CompletableFuture<List<String>> purge(int shard, Map<Integer, Long> marks) {
    return lookout.purge(shard, marks);
  }

  @Override
  public CompletableFuture<Progress> leaveRegion(@Nullable String heir) {
    return parts.hosts().isEmpty()
        ? wrong("this node hosts no actors; ask a host of the region that is to leave")
        : new RegionLeave(parts.hosts().getFirst(), config.region()).advance(heir);
  }

  @Override
  public synchronized CompletableFuture<Progress> drainNode() {
    CompletableFuture<Void> hosts = drainHosts();
    if (replicasDrained == null || replicasDrained.isCompletedExceptionally()) {
      StoreNode store = parts.store();
      replicasDrained = store == null ? hosts : hosts.thenCompose(_ -> store.drain());
      var _ = replicasDrained.thenRun(lookout::announceDrained);
    }
    if (!guests.drain() && replicasDrained.isDone()) {
      return CompletableFuture.completedFuture(
          new Progress(false, "moving the guest stores' replicas to spare store nodes"));
    }
    if (replicasDrained.isDone()) {
      return replicasDrained.thenApply(_ -> new Progress(true, "the node may be stopped for good"));
    }
    String doing =
        hosts.isDone()
            ? "moving the replicas of "
                + parts.replicas().keySet()
                + " to spare store nodes"
                + warnings().stream().map(it -> "; " + it).collect(Collectors.joining())
            : "handing over the shards";
    return CompletableFuture.completedFuture(new Progress(false, doing));
  }

  @Override
  public CompletableFuture<Progress> evictIdle() {
    return parts
        .askHosts(loop -> loop.host().evictIdle())
        .thenApply(counts -> counts.stream().mapToLong(it -> it).sum())
        .thenApply(count -> new Progress(true, count + " idle actors were dropped from memory"));
  }

  @Override
  public CompletableFuture<Progress> releaseBan(String id) {
    if (parts.hosts().isEmpty()) {
      return wrong("this node hosts no actors; ask a host of the region");
    }
    return parts
        .askHosts(loop -> loop.host().quarantine().release(id))
        .thenApply(
            lifted ->
                lifted.contains(false)
                    ? new Progress(false, "waiting for the region to store the release")
                    : new Progress(true, "no such ban is in force here any more"));
  }

  synchronized CompletableFuture<Void> drainHosts() {
    if (hostsDrained == null) {
      hostsDrained = parts.drainHosts();
    }
    return hostsDrained;
  }

  private synchronized boolean draining() {
    return hostsDrained != null;
  }

  @Override
  public CompletableFuture<Progress> declareGone(Address node, boolean fenced) {
    GoneWord word = new GoneWord(node, fenced);
    CompletableFuture<Integer> told = declarations.computeIfAbsent(word, this::spreadGone);
    if (!told.isDone()) {
      return CompletableFuture.completedFuture(new Progress(false, "asking every region"));
    }
    declarations.remove(word);
    String outcome =
        fenced ? "nodes that no longer wait for it: " : "nodes that wait until it is fenced: ";
    return told.thenCompose(
        count ->
            count == 0
                ? wrong("no node within reach waits for " + node.node() + "; see 'tern status'")
                : CompletableFuture.completedFuture(new Progress(true, outcome + count)));
  }

  /** An outcome that nobody fetches is dropped, lest it answer for a later word. */
  private CompletableFuture<Integer> spreadGone(GoneWord word) {
    CompletableFuture<Integer> told = lookout.declareGone(word);
    parts.storeLoop().scheduleMs(DECLARATION_KEPT_MS, () -> declarations.remove(word, told));
    return told;
  }

  @Override
  public CompletableFuture<Progress> init() {
    if (!config.is(NodeConfig.Role.STORE) && parts.identity().store() == null) {
      return wrong("this node stores nothing; give the command to the first store node");
    }
    return parts
        .identity()
        .found()
        .thenCompose(
            progress ->
                switch (progress) {
                  case FoundingProgress.Founded done ->
                      CompletableFuture.completedFuture(
                          new Progress(true, "this node belongs to " + done.store()));
                  case FoundingProgress.Waiting waiting ->
                      CompletableFuture.completedFuture(new Progress(false, waiting.reason()));
                  case FoundingProgress.Refused refused -> wrong(refused.reason());
                });
  }

  private static CompletableFuture<Progress> wrong(String reason) {
    return CompletableFuture.failedFuture(new IllegalArgumentException(reason));
  }
}
