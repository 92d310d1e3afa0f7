package dev.tern.bench.run;

import dev.tern.api.Identity;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.players.PlayerEntry;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.core.access.AccessRule;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.transport.OpenFiles;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a cluster and its generators need if its workload's sessions are real players. */
final class PlayerSetup {
  /** For sessions that have logged in and do not call yet, and sockets that have yet to close. */
  private static final double SPARE_SOCKETS = 1.05;

  private static final int GENERATORS_OTHER_FILES = 1000;

  private PlayerSetup() {}

  static Map<String, Object> onOneMachine(
      WorkloadModel world, IntUnaryOperator nodesOfRegion, Map<String, Object> others) {
    requireFiles(world, GeneratorShare.whole(world.workload().regions().size()));
    return settings(world, nodesOfRegion, "127.0.0.1", others);
  }

  static void requireFiles(WorkloadModel world, GeneratorShare part) {
    if (world.workload().sockets() == null) {
      return;
    }
    long sockets = part.regions().stream().mapToLong(it -> socketsOf(world, it)).sum() / part.of();
    if (sockets + GENERATORS_OTHER_FILES > OpenFiles.limit()) {
      throw new BadWorkload(
          "the generator needs %d open files for these players, and may have %d; lower --scale, use more generators, or raise ulimit -n"
              .formatted(sockets + GENERATORS_OTHER_FILES, OpenFiles.limit()));
    }
  }

  /**
   * Adds what lets the players in, with room for those of a zone that fails.
   *
   * @param generators the address or range from which they come, as through a load balancer
   */
  static Map<String, Object> settings(
      WorkloadModel world,
      IntUnaryOperator nodesOfRegion,
      String generators,
      Map<String, Object> others) {
    if (world.workload().sockets() == null) {
      return others;
    }
    int zones = world.workload().topology().zones();
    long ofANode = 1;
    for (int region = 0; region < world.workload().regions().size(); region++) {
      int nodes = nodesOfRegion.applyAsInt(region);
      int left = Math.max(1, nodes - Math.ceilDiv(nodes, zones));
      ofANode = Math.max(ofANode, socketsOf(world, region) / left);
    }
    Map<String, Object> settings = new TreeMap<>(others);
    long wanted = ofANode + ofANode / 4 + 100;
    settings.putIfAbsent(
        "network.max_sockets", (int) Math.min(wanted, OpenFiles.hereWith(wanted).sockets()));
    settings.putIfAbsent("limits.proxies", List.of(generators));
    settings.putIfAbsent(
        "security.rules",
        List.of(
            Map.of(
                "actor",
                AccessRule.ANY,
                "key",
                "*",
                "methods",
                List.of(AccessRule.ANY, AccessRule.MOVE, "relay"))));
    return settings;
  }

  /** Null unless the sessions are real players. */
  static @Nullable PlayerEntry entry(
      Workload workload,
      @Nullable Credentials given,
      Function<String, List<PlayerEntry.WebPort>> portsOfRegion)
      throws IOException {
    if (!(workload.sockets() instanceof Workload.PlayerSockets sockets)) {
      return null;
    }
    Credentials credentials = Objects.requireNonNull(given);
    Map<Integer, List<PlayerEntry.WebPort>> known = new ConcurrentHashMap<>();
    return new PlayerEntry(
        region ->
            known.compute(
                region,
                (_, ports) ->
                    ports == null || ports.isEmpty()
                        ? portsOfRegion.apply(workload.regions().get(region))
                        : ports),
        SslContextBuilder.forClient().trustManager(credentials.authority().toFile()).build(),
        subject ->
            credentials.token(Identity.of(subject), Duration.ofSeconds(sockets.tokenLifeS())));
  }

  static List<PlayerEntry.WebPort> portsOf(String region, LocalCluster cluster) {
    return cluster.nodes().stream()
        .filter(it -> it.region().equals(region))
        .map(it -> new PlayerEntry.WebPort(it.address(), it.httpPort()))
        .toList();
  }

  private static long socketsOf(WorkloadModel world, int region) {
    int most =
        IntStream.range(0, world.timeline().seconds())
            .map(second -> world.sessions().count(region, 1000 * second))
            .max()
            .orElse(0);
    return (long) (SPARE_SOCKETS * most);
  }
}
