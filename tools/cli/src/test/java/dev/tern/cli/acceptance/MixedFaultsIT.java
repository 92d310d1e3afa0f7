package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Faults of nodes and of links, drawn at random and overlapping, while actors move between three
 * regions. It runs for as long as it is told: {@code -Dtern.mixed.rounds=20 [-Dtern.mixed.seed=N]}.
 */
@EnabledIfSystemProperty(named = "tern.mixed.rounds", matches = "\\d+")
class MixedFaultsIT {
  /**
   * Two commands, in which N stands for a node, R for all of its region, and A and B for regions.
   */
  private record Fault(String begin, String end) {}

  private static final List<Fault> OF_NODES =
      List.of(
          new Fault("kill N", "start N"),
          new Fault("stop N", "start N"),
          new Fault("wipe N", "start N"),
          new Fault("power-loss N", "start N"),
          new Fault("power-loss R", "start R"),
          new Fault("pause N", "resume N"),
          new Fault("isolate N", "isolate N --end"),
          new Fault("slow-disk N 1500", "slow-disk N 0"),
          new Fault("full-disk N", "full-disk N --end"));

  private static final List<Fault> OF_LINKS =
      List.of(
          new Fault("cut A", "heal"),
          new Fault("cut A B", "heal"),
          new Fault("cut A --one-way", "heal"),
          new Fault("cut A B --flap 0.6", "heal"),
          new Fault("degrade A B --loss-pct 5 --extra-rtt-ms 300", "restore A B"));

  private final long seed = Long.getLong("tern.mixed.seed", 1);
  private final Random random = new Random(seed);

  @Test
  void everyAnswerStaysRight() throws IOException {
    try (var cluster = new TestCluster(MixedFaultsIT.class);
        var single = new SingleLoad(keys("roaming", 30));
        var multi = new MultiLoad(keys("shared", 10))) {
      cluster.run(
          "up --regions 3 --loops 2 --heap-mib 512 --fault-shim --base-port "
              + ClusterSpec.freeBasePort());
      for (String region : cluster.local().regions()) {
        single.callers(List.of(new JavaEntrance(cluster.client(region), region, true)), 1500);
        single.callers(cluster.http(region), 300);
        multi.callers(cluster.http(region), 400);
      }
      for (int round = 0; round < Integer.getInteger("tern.mixed.rounds"); round++) {
        strike(cluster);
        cluster.mend();
        Times.report("  all actors answer again", single.awaitAllServedSince(System.nanoTime()));
      }
      single.assertLinearizable(cluster.java("virginia"));
      multi.assertOneOrder(region -> cluster.http(region).getFirst());
    }
  }

  private void strike(TestCluster cluster) {
    LocalNode node = draw(cluster.local().nodes());
    String neighbours =
        cluster.local().nodes(node.region()).stream()
            .map(LocalNode::name)
            .collect(Collectors.joining(" "));
    String a = draw(cluster.local().regions());
    String b =
        draw(cluster.local().regions().stream().filter(region -> !region.equals(a)).toList());
    Fault ofNode = draw(OF_NODES);
    Fault ofLink = draw(OF_LINKS);
    for (String step : List.of(ofLink.begin, ofNode.begin, ofNode.end, ofLink.end)) {
      String command =
          "fault "
              + step.replace("N", node.name())
                  .replace("R", neighbours)
                  .replace("A", a)
                  .replace("B", b);
      System.out.println("seed " + seed + ": " + command);
      cluster.run(command);
      sleepMs(random.nextLong(2500));
    }
  }

  private <T> T draw(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
