package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * A region grows and shrinks under load. {@code -Dtern.growth.nodes=12} makes it larger, and adds a
 * case with a standby.
 */
class GrowthIT {
  private static final String REGION = "virginia";
  private static final int NODES = Integer.getInteger("tern.growth.nodes", 6);

  private final TestCluster cluster = new TestCluster(GrowthIT.class);
  private final SingleLoad load = new SingleLoad(keys("log", 24));

  @AfterEach
  void destroy() throws IOException {
    try (cluster) {
      load.close();
    }
  }

  @Test
  void groupsComeAndGoWithTheNodesThroughKills() {
    up("--regions 1");
    grow();
    report("while it grew");
    List<String> staying = names().subList(0, 3);
    List<String> leaving = names().subList(3, NODES);
    CompletableFuture<?> drained =
        CompletableFuture.runAsync(() -> drain(leaving), Thread.ofVirtual()::start);
    awaitLogged("DRAINING=");
    for (String node : staying) {
      cluster.run("fault kill " + node);
      cluster.local().start(node);
      cluster.local().awaitReady(node);
    }
    drained.join();
    awaitGroups(1);
    report("with the kills");
    load.assertLinearizable(cluster.java(REGION));
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.growth.nodes", matches = "\\d+")
  void theStandbyFollowsAndIsPromotedInMidMove() {
    up("--regions 3");
    cluster.run("standby on");
    until("a marked append", () -> mark("first"), Reply::served);
    grow();
    drain(names().subList(3, NODES));
    awaitGroups(1);
    report("while it grew and shrank");
    load.assertLinearizable(cluster.java(REGION));
    addNodes();
    awaitLogged("{OPEN=[0, " + Integer.highestOneBit(NODES / 3));
    List<String> marked = keys("marked", 30);
    Patience.together(marked, key -> until("a marked append", () -> mark(key), Reply::served));
    cluster.run("promote " + REGION);
    awaitGroups(1);
    for (String key : marked) {
      assertThat(
              until("a read", () -> cluster.http(REGION).getFirst().entries(key), Reply::served)
                  .entries())
          .containsExactly(key);
    }
  }

  private Reply mark(String key) {
    return cluster.http(REGION).getFirst().update("SingleLog/" + key + "/appendSurviving", key);
  }

  private void up(String shape) {
    cluster.run(
        "up " + shape + " --loops 1 --heap-mib 256 --base-port " + ClusterSpec.freeBasePort());
    load.begin(cluster.java(REGION)).callers(List.of(cluster.java(REGION)), 300);
  }

  private void grow() {
    addNodes();
    awaitGroups(Integer.highestOneBit(NODES / 3));
    awaitLogged("shards have moved out of shards-" + (Integer.highestOneBit(NODES / 3) / 2 - 1));
  }

  private void addNodes() {
    Patience.together(keys("node", NODES - 3), _ -> cluster.local().growth().addNode(REGION));
  }

  private void drain(List<String> nodes) {
    Patience.together(nodes, node -> cluster.run("region drain-node " + node));
  }

  private List<String> names() {
    return cluster.local().nodes(REGION).stream().map(LocalNode::name).toList();
  }

  private void awaitGroups(int count) {
    until(
        count + " groups",
        () -> cluster.attempt("status --json").output().replaceAll("\\s", ""),
        it -> it.matches(".*\"storeGroups\":\\{[^}]*\"" + REGION + "\":" + count + "[,}].*"));
  }

  private void awaitLogged(String text) {
    until(
        "a node to log " + text,
        () -> cluster.local().nodes(REGION).stream().anyMatch(it -> logOf(it).contains(text)),
        it -> it);
  }

  private static String logOf(LocalNode node) {
    try {
      return Files.readString(node.log(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void report(String when) {
    System.out.printf(
        "measured: calls %s: %s, the slowest %d ms%n",
        when,
        load.attempts()
            .collect(Collectors.groupingBy(SingleLoad.Attempt::status, Collectors.counting())),
        load.attempts().mapToLong(SingleLoad.Attempt::nanos).max().orElse(0) / 1_000_000);
  }
}
