package dev.tern.server;

import dev.tern.api.spi.ActorType;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NetworkConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SecurityConfig;
import dev.tern.server.config.SocketLimit;
import dev.tern.server.guard.GuardedType;
import dev.tern.server.guard.RunningMethod;
import dev.tern.server.http.HttpServer;
import dev.tern.server.http.OperatorApi.Progress;
import dev.tern.server.rehearsal.Rehearsals;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.server.security.SubjectPrefixFile;
import dev.tern.server.sight.SpanSender;
import dev.tern.server.sight.StallMonitor;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. Several may share a JVM, each with its own ports and data folder. */
public final class TernNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TernNode.class);

  /** Leaves room for the other steps in the 60 s that operators are told to allow a stop. */
  private static final long SPARED_WITHIN_S = 20;

  private final NodeConfig config;
  private final NodeOperations operations;
  private final NodeComponents parts;
  private final NodeStandby standby;
  private final HttpServer http;
  private final StuckRuns stuckRuns;
  private final IdentityAgent identity;
  private final SeedFollower seeds;
  private final CompletableFuture<String> refusal;

  /** How to stop each thing that has started, the latest first. */
  private final Deque<Runnable> stops = new ArrayDeque<>();

  /**
   * Starts a node with the actors on the class path and in {@code host.apps}. It returns once the
   * ports are open; see {@link #awaitReady}.
   *
   * @throws BadConfig if the node cannot run as configured
   */
  public static TernNode start(NodeConfig config) {
    return start(config, AppScanner.load(config));
  }

  /** Starts a node with exactly these actors. */
  public static TernNode start(NodeConfig config, Catalog catalog) {
    SocketLimit.requireRoomFor(config.network().maxSockets());
    return new TernNode(
        SeedFollower.awaitSeeds(config),
        GuardedType.guard(catalog, config.host().runLimitMs()),
        null);
  }

  /** With a {@code guest}, it is a promoted region's node. It takes that over, even if it fails. */
  private TernNode(NodeConfig config, Catalog catalog, @Nullable GuestMirror guest) {
    this.config = config;
    GuestMirror untaken = guest;
    try {
      if (config.is(NodeConfig.Role.HOST)) {
        config.host().requireFit(Runtime.getRuntime().maxMemory());
      }
      DataFolder folder = DataFolder.open(config);
      stops.push(folder::close);
      NodeAuthentication access = new NodeAuthentication(config, catalog, folder.renamedKeys());
      stops.push(access::close);
      if (config.security() instanceof SecurityConfig security) {
        SubjectPrefixFile.checkAndNote(config.dataDir(), security.issuers());
      }
      StoreKind backing = new StoreKind(config, folder.marks());
      stops.push(backing::close);
      Transport transport = guest == null ? listen(config, access, backing) : guest.transport();
      stops.push(guest == null ? transport::close : guest::close);
      untaken = null;
      LastBuildFile build = new LastBuildFile(folder, config.host());
      StallMonitor stalls = StallMonitor.logging(config.sight().logEveryStall());
      stops.push(stalls::close);
      transport.measureLagBy(stalls::lagMicros);
      stuckRuns = new StuckRuns(folder.stuckRuns(), build.digest());
      List<RunningMethod> lastStuck = stuckRuns.takeNote();
      parts =
          NodeComponents.start(
              config, transport, catalog, folder.store(), backing, build, stalls, guest);
      lastStuck.forEach(parts::condemnHere);
      if (parts.store() != null) {
        if (guest == null) {
          stops.push(() -> await("close the replicas", parts.store().stop(), 15));
        }
        stops.push(
            () ->
                await(
                    "wait for the other replicas",
                    parts.store().awaitSpared(1000 * SPARED_WITHIN_S),
                    SPARED_WITHIN_S + 1));
      }
      if (config.sight().collector() instanceof URI collector) {
        SpanSender spans = new SpanSender(config, collector);
        stops.push(spans::close);
        parts.hosts().forEach(it -> it.traceWith(spans));
      }
      ReportRenderer reporter =
          new ReportRenderer(transport.traffic(), stalls, access::certificatesLastS);
      stops.push(reporter::close);
      identity = parts.identity();
      standby =
          NodeStandby.start(
              config,
              transport,
              parts,
              new GuestHosting(
                  catalog.schema(),
                  build.digest(),
                  (its, store) -> new TernNode(its, catalog, store)));
      stops.addLast(standby::close);
      stops.push(standby.guests()::close);
      seeds = new SeedFollower(config, this::apply);
      stops.push(seeds::close);
      operations = new NodeOperations(config, parts, standby, catalog, reporter, transport);
      http = new HttpServer(config, transport, parts.httpLoops(), access, operations);
      if (guest == null) {
        http.listenOn(config.network().httpPort());
      }
      stops.push(() -> await("finish the HTTP requests", http.finish(), 3));
      stops.push(
          () ->
              await(
                  "hand over the shards and the players",
                  CompletableFuture.allOf(http.sendPlayersAway(), operations.drainHosts()),
                  12));
      refusal =
          identity
              .mismatch()
              .applyToEitherAsync(build.refusal(), this::stopFor, Thread.ofPlatform()::start);
    } catch (RuntimeException e) {
      if (untaken != null) {
        untaken.close();
      }
      stopAll();
      throw e instanceof UncheckedIOException
          ? new BadConfig(String.valueOf(e.getMessage()), e)
          : e;
    }
    LOG.info(
        "{} listens at {}:{}, and for HTTP on port {}, with {}",
        config.name(),
        config.network().host(),
        config.network().port(),
        config.network().httpPort(),
        catalog.types().stream().map(ActorType::name).toList());
  }

  private String stopFor(String reason) {
    LOG.error("{} cannot run: {}", config.name(), reason);
    close();
    return reason;
  }

  /**
   * Completes with the reason if the node has stopped by itself, having found that its disk, its
   * settings or its database do not fit its region, or its build would lose or strand data.
   */
  public CompletableFuture<String> refusal() {
    return refusal.copy();
  }

  /**
   * Founds the region's store, and the cluster if there is none, unless this node has a store
   * already. Call it on the first of {@code store.founders}, and only when the region is meant to
   * be new: a program that calls it at every start takes an emptied disk for a new region.
   *
   * @throws BadConfig if the store cannot be founded as configured
   * @throws IllegalStateException with what it still waits for, if the time runs out
   */
  public void init(Duration limit) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      for (Progress step = ask(operations.init()); !step.done(); step = ask(operations.init())) {
        if (System.nanoTime() - startNanos > limit.toNanos()) {
          throw new IllegalStateException(config.region() + " is not founded: " + step.progress());
        }
        Thread.sleep(50);
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof IllegalArgumentException refused
          ? new BadConfig(String.valueOf(refused.getMessage()), e)
          : e;
    }
  }

  /**
   * Tells a running node that its configuration now has these as {@code store.seeds}, so that a
   * region of one node can grow with no restart. Every later start must be given them too.
   */
  public void nameStoreSeeds(List<Address> seeds) {
    identity.nameSeeds(seeds);
  }

  /** The same of {@code store.directory}, so that a second region can join with no restart. */
  public void nameStoreDirectory(List<Address> nodes) {
    identity.nameDirectory(nodes);
  }

  /** The same of {@code store.rejoins}. */
  public void nameStoreRejoins(int count) {
    identity.nameRejoins(count);
  }

  /** Waits for an answer, which a node that has stopped by itself would never give. */
  private <T> T ask(CompletableFuture<T> question) {
    CompletableFuture.anyOf(question, refusal).join();
    if (refusal.isDone()) {
      throw new BadConfig(refusal.resultNow());
    }
    return question.resultNow();
  }

  private static Transport listen(NodeConfig config, NodeAuthentication access, StoreKind backing) {
    NetworkConfig network = config.network();
    return Transport.listening(
        TransportSettings.of(config.cluster(), config.region())
            .withProxy(network.regionProxy())
            .withTls(access.nodeTls())
            .withIds(backing::ids),
        new InetSocketAddress(network.bind(), network.port()),
        network.host(),
        access);
  }

  /** Has the region quarantine a method of an actor, whose run this node could not end. */
  void condemn(RunningMethod run) {
    stuckRuns.add(run);
    parts.condemn(run);
    standby.guests().promoted().forEach(it -> it.condemn(run));
  }

  void suspect(RunningMethod run) {
    stuckRuns.add(run);
    parts.suspect(run);
    standby.guests().promoted().forEach(it -> it.suspect(run));
  }

  void pardon(RunningMethod run) {
    parts.pardon(run, stuckRuns);
    standby.guests().promoted().forEach(it -> it.pardon(run));
  }

  void noteStuckRuns() {
    stuckRuns.leaveNote();
    standby.guests().promoted().forEach(TernNode::noteStuckRuns);
  }

  boolean blameLeak() {
    return parts.blameLeak();
  }

  CompletableFuture<Void> drainHosts() {
    return operations.drainHosts();
  }

  /** Takes the settings that may change while the node runs. */
  void reconfigure(NodeConfig latest) {
    seeds.follow(latest);
  }

  private void apply(NodeConfig latest) {
    nameStoreSeeds(latest.store().seeds());
    nameStoreDirectory(latest.store().directory());
    nameStoreRejoins(latest.store().rejoins());
    standby.guests().reconfigure(latest);
  }

  /** A promoted region's node serves the other regions even while this fails. */
  void serveHttpOn(int port) {
    http.listenOn(port);
  }

  NodeComponents parts() {
    return parts;
  }

  public NodeConfig config() {
    return config;
  }

  /**
   * Waits until {@code /readyz?tentative=true} would answer 200.
   *
   * @throws BadConfig if the node has stopped by itself; see {@link #refusal}
   * @throws IllegalStateException with what the node still waits for, if the time runs out
   */
  public void awaitReady(Duration limit) throws InterruptedException {
    Rehearsals.runUnlessBegun(config);
    long startNanos = System.nanoTime();
    List<String> waits = ask(operations.waitingFor());
    while (!waits.isEmpty()) {
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        throw new IllegalStateException(config.name() + " is not ready: " + waits);
      }
      Thread.sleep(50);
      waits = ask(operations.waitingFor());
    }
  }

  /**
   * Hands the shards to other hosts, closes the WebSockets, answers the open HTTP requests, waits
   * until the store can do without it, hands over Raft leadership, and stops. A step that takes too
   * long is cut short, which costs no more than a crash would.
   */
  @Override
  public synchronized void close() {
    if (!stops.isEmpty()) {
      LOG.info("{} is stopping", config.name());
      stopAll();
      LOG.info("{} has stopped", config.name());
    }
  }

  private void stopAll() {
    while (!stops.isEmpty()) {
      stops.pop().run();
    }
  }

  static void await(String step, CompletableFuture<Void> done, long limitS) {
    try {
      done.copy().orTimeout(limitS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      LOG.warn("Could not {} within {} s ({}); stopping anyway", step, limitS, e.getMessage());
    }
  }
}
