package dev.tern.server.sight;

import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.sight.ActorInspection;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.sight.PurgeBroadcast.PurgeOrder;
import dev.tern.server.sight.PurgeBroadcast.PurgeReport;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gathers what the console and {@code tern status} show, and answers other nodes that do. */
public final class ClusterStatusService {
  private static final int MOST_LOOKING = 64;

  private record Named(String type, String key) {}

  private static final StatusRpc.Topic<Integer, ClusterOverview.Report> REGION =
      new StatusRpc.Topic<>(2, Integer.class, ClusterOverview.Report.class);

  /** For any node of a region, which asks {@link #ACTOR_HERE} of the shard's host. */
  private static final StatusRpc.Topic<Named, InspectionResponse.Sighting> ACTOR =
      new StatusRpc.Topic<>(3, Named.class, InspectionResponse.Sighting.class);

  private static final StatusRpc.Topic<Named, InspectionResponse.Sighting> ACTOR_HERE =
      new StatusRpc.Topic<>(4, Named.class, InspectionResponse.Sighting.class);

  private final Endpoint loop;
  private final ObservedNode subject;
  private final StatusRpc intercom;
  private final RemoteRegionPoller envoys;
  private final DeadLetterScan letters;
  private final StuckTaskScan tasks;
  private final RegionPoller neighbours;
  private final GoneBroadcast gone;
  private final PurgeBroadcast purges;
  private final StandbyDefault standbys;
  private final Semaphore seats = new Semaphore(MOST_LOOKING);

  public static ClusterStatusService start(
      Transport transport,
      ObservedNode subject,
      Consumer<Address> declareGone,
      Function<PurgeOrder, CompletableFuture<PurgeReport>> purge,
      Consumer<Topology> propose) {
    Endpoint loop = transport.endpoint(StatusRpc.ENDPOINT);
    return loop.submit(() -> new ClusterStatusService(loop, subject, declareGone, purge, propose))
        .join();
  }

  private ClusterStatusService(
      Endpoint loop,
      ObservedNode subject,
      Consumer<Address> declareGone,
      Function<PurgeOrder, CompletableFuture<PurgeReport>> purge,
      Consumer<Topology> propose) {
    this.loop = loop;
    this.subject = subject;
    this.intercom = new StatusRpc(loop);
    this.envoys = new RemoteRegionPoller(loop, intercom, subject);
    this.letters = new DeadLetterScan(loop, intercom, envoys, subject);
    this.tasks = new StuckTaskScan(loop, intercom, envoys, subject);
    this.neighbours = new RegionPoller(loop, intercom, subject);
    this.gone = new GoneBroadcast(loop, intercom, neighbours, envoys, subject, declareGone);
    this.purges = new PurgeBroadcast(loop, intercom, neighbours, envoys, subject, purge);
    this.standbys = new StandbyDefault(loop, intercom, neighbours, envoys, subject, propose);
    intercom.serve(REGION, neighbours::take);
    intercom.serve(ACTOR, this::askHost);
    intercom.serve(ACTOR_HERE, this::inspectHere);
  }

  /** An {@link ClusterOverview} as JSON, with so many seconds of history. Any thread may ask. */
  public CompletableFuture<byte[]> overview(int historyS) {
    int periods = Math.clamp(historyS * 1000L / MetricsInterval.MS, 2, MetricsInterval.KEPT);
    return render(
        () ->
            envoys.askAllThatRun(REGION, periods).thenCombine(standbys.problem(), this::overview));
  }

  /** See {@link GoneBroadcast#tell}. */
  public CompletableFuture<Integer> declareGone(GoneWord word) {
    return gone.tell(word);
  }

  /** See {@link PurgeBroadcast}. */
  public CompletableFuture<List<String>> purge(int shard, Map<Integer, Long> marks) {
    return purges.ask(shard, marks);
  }

  /** Tells the region's nodes not to miss this one. Any thread may. */
  public void announceDrained() {
    loop.execute(neighbours::announceDrained);
  }

  /** A {@link DeadLetterScan.Page} as JSON. Any thread may ask. */
  public CompletableFuture<byte[]> deadLetterSenders(String after) {
    return render(() -> letters.ofCluster(after));
  }

  /** A {@link StuckTaskScan.Page} as JSON. Any thread may ask. */
  public CompletableFuture<byte[]> stuckTasks(String id, boolean drop) {
    return render(() -> tasks.ofCluster(new StuckTaskScan.Order(id, drop, null)));
  }

  /** The same, of the unfinished tasks of one {@code Type.method}. */
  public CompletableFuture<byte[]> unfinishedTasks(String method) {
    return render(() -> tasks.ofCluster(new StuckTaskScan.Order("", false, method)));
  }

  /** An {@link InspectionResponse} as JSON. Any thread may ask. */
  public CompletableFuture<byte[]> inspect(String typeName, String key) {
    ActorType<?> type = subject.catalog().type(typeName);
    if (type == null) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "there is no actor type \"" + typeName + "\"; use one of " + typeNames()));
    }
    ActorId actor = ActorId.of(type.id(), key);
    if (actor.keyBytes() == 0 || actor.keyBytes() > Limits.KEY_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("give a key of 1 to " + Limits.KEY_BYTES + " bytes"));
    }
    return render(
        () ->
            envoys
                .askAll(ACTOR, new Named(typeName, key))
                .thenApply(
                    words ->
                        words.stream()
                            .map(
                                it ->
                                    new InspectionResponse.Region(
                                        it.region(), it.answer().orElse(null)))
                            .toList())
                .thenCombine(
                    subject.topology(),
                    (regions, topology) -> InspectionResponse.of(type, actor, topology, regions)));
  }

  private CompletableFuture<byte[]> render(Supplier<CompletableFuture<?>> report) {
    if (!seats.tryAcquire()) {
      return CompletableFuture.failedFuture(new IllegalStateException("too many reports are due"));
    }
    return report
        .get()
        .thenApplyAsync(StatusJson::write, loop::execute)
        .whenComplete((_, _) -> seats.release());
  }

  private ClusterOverview overview(
      List<RemoteRegionPoller.Word<ClusterOverview.Report>> words,
      Optional<ClusterOverview.Problem> ofStandbys) {
    NodeConfig config = subject.config();
    List<ClusterOverview.Region> regions =
        words.stream()
            .map(
                it ->
                    new ClusterOverview.Region(
                        it.region(), it.standing(), it.answer().orElse(null), it.standby()))
            .toList();
    return new ClusterOverview(
        config.cluster(),
        config.name(),
        config.region(),
        loop.wallMs(),
        typeNames(),
        Stream.concat(ClusterDiagnosis.of(config.region(), regions).stream(), ofStandbys.stream())
            .toList(),
        regions,
        ClusterOverview.groupsOf(regions));
  }

  private List<String> typeNames() {
    return subject.catalog().types().stream().map(ActorType::name).toList();
  }

  private CompletableFuture<InspectionResponse.Sighting> askHost(Named named) {
    return hostOf(named)
        .thenComposeAsync(
            host -> intercom.ask(host, ACTOR_HERE, named, RegionPoller.PATIENCE_MS), loop::execute)
        .thenApply(Optional::orElseThrow);
  }

  private CompletableFuture<InspectionResponse.Sighting> inspectHere(Named named) {
    return hostOf(named)
        .thenCompose(
            host -> {
              CompletableFuture<InspectionResponse.Sighting> found = new CompletableFuture<>();
              Consumer<ActorInspection> tell =
                  it ->
                      found.complete(new InspectionResponse.Sighting(subject.config().name(), it));
              MetricsHistory recorder = subject.recorders().get(host.endpoint());
              recorder.loop().execute(() -> recorder.host().inspect(idOf(named), tell));
              return found;
            });
  }

  /** Fails if the shard has no owner just now, or this node's build lacks the type. */
  private CompletableFuture<Address> hostOf(Named named) {
    return subject
        .routesLoop()
        .submit(() -> Objects.requireNonNull(subject.routes().owner(idOf(named).shard())));
  }

  private ActorId idOf(Named named) {
    return ActorId.of(Objects.requireNonNull(subject.catalog().type(named.type)).id(), named.key);
  }
}
