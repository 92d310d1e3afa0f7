package dev.tern.server.sight;

import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.ShippingProgress;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.transport.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The node that is looked at. Any thread may use it.
 *
 * @param recorders one for each host loop
 * @param routes what the node knows of its region, to be read only on {@code routesLoop}
 * @param shipping of each group that the node leads
 * @param guestWarnings what is amiss with the stores that it holds for other regions
 * @param detours for each region that the node reaches through another, that other
 * @param waitingFor what keeps the node from being ready
 * @param responses of the HTTP port, counted by status code
 */
public record ObservedNode(
    NodeConfig config,
    Catalog catalog,
    List<MetricsHistory> recorders,
    Endpoint routesLoop,
    Routes routes,
    Supplier<Map<String, ReplicaHealth>> replicas,
    IntSupplier openGroups,
    Supplier<DiskStatus> disk,
    Supplier<Map<Integer, ShippingProgress>> shipping,
    Supplier<List<String>> guestWarnings,
    Supplier<Map<String, String>> detours,
    Supplier<CompletableFuture<List<String>>> waitingFor,
    Map<Integer, LongAdder> responses) {

  CompletableFuture<Topology> topology() {
    return routesLoop.submit(routes::topology);
  }

  /** Asks every recorder a question, each on its own loop. */
  <T> CompletableFuture<List<T>> ask(Function<MetricsHistory, T> question) {
    return all(recorders.stream().map(it -> it.loop().submit(() -> question.apply(it))).toList());
  }

  static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> answers) {
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }
}
