package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.cli.Main;
import dev.tern.client.TernClient;
import dev.tern.local.Credentials;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A folder for a cluster, driven by the real command line. Its logs are kept under target/. */
final class TestCluster implements AutoCloseable {
  record Outcome(int exitCode, String output) {}

  private final Path dir;
  private final Path keptLogs;
  private final Map<String, TernClient> clients = new ConcurrentHashMap<>();
  private final Thread onExit = new Thread(this::destroy);

  TestCluster(Class<?> test) {
    try {
      dir = Files.createTempDirectory("tern-" + test.getSimpleName() + "-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    keptLogs = Path.of("target", "cluster-logs").resolve(dir.getFileName());
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  Path dir() {
    return dir;
  }

  LocalCluster local() {
    return LocalCluster.open(dir);
  }

  /** Runs a command on this cluster, given as one would type it but without {@code --dir}. */
  Outcome attempt(String command) {
    var words = new ArrayList<>(List.of(command.split(" ")));
    words.addAll(1, List.of("--dir", dir.toString()));
    return execute(words);
  }

  /** Backs up what the disks of some nodes hold, which takes no {@code --dir}. */
  Outcome backUpStopped(Path to, String... nodes) {
    var words = new ArrayList<>(List.of("backup", "--to", to.toString()));
    for (String node : nodes) {
      words.addAll(List.of("--stopped", local().configFile(node).toString()));
    }
    return execute(words);
  }

  /** Declares a region lost as in production, where no local cluster does the fencing. */
  Outcome loseByConfigOf(String node, String region) {
    String config = local().configFile(node).toString();
    return execute(List.of("lose", "--config", config, region, "--accept-data-loss"));
  }

  static Outcome execute(List<String> words) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exitCode =
        Main.commandLine().setOut(writer).setErr(writer).execute(words.toArray(String[]::new));
    return new Outcome(exitCode, output.toString());
  }

  String run(String command) {
    Outcome outcome = attempt(command);
    assertThat(outcome.exitCode).as("tern %s said: %s", command, outcome.output).isZero();
    return outcome.output;
  }

  String logOf(String node) {
    try {
      return Files.readString(local().node(node).log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the node as a reboot of its machine does, so that nothing but its disk is left. */
  void powerOff(String node) {
    local().faults().fence(local().node(node).address().port());
  }

  /** Those of the nodes' data folders. */
  List<String> filesWith(String text) throws IOException {
    List<String> grep = new ArrayList<>(List.of("grep", "-rlsF", text));
    grep.addAll(clusterJson().findValuesAsText("dataDir"));
    try (var found = new ProcessBuilder(grep).start().inputReader(StandardCharsets.UTF_8)) {
      return found.lines().toList();
    }
  }

  JsonNode clusterJson() {
    try {
      return new ObjectMapper().readTree(dir.resolve("cluster.json").toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** kill -9, as an outside tool would do it: by the pid in cluster.json. */
  void killFromOutside(String node) {
    JsonNode listed =
        clusterJson().findParents("pid").stream()
            .filter(each -> each.path("name").asText().equals(node))
            .findFirst()
            .orElseThrow();
    assertThat(ProcessHandle.of(listed.path("pid").asLong()).orElseThrow().destroyForcibly())
        .isTrue();
  }

  TernClient client(String region) {
    return clients.computeIfAbsent(
        region,
        _ -> {
          TernClient.Builder client = TernClient.builder().seeds(local().seeds(region));
          if (local().spec().settings().get("cluster") instanceof String name) {
            client.cluster(name);
          }
          return (local().credentials() instanceof Credentials it
                  ? it.authorize("test", client)
                  : client)
              .connect();
        });
  }

  JavaEntrance java(String region) {
    return new JavaEntrance(client(region), region, false);
  }

  List<HttpEntrance> http(String region) {
    return local().nodes(region).stream().map(HttpEntrance::to).toList();
  }

  /**
   * Fails if a node has exited by itself, and leaves a whole cluster for the next test either way.
   */
  void mend() {
    LocalCluster cluster = local();
    List<LocalNode> crashed = cluster.crashed();
    cluster.links().heal();
    for (LocalNode node : cluster.nodes()) {
      if (node.state() == NodeState.PAUSED) {
        cluster.faults().resume(node.name());
      } else if (node.state() != NodeState.RUNNING) {
        cluster.start(node.name());
      }
      if (cluster.spec().faultShim()) {
        cluster.faults().isolate(node.name(), false);
      }
    }
    cluster.awaitServing();
    assertThat(crashed).as("nodes that exited by themselves").isEmpty();
  }

  @Override
  public void close() throws IOException {
    clients.values().forEach(TernClient::close);
    try {
      keepLogs();
    } finally {
      destroy();
      Runtime.getRuntime().removeShutdownHook(onExit);
    }
  }

  private void keepLogs() throws IOException {
    Files.createDirectories(keptLogs);
    for (LocalNode node : LocalCluster.exists(dir) ? local().nodes() : List.<LocalNode>of()) {
      if (Files.exists(node.log())) {
        Files.copy(node.log(), keptLogs.resolve(node.name() + ".log"));
      }
    }
  }

  private void destroy() {
    if (LocalCluster.exists(dir)) {
      local().destroy();
    }
    FileTrees.delete(dir);
  }
}
