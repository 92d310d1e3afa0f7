package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.cli.acceptance.SingleLoad.Attempt;
import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes fail in every way, under load through HTTP and the Java client. Each history is
 * checked.
 */
@EnabledOnOs(OS.LINUX)
class OneRegionIT {
  private static final String REGION = "virginia";
  private static final List<String> NODES = List.of("virginia-1", "virginia-2", "virginia-3");
  private static final String ALL = String.join(" ", NODES);

  private static TestCluster cluster;
  private SingleLoad load;

  @BeforeAll
  static void up() {
    cluster = new TestCluster(OneRegionIT.class);
    String up =
        "up --regions 1 --nodes 3 --loops 2 --heap-mib 512 --fault-shim --base-port "
            + ClusterSpec.freeBasePort();
    Times.report("one region comes up", Times.nanosOf(() -> cluster.run(up)));
  }

  @AfterAll
  static void down() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startLoad(TestInfo test) {
    load =
        new SingleLoad(keys(test.getTestMethod().orElseThrow().getName(), 48))
            .begin(cluster.java(REGION))
            .callers(List.of(cluster.java(REGION)), 30)
            .callers(cluster.http(REGION), 60);
    runAWhile();
  }

  @AfterEach
  void checkHistory() {
    try (SingleLoad ended = load) {
      cluster.mend();
      runAWhile();
      ended.assertLinearizable(cluster.java(REGION));
    }
  }

  @Test
  void eachNodeIsKilledInTurn() {
    for (String node : NODES) {
      long killedNanos = System.nanoTime();
      cluster.killFromOutside(node);
      observeOutage("kill -9 of " + node, node, killedNanos);
      restart(node);
    }
  }

  @Test
  void eachNodeIsPausedInTurn() {
    for (String node : NODES) {
      long pausedNanos = System.nanoTime();
      cluster.run("fault pause " + node);
      observeOutage("SIGSTOP of " + node, node, pausedNanos);
      cluster.run("fault resume " + node);
      cluster.local().awaitReady(node);
      runAWhile();
    }
  }

  @Test
  void eachNodeIsStoppedGracefullyInTurn() {
    for (String node : NODES) {
      long stoppedNanos = System.nanoTime();
      cluster.run("fault stop " + node);
      observeOutage("SIGTERM of " + node, node, stoppedNanos);
      restart(node);
    }
  }

  @Test
  void aNodeCutOffFromItsPeersServesItsClientsNothing() {
    String node = NODES.getFirst();
    cluster.run("fault isolate " + node);
    long isolatedNanos = System.nanoTime();
    observeOutage("isolation of " + node, node, isolatedNanos);
    List<Attempt> there =
        Patience.until(
            "the isolated node to answer",
            () ->
                load.attempts()
                    .filter(
                        attempt ->
                            attempt.entrance().equals(node) && attempt.startNanos() > isolatedNanos)
                    .toList(),
            attempts -> attempts.size() >= 20);
    assertThat(there).extracting(Attempt::status).isSubsetOf(Status.REFUSED, Status.IN_DOUBT);
    Times.report("refusals by the isolated node", there.stream().map(Attempt::nanos).toList());
  }

  @Test
  void clocksAreSteppedAnHourApart() {
    cluster.run("fault clock virginia-1 3600000");
    cluster.run("fault clock virginia-2 -3600000");
    runAWhile();
    cluster.run("fault kill virginia-3");
    runAWhile();
    NODES.forEach(node -> cluster.run("fault clock " + node + " 0"));
  }

  @Test
  void allAreKilledAndRestarted() {
    NODES.forEach(cluster::killFromOutside);
    Times.report(
        "all actors answer after a restart of all nodes",
        Times.nanosOf(
            () -> {
              cluster.run("fault start " + ALL);
              load.awaitAllServedSince(System.nanoTime());
            }));
  }

  @Test
  void allLosePowerWhileSyncsAreSlow() {
    // With slow syncs there is much that is written and not yet safe, and none of it may be
    // confirmed.
    NODES.forEach(node -> cluster.run("fault slow-disk " + node + " 40"));
    runAWhile();
    cluster.run("fault power-loss " + ALL);
    NODES.forEach(node -> cluster.run("fault slow-disk " + node + " 0"));
    cluster.run("fault start " + ALL);
  }

  @Test
  void theClusterGoesDownAndComesUpOnItsData() {
    cluster.run("down");
    Times.report("one region comes up again", Times.nanosOf(() -> cluster.run("up")));
  }

  @Test
  void aReplicaReturnsWithAnEmptyDiskAndIsThenReliedOn() {
    cluster.run("fault wipe virginia-1");
    runAWhile();
    restart("virginia-1");
    cluster.run("fault kill virginia-2");
    runAWhile();
  }

  @Test
  void aReplicaReturnsWithAnEmptyDiskWhileAnotherLagsAndTheThirdIsDown() {
    confirmWithout("virginia-3");
    cluster.run("fault wipe virginia-2");
    meetWithoutTheOnlyFullReplica();
  }

  @Test
  void aReplicaReturnsWithAnOldDiskWhileAnotherLagsAndTheLeaderIsDown(@TempDir Path elsewhere) {
    Path disk = cluster.local().node("virginia-2").dataDir();
    Path old = elsewhere.resolve("old");
    cluster.run("fault kill virginia-2");
    FileTrees.copy(disk, old);
    restart("virginia-2");

    confirmWithout("virginia-3");
    FileTrees.delete(disk);
    FileTrees.copy(old, disk);
    meetWithoutTheOnlyFullReplica();
  }

  /** Leaves all three dead, and confirmed writes on only the first two. */
  private void confirmWithout(String lagging) {
    cluster.run("fault kill " + lagging);
    runAWhile();
    cluster.run("fault kill " + ALL);
  }

  /**
   * The two make a majority that lacks confirmed writes, so whatever they served would be wrong.
   */
  private void meetWithoutTheOnlyFullReplica() {
    long startedNanos = System.nanoTime();
    cluster.run("fault start virginia-2 virginia-3");
    long listeningNanos = System.nanoTime();
    sleepMs(6000);
    List<Attempt> meanwhile =
        load.attempts().filter(attempt -> attempt.startNanos() > startedNanos).toList();
    assertThat(meanwhile).isNotEmpty().noneMatch(attempt -> attempt.status() == Status.CONFIRMED);
    Times.report(
        "refusals with no quorum",
        meanwhile.stream()
            .filter(
                attempt ->
                    attempt.startNanos() > listeningNanos
                        && !attempt.entrance().equals("virginia-1"))
            .map(Attempt::nanos)
            .toList());
  }

  private void observeOutage(String fault, String node, long beganNanos) {
    long inForceNanos = System.nanoTime();
    Times.report(
        "all actors answer after " + fault,
        inForceNanos - beganNanos + load.awaitAllServedSince(inForceNanos));
    runAWhile();
    List<Attempt> elsewhere =
        load.attempts()
            .filter(attempt -> attempt.endNanos() > beganNanos && !attempt.entrance().equals(node))
            .toList();
    assertThat(elsewhere)
        .as("calls that reached a running node")
        .noneMatch(attempt -> attempt.status() == Status.UNANSWERED);
    long failed =
        elsewhere.stream().filter(attempt -> attempt.status() != Status.CONFIRMED).count();
    Times.report(
        "  answers meanwhile (" + failed + " not served)",
        elsewhere.stream().map(Attempt::nanos).toList());
  }

  private void restart(String node) {
    Times.report(
        "  " + node + " is ready again",
        Times.nanosOf(
            () -> {
              cluster.run("fault start " + node);
              cluster.local().awaitReady(node);
            }));
    runAWhile();
  }

  private void runAWhile() {
    load.awaitAllServedSince(System.nanoTime());
    sleepMs(500);
  }
}
