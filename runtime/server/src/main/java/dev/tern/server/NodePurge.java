package dev.tern.server;

import dev.tern.core.directory.SiteDuties;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.http.Gateway;
import dev.tern.server.sight.PurgeBroadcast.PurgeOrder;
import dev.tern.server.sight.PurgeBroadcast.PurgeReport;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.node.ReplicaPurge;
import dev.tern.store.raft.node.ReplicaPurge.PurgeProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** This node's part in an erasure: it purges its replicas, and names the data that it cannot. */
record NodePurge(NodeConfig config, NodeComponents parts, GuestStores guests) {
  CompletableFuture<PurgeReport> advance(PurgeOrder order) {
    Gateway first = parts.gateways().getFirst();
    return first
        .endpoint()
        .submit(() -> Map.entry(first.routes().region(), first.routes().topology()))
        .thenComposeAsync(known -> advance(order, known.getKey(), known.getValue()));
  }

  private CompletableFuture<PurgeReport> advance(PurgeOrder order, int region, Topology topology) {
    List<CompletableFuture<PurgeProgress>> all = new ArrayList<>();
    all.add(
        parts.store() instanceof StoreNode store && config.store().postgresUrl() == null
            ? store.purge(
                order.shard(), order.marks().getOrDefault(region, ReplicaPurge.NO_MARK), false)
            : CompletableFuture.completedFuture(PurgeProgress.NO_REPLICA));
    try {
      all.addAll(guests.purge(order));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> report(region, topology, all.stream().map(CompletableFuture::join).toList()));
  }

  /** The first is of the region's own store. */
  private PurgeReport report(int region, Topology topology, List<PurgeProgress> stores) {
    List<String> left = new ArrayList<>();
    stores.stream()
        .filter(it -> !it.left().isEmpty())
        .forEach(it -> left.add(config.name() + " " + it.left()));
    for (String folder :
        Stream.concat(parts.disk().kept().stream(), guests.keptWithin()).toList()) {
      left.add("%s has kept %s aside, which only you may delete".formatted(config.name(), folder));
    }
    if (config.store().postgresUrl() != null) {
      left.add("the files of " + config.region() + " are PostgreSQL's, which Tern cannot purge");
    }
    if (topology.region(region) instanceof Topology.Region own) {
      new SiteDuties(topology, topology.siteOf(own)).beforeErasure().ifPresent(left::add);
    }
    // A guest's members bear the name of the region that it stands by for.
    List<Address> members =
        stores.stream()
            .flatMap(it -> it.members().stream())
            .map(it -> new Address(config.region(), it.host(), it.port(), 0))
            .toList();
    Map<Integer, Long> positions = stores.getFirst().positions();
    return new PurgeReport(
        config.address(),
        left,
        members,
        positions.isEmpty() ? Map.of() : Map.of(region, positions));
  }
}
