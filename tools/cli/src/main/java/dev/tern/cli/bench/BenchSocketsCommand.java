package dev.tern.cli.bench;

import dev.tern.bench.run.ClusterSizing;
import dev.tern.bench.sockets.SocketLoad;
import dev.tern.bench.sockets.SocketPlan;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tern bench-sockets}. */
@Command(
    name = "bench-sockets",
    description = {
      "Play over WebSocket, with idempotency keys, on a fresh local cluster or on running nodes.",
      "Exits with 0 only if every answer is right, and 99%% in each 10 s take at most 20 ms."
    },
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli fills in the spec.
public final class BenchSocketsCommand implements Callable<Integer> {
  private static final int FRESH_NODES = 3;

  @Parameters(
      arity = "0..*",
      paramLabel = "URL",
      description =
          "Every node of a running region that hosts the sample, as in http://127.0.0.1:7101.")
  List<URI> nodes = new ArrayList<>();

  @Option(names = "--players", paramLabel = "N", description = "Sockets, over all the nodes.")
  int players = 3000;

  @Option(names = "--rate", paramLabel = "N", description = "Calls a second, over all the nodes.")
  int rate = 3000;

  @Option(names = "--warm-up", paramLabel = "S", description = "Checked, but not timed.")
  int warmUpS = 30;

  @Option(names = "--seconds", paramLabel = "S", description = "How long to measure.")
  int seconds = 60;

  @Option(
      names = "--storm-at",
      paramLabel = "S",
      description = "When half of the players reconnect at once; -1 for never.")
  int stormAtS = -1;

  @Option(
      names = "--from",
      paramLabel = "ADDRESS",
      description = "A local address to connect from; each has ports for some 28,000 a node.")
  List<InetAddress> sources = new ArrayList<>();

  @Option(names = "--threads", paramLabel = "N", description = "For each half of the players.")
  int threads = 2;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "How many of the nodes take players; 0 for all.")
  int gateways;

  @Option(names = "--loops", paramLabel = "N", description = "Host loops in each fresh node.")
  int loops = 1;

  @Option(names = "--heap-mib", paramLabel = "MIB", description = "The heap of each fresh node.")
  int heapMib = 2048;

  @Option(
      names = "--jvm-option",
      paramLabel = "FLAG",
      description = "A flag for each fresh node's JVM. May be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A fresh cluster's data goes in a folder under this one, until the end.")
  Path parent = Path.of("/var/tmp");

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (threads < 1 || rate < 1 || warmUpS < 0 || seconds <= Math.max(0, stormAtS)) {
      throw wrong("--threads, --rate and --seconds must be 1 or more, and the storm within them");
    }
    int allNodes = nodes.isEmpty() ? FRESH_NODES : nodes.size();
    int taking = gateways == 0 ? allNodes : gateways;
    if (taking < 1 || taking > allNodes) {
      throw wrong("--gateways must be from 0 to " + allNodes);
    }
    if (players < 2 * threads * taking) {
      throw wrong("--players must be at least " + 2 * threads * taking);
    }
    nodes.forEach(this::requireOpen);
    var plan = new SocketPlan(taking, sources, players, rate, warmUpS, seconds, stormAtS, threads);
    boolean passed =
        nodes.isEmpty()
            ? runOnFreshCluster(plan)
            : new SocketLoad(plan, nodes, null, this::say).run();
    say(passed ? "PASSED" : "FAILED");
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean runOnFreshCluster(SocketPlan plan) throws IOException, InterruptedException {
    ClusterSpec spec =
        ClusterSpec.builder()
            .regions(1, FRESH_NODES, loops, heapMib)
            .basePort(ClusterSpec.freeBasePort())
            .jvmOptions(
                Stream.concat(ClusterSizing.CLAIMED_HEAP.stream(), jvmOptions.stream()).toList())
            .settings(Map.of("network.max_sockets", players))
            .attached(true)
            .build();
    Path folder = parent.resolve("tern-bench-" + ProcessHandle.current().pid());
    LocalCluster cluster = LocalCluster.create(folder, spec);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::destroy));
    try {
      say("starting in " + folder + ": " + ClusterSizing.describe(spec.regions()));
      cluster.up();
      return new SocketLoad(
              plan, cluster.nodes().stream().map(LocalNode::http).toList(), folder, this::say)
          .run();
    } finally {
      cluster.destroy();
    }
  }

  private void requireOpen(URI node) {
    if (!"http".equals(node.getScheme()) || node.getPort() < 0) {
      throw wrong(node + " is not the address of an open node; write it as http://HOST:PORT");
    }
  }

  private void say(String line) {
    command.commandLine().getOut().println(line);
  }

  private ParameterException wrong(String why) {
    return new ParameterException(command.commandLine(), why);
  }
}
