package dev.tern.cli.bench;

import dev.tern.bench.sockets.SocketLoad;
import dev.tern.bench.sockets.SocketPlan;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
      "Play over WebSocket, with idempotency keys, on running nodes that host the sample.",
      "Exits with 0 only if every answer is right, and 99%% in each 10 s take at most 20 ms."
    },
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli fills in the spec.
public final class BenchSocketsCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "URL", description = "As in http://127.0.0.1:7101.")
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

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    if (threads < 1 || rate < 1 || warmUpS < 0 || seconds <= Math.max(0, stormAtS)) {
      throw wrong("--threads, --rate and --seconds must be 1 or more, and the storm within them");
    }
    if (players < 2 * threads * nodes.size()) {
      throw wrong("--players must be at least " + 2 * threads * nodes.size());
    }
    List<InetSocketAddress> ports = nodes.stream().map(this::portOf).toList();
    var plan = new SocketPlan(ports, sources, players, rate, warmUpS, seconds, stormAtS, threads);
    boolean passed = new SocketLoad(plan, command.commandLine().getOut()::println).run();
    command.commandLine().getOut().println(passed ? "PASSED" : "FAILED");
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private InetSocketAddress portOf(URI node) {
    if (!"http".equals(node.getScheme()) || node.getPort() < 0) {
      throw wrong(node + " is not the address of an open node; write it as http://HOST:PORT");
    }
    return new InetSocketAddress(node.getHost(), node.getPort());
  }

  private ParameterException wrong(String why) {
    return new ParameterException(command.commandLine(), why);
  }
}
