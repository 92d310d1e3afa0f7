package dev.tern.server;

import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.cluster.NodeBuild;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Protocol;
import dev.tern.core.quarantine.StuckRunReporter;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.NodeConfig.Role;
import dev.tern.server.guard.RunningMethod;
import dev.tern.server.http.Gateway;
import dev.tern.server.rehearsal.Rehearsals;
import dev.tern.server.sight.StallMonitor;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.IdentityMismatch;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What runs on a node, by its roles.
 *
 * @param gateways the host loops, or on a node with none, one loop that only passes calls on
 * @param httpLoops one beside each host loop, or that same lone one. They run no actor, so they can
 *     refuse in time what a host is too busy to answer.
 */
record NodeComponents(
    List<HostLoop> hosts,
    IdentityAgent identity,
    @Nullable StoreNode store,
    List<Gateway> gateways,
    List<Gateway> httpLoops,
    Endpoint storeLoop) {
  /** Not 0, or the region's hosts would take this node's gateway for one of them. */
  private static final int GATEWAY_ENDPOINT = 1001;

  private static final int FIRST_HTTP_ENDPOINT = 2000;

  private static final long CATCH_UP_POLL_MS = 200;

  /** With a {@code guest}, the store runs already. */
  static NodeComponents start(
      NodeConfig config,
      Transport transport,
      Catalog catalog,
      Path storeFolder,
      StoreKind backing,
      NodeBuild build,
      StallMonitor stalls,
      @Nullable GuestMirror guest) {
    Endpoint loop = guest != null ? guest.loop() : transport.endpoint(StoreSettings.ENDPOINT);
    StoreSettings settings =
        config
            .store()
            .settingsOf(new StoreSettings.Node(config.name(), config.zone(), loop.address()));
    Supplier<StoreNode> open =
        () ->
            StoreNode.start(
                storeFolder, loop, loop, settings, backing.forFounding(), stalls::synced);
    StoreNode store;
    if (guest != null) {
      guest.onSync().set(stalls::synced);
      store = guest.store();
    } else {
      store = config.is(Role.STORE) ? await(loop.submit(open)) : null;
    }
    IdentityAgent identity =
        store != null
            ? store.identity()
            : await(loop.submit(() -> startIdentity(storeFolder, loop, settings, backing)));
    backing.follow(identity);
    AtomicBoolean caughtUp = new AtomicBoolean();
    loop.execute(() -> noteCatchUp(loop, store, caughtUp));
    StoreForkGuard forks = new StoreForkGuard(store);
    if (!config.is(Role.HOST)) {
      loop.execute(() -> forks.tellOnceFound(loop, config.seeds()));
    }
    List<CompletableFuture<HostLoop>> starting =
        IntStream.range(0, config.is(Role.HOST) ? config.host().loops() : 0)
            .mapToObj(
                id ->
                    HostLoop.start(
                        transport.endpoint(id, config.host().lingerNanos()),
                        config,
                        catalog,
                        backing,
                        identity,
                        build,
                        () -> caughtUp.get() && !Rehearsals.pending(),
                        forks))
            .toList();
    List<HostLoop> hosts = starting.stream().map(CompletableFuture::join).toList();
    List<Gateway> gateways =
        hosts.isEmpty()
            ? List.of(startGateway(config, transport))
            : hosts.stream().map(HostLoop::gateway).toList();
    List<Gateway> httpLoops =
        hosts.isEmpty()
            ? gateways
            : hosts.stream().map(it -> startHttpLoop(it, transport)).toList();
    loop.onTurn(stalls.watchLoop("store"));
    for (HostLoop host : hosts) {
      Endpoint own = host.endpoint();
      own.onTurn(stalls.watchLoop("host " + own.id()));
      stalls.watchHost(host.host().stats());
    }
    for (Gateway gateway : httpLoops) {
      Endpoint own = gateway.endpoint();
      own.onTurn(stalls.watchLoop("http " + own.id()));
    }
    return new NodeComponents(hosts, identity, store, gateways, httpLoops, loop);
  }

  private static void noteCatchUp(Endpoint loop, @Nullable StoreNode store, AtomicBoolean done) {
    if (store == null || store.ready()) {
      done.set(true);
    } else {
      loop.scheduleMs(CATCH_UP_POLL_MS, () -> noteCatchUp(loop, store, done));
    }
  }

  private static IdentityAgent startIdentity(
      Path folder, Endpoint loop, StoreSettings settings, StoreKind backing) {
    try {
      return new IdentityAgent(
          folder, loop, loop, settings, Thread.ofPlatform().daemon()::start, backing.forFounding());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the folder " + folder, e);
    }
  }

  private static <T> T await(CompletableFuture<T> start) {
    try {
      return start.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IdentityMismatch
          || e.getCause() instanceof UncheckedIOException) {
        throw new BadConfig(String.valueOf(e.getCause().getMessage()), e);
      }
      throw e;
    }
  }

  private static Gateway startGateway(NodeConfig config, Transport transport) {
    Endpoint loop = transport.endpoint(GATEWAY_ENDPOINT);
    return loop.submit(() -> gateway(loop, new RemoteRoutes(loop, loop, config.seeds()))).join();
  }

  private static Gateway startHttpLoop(HostLoop host, Transport transport) {
    Endpoint beside = host.endpoint();
    Endpoint loop = transport.endpoint(FIRST_HTTP_ENDPOINT + beside.id());
    Routes routes = beside.submit(() -> new MirroredRoutes(host.membership(), beside, loop)).join();
    return loop.submit(() -> gateway(loop, routes)).join();
  }

  private static Gateway gateway(Endpoint loop, Routes routes) {
    Caller caller = Caller.forGateway(loop, loop, routes);
    loop.listen(Protocol.CALL, (_, message) -> caller.receive(CallMessage.read(message)));
    return new Gateway(loop, caller, routes);
  }

  /** Asks every host a question, each on its own loop. */
  <T> CompletableFuture<List<T>> askHosts(Function<HostLoop, T> question) {
    List<CompletableFuture<T>> answers =
        hosts.stream().map(host -> host.endpoint().submit(() -> question.apply(host))).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  /** Has the region ban a method whose run cannot be stopped. It waits for no host's loop. */
  void condemn(RunningMethod run) {
    storeLoop.execute(
        () -> distressCalls().condemn(storeLoop, storeLoop, run.actor(), run.method()));
  }

  /** The same for a few seconds, while the run may yet end. */
  void suspect(RunningMethod run) {
    storeLoop.execute(
        () -> distressCalls().suspect(storeLoop, storeLoop, run.actor(), run.method()));
  }

  /** Takes that back. */
  void pardon(RunningMethod run, StuckRuns stuck) {
    stuck.free(run, storeLoop, () -> distressCalls().pardon(storeLoop, run.actor(), run.method()));
  }

  /** Bans the method on this node's hosts, which need know no other yet. */
  void condemnHere(RunningMethod run) {
    for (HostLoop each : hosts) {
      each.endpoint()
          .execute(() -> each.host().quarantine().condemnHere(run.actor(), run.method()));
    }
  }

  private StuckRunReporter distressCalls() {
    return hosts.getFirst().host().quarantine().distressCalls();
  }

  /** Likewise for the caller of a run that may have left the heap full. False if none has run. */
  boolean blameLeak() {
    if (hosts.stream().noneMatch(it -> it.host().quarantine().distressCalls().mayHaveLeaked())) {
      return false;
    }
    storeLoop.execute(
        () ->
            hosts.forEach(
                it -> it.host().quarantine().distressCalls().blameLeak(storeLoop, storeLoop)));
    return true;
  }

  CompletableFuture<Void> drainHosts() {
    return CompletableFuture.allOf(
        hosts.stream().map(HostLoop::drain).toArray(CompletableFuture<?>[]::new));
  }

  /** Why the region's store may not be the latest, and what to do about it. */
  Optional<String> storeDoubt() {
    return hosts.stream()
        .map(it -> it.membership().storeTrust().problem())
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  /** What the directory's check has long been waiting for, and what to do about it. */
  Optional<String> directoryWait() {
    return hosts.stream()
        .map(it -> it.membership().directoryCheck().problem())
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  DiskStatus disk() {
    return store == null ? DiskStatus.WELL : store.disk();
  }

  Map<String, ReplicaHealth> replicas() {
    return store == null ? Map.of() : new TreeMap<>(store.health());
  }
}
