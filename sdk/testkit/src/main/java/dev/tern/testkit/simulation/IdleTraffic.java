package dev.tern.testkit.simulation;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimNetwork.Traffic;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * What the nodes of a cluster send to one another when nobody calls. Store requests are not
 * counted.
 *
 * @param peers how many different hosts a node sent to
 */
public record IdleTraffic(
    int nodes,
    LongSummaryStatistics messagesPerS,
    LongSummaryStatistics bytesPerS,
    LongSummaryStatistics peers) {
  private static final int REGIONS = 5;
  private static final long START_WITHIN_MS = 120_000;
  private static final long SETTLE_MS = 60_000;
  private static final long WATCH_S = 10;

  /** Starts five regions of one-loop nodes, lets them settle, and watches them for ten seconds. */
  public static IdleTraffic measure(long seed, int nodesPerRegion) {
    World world = new World(seed);
    SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    for (int region = 1; region <= REGIONS; region++) {
      cluster.start(
          new RegionShape(
              "region" + region, nodesPerRegion, 1, Math.ceilDiv(nodesPerRegion, 12), 1 << 20));
    }
    if (!cluster.awaitReady(START_WITHIN_MS)) {
      throw new Violation("Progress", "the nodes were not all ready within two minutes");
    }
    world.runForMs(SETTLE_MS);
    cluster.nodes().forEach(node -> node.takeTraffic());
    world.runForMs(WATCH_S * 1000);
    List<Traffic> traffic =
        cluster.nodes().stream().flatMap(node -> node.takeTraffic().stream()).toList();
    return new IdleTraffic(
        traffic.size(),
        traffic.stream().mapToLong(it -> it.messages() / WATCH_S).summaryStatistics(),
        traffic.stream().mapToLong(it -> it.bytes() / WATCH_S).summaryStatistics(),
        traffic.stream().mapToLong(Traffic::peers).summaryStatistics());
  }

  @Override
  public String toString() {
    return "%d idle nodes. Each sends %s messages/s and %s bytes/s, to %s peers."
        .formatted(nodes, range(messagesPerS), range(bytesPerS), range(peers));
  }

  private static String range(LongSummaryStatistics values) {
    return "%.0f (at most %d)".formatted(values.getAverage(), values.getMax());
  }
}
