package dev.tern.server;

import dev.tern.server.config.NodeConfig;
import dev.tern.server.http.Gateway;
import dev.tern.server.sight.PurgeBroadcast.PurgeOrder;
import dev.tern.server.sight.PurgeBroadcast.PurgeReport;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.store.raft.node.ReplicaPurge.PurgeProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** This node's part in an erasure: it purges its replica, and names the data that it cannot. */
record NodePurge(NodeConfig config, NodeComponents parts, Supplier<DiskStatus> disk) {
  CompletableFuture<PurgeReport> advance(PurgeOrder order) {
    Gateway first = parts.gateways().getFirst();
    return first
        .endpoint()
        .submit(() -> first.routes().region())
        .thenCompose(
            region ->
                parts.store() instanceof StoreNode store && config.store().postgresUrl() == null
                    ? store.purge(order.shard(), order.marks().getOrDefault(region, Long.MAX_VALUE))
                    : CompletableFuture.completedFuture(new PurgeProgress("", List.of())))
        .thenApply(this::report);
  }

  private PurgeReport report(PurgeProgress own) {
    List<String> left = new ArrayList<>();
    if (!own.left().isEmpty()) {
      left.add(config.name() + " " + own.left());
    }
    for (String folder : disk.get().kept()) {
      left.add("%s has kept %s aside, which only you may delete".formatted(config.name(), folder));
    }
    if (config.store().postgresUrl() != null) {
      left.add("the files of " + config.region() + " are PostgreSQL's, which Tern cannot purge");
    }
    return new PurgeReport(config.address(), left, own.members());
  }
}
