package dev.tern.cli.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import dev.tern.recovery.ClusterFence;
import dev.tern.recovery.RecoveryClient;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.recovery.RegionFence;
import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The way into a cluster. A command dials as a node does, so it needs a node's certificate. */
final class ClusterConnection {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The configuration of a node in a region that runs.")
  @Nullable Path config;

  @Option(names = "--dir", paramLabel = "D", description = "Instead, a local cluster's folder.")
  @Nullable Path dir;

  /** A job that fences a region. It runs on the loop. */
  interface FencingJob<T> {
    CompletableFuture<T> start(Endpoint loop, RecoveryClient envoy, RegionFence fence);
  }

  /** Runs a job, which is given the cluster's name and an envoy, on the envoy's loop. */
  <T> T run(BiFunction<String, RecoveryClient, CompletableFuture<T>> job) {
    NodeConfig node = node();
    return run(node, (_, envoy) -> job.apply(node.cluster(), envoy));
  }

  /** The same for a job that fences a region, which it therefore does not enter by. */
  <T> T runFencing(String region, FencingJob<T> job) {
    NodeConfig node = ConfigFile.read(configFile(region));
    if (node.region().equals(region)) {
      throw new RecoveryFailed(
          "That is the configuration of a node in %s. Give that of a region which goes on."
              .formatted(region));
    }
    RegionFence fence =
        dir == null ? new CommandFence(node.cluster(), node.fence()) : this::killLocalNodes;
    return run(node, (loop, envoy) -> job.start(loop, envoy, fence));
  }

  /** The configuration of the node as which it dials. */
  NodeConfig node() {
    return ConfigFile.read(configFile(""));
  }

  /** This cluster's fence, for the machines of another. */
  ClusterFence fenceOf(String cluster) {
    return new CommandFence(cluster, node().fence());
  }

  /** A local cluster must know, or it would start the region's nodes again. */
  void noteLost(Topology topology) {
    if (dir != null) {
      LocalCluster.open(dir).growth().noteLost(topology);
    }
  }

  private CompletableFuture<Void> killLocalNodes(String region) {
    LocalCluster cluster = LocalCluster.open(requireNonNull(dir));
    return CompletableFuture.runAsync(
        () -> cluster.faults().killRegion(region), Thread::startVirtualThread);
  }

  private static <T> T run(
      NodeConfig node, BiFunction<Endpoint, RecoveryClient, CompletableFuture<T>> job) {
    try (NodeAuthentication access = new NodeAuthentication(node, new Catalog(List.of()));
        Transport transport =
            Transport.client(
                TransportSettings.of(node.cluster(), node.region())
                    .withProxy(node.network().regionProxy())
                    .withTls(access.nodeTls()))) {
      Endpoint loop = transport.endpoint(0);
      return loop.submit(
              () ->
                  job.apply(
                      loop, new RecoveryClient(loop, loop, node.seeds(), System.err::println)))
          .thenCompose(outcome -> outcome)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RecoveryFailed failed ? failed : e;
    }
  }

  private Path configFile(String notIn) {
    if (config != null) {
      return config;
    }
    LocalCluster cluster = LocalCluster.open(requireNonNull(dir));
    List<LocalNode> others =
        cluster.nodes().stream().filter(node -> !node.region().equals(notIn)).toList();
    // After a restart they may all be waiting for the very region that is to be given up.
    Stream<LocalNode> waiting =
        others.stream().filter(node -> !notIn.isEmpty() && node.state() == NodeState.RUNNING);
    return others.stream()
        .filter(node -> cluster.isReady(node.name()))
        .findFirst()
        .or(waiting::findFirst)
        .map(node -> cluster.configFile(node.name()))
        .orElseThrow(
            () ->
                new RecoveryFailed(
                    "No node in %s%s is ready. Start the cluster with 'tern up'."
                        .formatted(dir, notIn.isEmpty() ? "" : " outside " + notIn)));
  }
}
