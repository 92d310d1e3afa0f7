package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.cli.acceptance.TestCluster.Outcome;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the commands promise to the people and tools that run them. */
class CommandLineIT {
  private final TestCluster cluster = new TestCluster(CommandLineIT.class);
  private final int basePort = ClusterSpec.freeBasePort();
  private final String up = "up --regions 1 --loops 1 --heap-mib 256 --base-port " + basePort;

  @AfterEach
  void down() throws IOException {
    cluster.close();
  }

  @Test
  void clusterJsonStaysCurrentAndMistakesAreExplained() {
    cluster.run(up + " --nodes 1");
    JsonNode node = cluster.clusterJson().at("/regions/0/nodes/0");
    assertThat(node.fieldNames()).toIterable().containsExactly("name", "pid", "http", "dataDir");
    assertThat(node.path("http").asText()).isEqualTo("http://127.0.0.1:" + basePort);
    assertThat(Path.of(node.path("dataDir").asText())).isNotEmptyDirectory();

    assertFails("up", "already up");
    assertFails("fault start virginia-1", "already running");
    assertFails(
        "fault start virginia-9", "There is no node 'virginia-9'. The nodes are: virginia-1.");
    assertFails("fault cut virginia atlantis", "There is no region 'atlantis'");
    assertFails("fault power-loss virginia-1", "--fault-shim");
    assertFails("region leave virginia", "last region");
    assertFails("region join Not_A_Name", "cannot name a region");

    cluster.killFromOutside("virginia-1");
    Patience.until(
        "the crash to show",
        () -> cluster.attempt("status").output(),
        status -> status.contains("crashed"));
    cluster.run("fault start virginia-1");
    long pid = cluster.clusterJson().at("/regions/0/nodes/0/pid").asLong();
    assertThat(pid).isNotEqualTo(node.path("pid").asLong());
    assertThat(ProcessHandle.of(pid)).isPresent();

    cluster.run("down");
    cluster.run("down");
    assertThat(List.of(pid, cluster.local().emulatorPid()))
        .allSatisfy(
            each ->
                Patience.until(
                    "process " + each + " to be reaped",
                    () -> ProcessHandle.of(each),
                    found -> found.isEmpty()));
    assertFails("fault start virginia-1", "The cluster is down");
  }

  @Test
  void aPortInUseIsNamedAndNothingIsLeftBehind() throws IOException {
    try (var squatter = new ServerSocket(basePort + 1, 1, InetAddress.getLoopbackAddress())) {
      assertFails(up, "Port " + squatter.getLocalPort() + ", which virginia-2 needs, is in use");
    }
    assertFails("status", "There is no cluster in");
  }

  @Test
  void aMissingAppIsNamed() {
    assertFails(up + " --app no-such.jar", "no-such.jar");
  }

  @Test
  void aNodeIsAddedAndAnotherDrainedUnderLoad() {
    cluster.run(up + " --nodes 3");
    JavaEntrance client = cluster.java("virginia");
    try (SingleLoad load =
        new SingleLoad(keys("log", 48)).begin(client).callers(List.of(client), 30)) {
      Times.report("a node is added", Times.nanosOf(() -> cluster.run("region add-node virginia")));
      Times.report(
          "a node is drained", Times.nanosOf(() -> cluster.run("region drain-node virginia-1")));
      assertThat(cluster.clusterJson().at("/regions/0/nodes").findValuesAsText("name"))
          .containsExactly("virginia-2", "virginia-3", "virginia-4");
      // Only if the new node really took the old one's replicas is there a majority now.
      cluster.run("fault kill virginia-2");
      load.awaitAllServedSince(System.nanoTime());
      load.assertLinearizable(client);
    }
  }

  private void assertFails(String command, String explanation) {
    Outcome outcome = cluster.attempt(command);
    assertThat(outcome.output()).contains(explanation).doesNotContain("\tat ");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }
}
