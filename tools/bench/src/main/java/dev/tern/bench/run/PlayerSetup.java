package dev.tern.bench.run;

import dev.tern.api.Identity;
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
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a local cluster needs if its workload's sessions are real players. */
final class PlayerSetup {
  /** For sessions that have logged in and do not call yet, and sockets that have yet to close. */
  private static final double SPARE_SOCKETS = 1.05;

  private static final int GENERATORS_OTHER_FILES = 1000;

  private PlayerSetup() {}

  /** Adds what lets the players in, with room for those of a zone that fails. */
  static Map<String, Object> settings(
      WorkloadModel world, IntUnaryOperator nodesOfRegion, Map<String, Object> others) {
    if (world.workload().sockets() == null) {
      return others;
    }
    int zones = world.workload().topology().zones();
    long ofAll = 0;
    long ofANode = 1;
    for (int region = 0; region < world.workload().regions().size(); region++) {
      long sockets = (long) (SPARE_SOCKETS * mostSessions(world, region));
      int nodes = nodesOfRegion.applyAsInt(region);
      ofAll += sockets;
      ofANode = Math.max(ofANode, sockets / Math.max(1, nodes - Math.ceilDiv(nodes, zones)));
    }
    if (ofAll + GENERATORS_OTHER_FILES > OpenFiles.limit()) {
      throw new BadWorkload(
          "the generator needs %d open files for these players, and may have %d; lower --scale, or raise ulimit -n"
              .formatted(ofAll + GENERATORS_OTHER_FILES, OpenFiles.limit()));
    }
    Map<String, Object> settings = new TreeMap<>(others);
    long wanted = ofANode + ofANode / 4 + 100;
    settings.putIfAbsent(
        "network.max_sockets", (int) Math.min(wanted, OpenFiles.hereWith(wanted).sockets()));
    // All come from one address, as through a load balancer.
    settings.putIfAbsent("limits.proxies", List.of("127.0.0.1"));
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
  static @Nullable PlayerEntry entry(Workload workload, LocalCluster cluster) throws IOException {
    if (!(workload.sockets() instanceof Workload.PlayerSockets sockets)) {
      return null;
    }
    Credentials credentials = Objects.requireNonNull(cluster.credentials());
    Map<Integer, List<PlayerEntry.WebPort>> known = new ConcurrentHashMap<>();
    return new PlayerEntry(
        region ->
            known.compute(
                region,
                (_, ports) ->
                    ports == null || ports.isEmpty()
                        ? portsOf(workload.regions().get(region), cluster)
                        : ports),
        SslContextBuilder.forClient().trustManager(credentials.authority().toFile()).build(),
        subject ->
            credentials.token(Identity.of(subject), Duration.ofSeconds(sockets.tokenLifeS())));
  }

  private static List<PlayerEntry.WebPort> portsOf(String region, LocalCluster cluster) {
    return cluster.nodes().stream()
        .filter(it -> it.region().equals(region))
        .map(it -> new PlayerEntry.WebPort(it.address(), it.httpPort()))
        .toList();
  }

  private static int mostSessions(WorkloadModel world, int region) {
    return IntStream.range(0, world.timeline().seconds())
        .map(second -> world.sessions().count(region, 1000 * second))
        .max()
        .orElse(0);
  }
}
