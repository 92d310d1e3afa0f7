package dev.tern.server;

import dev.tern.core.cluster.Membership;
import dev.tern.core.cluster.MembershipSettings;
import dev.tern.core.cluster.NodeBuild;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.Host;
import dev.tern.core.host.HostSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.guard.HeapPressure;
import dev.tern.server.http.Gateway;
import dev.tern.server.sight.MetricsHistory;
import dev.tern.server.sight.SpanSender;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.transport.Endpoint;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** One thread that hosts shards, and all that lives on it. */
record HostLoop(
    Endpoint endpoint,
    StoreAdapters stores,
    Membership membership,
    Host host,
    MetricsHistory recorder,
    StoreProbe probe) {
  static CompletableFuture<HostLoop> start(
      Endpoint endpoint,
      NodeConfig config,
      Catalog catalog,
      StoreKind backing,
      IdentityAgent identity,
      NodeBuild build,
      BooleanSupplier caughtUp,
      StoreForkGuard forks) {
    return endpoint.submit(
        () -> wire(endpoint, config, catalog, backing, identity, build, caughtUp, forks));
  }

  private static HostLoop wire(
      Endpoint loop,
      NodeConfig config,
      Catalog catalog,
      StoreKind backing,
      IdentityAgent identity,
      NodeBuild build,
      BooleanSupplier caughtUp,
      StoreForkGuard forks) {
    StoreAdapters stores =
        StoreAdapters.connect(
            loop,
            loop,
            loop.address(),
            config.store().nodes(),
            config.store().groups(),
            StoreSettings.siteTermOf(config.store().founders()),
            config.store().directory(),
            backing::identity);
    Store store = backing.storeFor(loop, stores);
    MembershipSettings place =
        new MembershipSettings(
            loop.address(),
            config.name(),
            config.zone(),
            config.seeds(),
            config.formerRegions(),
            config.standby().atFounding(),
            config.host().silenceMs());
    Membership membership = new Membership(loop, loop, store, stores.directory(), place);
    stores.silenceOnce(forks::ranSecondDirectory);
    stores.expectRegions(() -> membership.topology().regions().size());
    HostSettings settings =
        HostSettings.defaults(config.host().memoryBytes() / config.host().loops())
            .withWorkBytes(
                config.host().workBytes(Runtime.getRuntime().maxMemory()) / config.host().loops())
            .withCommitIntervalsNanos(
                config.host().commitIntervalNanos(), config.host().longIntervalNanos())
            .withRunLimitMs(config.host().runLimitMs())
            .withLeaseMs(config.host().leaseMs())
            .withLeaveS(config.host().leaveS());
    Host host = new Host(loop, loop, store, stores.directory(), membership, catalog, settings);
    host.awaitReplicas(caughtUp);
    new HeapPressure().watch(loop, bytes -> host.giveUpMemory(bytes / config.host().loops()));
    host.quarantine().setBuildDigest(build.digest());
    // A host that cannot reach the store must not be given shards.
    Runnable start =
        () -> {
          stores.useFounding(Objects.requireNonNull(identity.store()).fixed());
          if (loop.id() == 0) {
            host.keepMarksOn(backing.marks(loop));
          }
          if (config.store().directory().stream()
              .anyMatch(it -> !it.region().equals(config.region()))) {
            membership.storeTrust().expectOtherRegions(stores.directory());
          }
          membership.start(host, build);
          forks.stopOnceFound(loop, membership.storeTrust());
        };
    var _ = identity.known().thenRunAsync(start, loop::execute);
    return new HostLoop(
        loop,
        stores,
        membership,
        host,
        new MetricsHistory(loop, membership, stores, host),
        new StoreProbe(loop, store));
  }

  void traceWith(SpanSender spans) {
    endpoint.execute(() -> host.meters().traceWith(spans.tracer(endpoint)));
  }

  /** Offers the directory a topology, once. */
  void propose(Topology next) {
    endpoint.execute(() -> stores.directory().propose(next, _ -> {}));
  }

  Gateway gateway() {
    return new Gateway(endpoint, host.caller(), membership);
  }

  /** Completes once this loop's shards are with other hosts, or none will take them. */
  CompletableFuture<Void> drain() {
    CompletableFuture<Void> drained = new CompletableFuture<>();
    endpoint.execute(() -> membership.drain(() -> drained.complete(null)));
    return drained;
  }
}
