package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A region grows and shrinks under load. {@code -Dtern.growth.nodes=24} makes it larger. */
class GrowthIT {
  private static final String REGION = "virginia";
  private static final int NODES = Integer.getInteger("tern.growth.nodes", 6);
  private static final int GROUPS = Integer.highestOneBit(NODES / 3);
  private static final int AT_ONCE = 5;
  private static final Pattern MOVED = Pattern.compile("(\\d+) shards have moved out of shards-0");

  private final TestCluster cluster = new TestCluster(GrowthIT.class);
  private final SingleLoad load = new SingleLoad(keys("log", 24));

  @AfterEach
  void destroy() throws IOException {
    try (cluster) {
      load.close();
    }
  }

  @Test
  void noCallFailsAndTheGroupsOutlastTheNodesThatCame() {
    up("--regions 1");
    cluster.local().growth().addNode(REGION);
    assertThat(cluster.attempt("status").output()).contains("no shard is stored on virginia-4");
    grow();
    report("while it grew");
    Patience.together(names().subList(3, NODES), node -> cluster.run("region drain-node " + node));
    report("until it had shrunk");
    assertThat(load.attempts().filter(it -> it.status() != Reply.Status.CONFIRMED)).isEmpty();

    names().forEach(cluster::powerOff);
    cluster.mend();
    awaitGroups();
    load.assertLinearizable(cluster.java(REGION));
  }

  @Test
  void aGrownRegionIsBackedUpErasedAndPromoted(@TempDir Path backup) throws IOException {
    up("--regions 3 --nodes 1");
    List<String> marked = keys("marked", 30);
    Patience.together(marked, key -> until("a marked append", () -> mark(key), Reply::served));
    for (String key : keys("erased", 4)) {
      // With no key, so that no result has to expire first.
      Patience.insist(() -> SingleLogRef.of(cluster.client(REGION), key).append("a-secret"));
    }
    grow();
    cluster.run("backup --to " + backup);
    keys("erased", 4)
        .forEach(it -> cluster.run("erase SingleLog/" + it + " --wait 90 --without-backups"));
    assertThat(cluster.filesWith("a-secret")).isEmpty();
    load.assertLinearizable(cluster.java(REGION));

    until("a promotion", this::promoteOrRestart, it -> it.exitCode() == 0);
    awaitGroups();
    for (String key : marked) {
      assertThat(until("a read", () -> first().entries(key), Reply::served).entries())
          .containsOnly(key);
    }
  }

  /** A standby may be given up for a while, even just as its region is powered off. */
  private TestCluster.Outcome promoteOrRestart() {
    cluster.local().nodes(REGION).stream()
        .filter(it -> it.state() != NodeState.RUNNING)
        .forEach(it -> cluster.local().start(it.name()));
    return cluster.attempt("promote " + REGION + " --accept-data-loss");
  }

  private HttpEntrance first() {
    return cluster.http(REGION).getFirst();
  }

  private Reply mark(String key) {
    return first().update("SingleLog/" + key + "/appendSurviving", key);
  }

  private void up(String shape) {
    cluster.run(
        "up " + shape + " --loops 1 --heap-mib 256 --base-port " + ClusterSpec.freeBasePort());
    load.begin(cluster.java(REGION)).callers(List.of(cluster.java(REGION)), 300);
  }

  /** Returns once the shards that stay in group 0 are all that it has. */
  private void grow() {
    while (names().size() < NODES) {
      Patience.together(
          keys("node", Math.min(AT_ONCE, NODES - names().size())),
          _ -> cluster.local().growth().addNode(REGION));
    }
    awaitGroups();
    until(
        "the shards to move",
        () ->
            names().stream()
                .flatMap(it -> MOVED.matcher(cluster.logOf(it)).results())
                .mapToInt(it -> Integer.parseInt(it.group(1)))
                .sum(),
        moved -> moved >= Limits.SHARDS - Limits.SHARDS / GROUPS);
  }

  private List<String> names() {
    return cluster.local().nodes(REGION).stream().map(LocalNode::name).toList();
  }

  private void awaitGroups() {
    until(
        GROUPS + " groups",
        () -> cluster.attempt("status --json").output().replaceAll("\\s", ""),
        it -> it.matches(".*\"storeGroups\":\\{[^}]*\"" + REGION + "\":" + GROUPS + "[,}].*"));
  }

  private void report(String when) {
    SingleLoad.Attempt slowest =
        load.attempts().max(Comparator.comparingLong(SingleLoad.Attempt::nanos)).orElseThrow();
    System.out.printf(
        "measured: calls %s: %s, the slowest %d ms, %d s before %s%n",
        when,
        load.attempts()
            .collect(Collectors.groupingBy(SingleLoad.Attempt::status, Collectors.counting())),
        slowest.nanos() / 1_000_000,
        (System.nanoTime() - slowest.startNanos()) / 1_000_000_000,
        Instant.now());
  }
}
