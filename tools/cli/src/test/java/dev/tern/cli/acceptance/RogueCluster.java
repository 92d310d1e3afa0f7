package dev.tern.cli.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.Main;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Real nodes that host the actors in {@code src/test/resources/misbehaving}. Each node has one
 * loop, so all its actors are neighbours.
 */
final class RogueCluster implements AutoCloseable {
  static final Path SOURCES = Path.of("src/test/resources/misbehaving");

  private final TestCluster cluster;
  private final Path app;

  /**
   * @param options for {@code tern up}, such as {@code --regions 1 --nodes 3}
   */
  RogueCluster(Class<?> test, String options) throws IOException {
    app = compile();
    cluster = new TestCluster(test);
    cluster.run(
        "up --loops 1 --heap-mib 256 --app %s --base-port %d %s"
            .formatted(app, ClusterSpec.freeBasePort(), options));
  }

  TestCluster cluster() {
    return cluster;
  }

  /** The folder of the actors' classes. */
  Path app() {
    return app;
  }

  /** The first node of Virginia. */
  HttpEntrance http() {
    return cluster.http("virginia").getFirst();
  }

  /** Insists through the first node of Virginia. */
  Reply insist(String path, String... arguments) {
    return insist(http(), path, arguments);
  }

  /**
   * Makes a call, whose answer stands unless it is in doubt, as after a stop that takes long on
   * busy cores. Only then is it repeated under its key, through the pauses and bans that this
   * earns.
   */
  Reply insist(HttpEntrance http, String path, String... arguments) {
    String key = UUID.randomUUID().toString();
    Predicate<Reply> open =
        it -> it.inDoubt() || (it.is(Status.TENTATIVE) && !path.endsWith("wait=tentative"));
    Reply first = http.callWithKey(key, path, arguments);
    if (!open.test(first)) {
      return first;
    }
    Supplier<Reply> repeat =
        () -> {
          Reply reply = http.callWithKey(key, path, arguments);
          if (isBan(reply)) {
            quarantine("release", "all");
          }
          return reply;
        };
    return Patience.until(
        path, repeat, it -> !open.test(it) && !it.is(Status.REFUSED) && !isBan(it));
  }

  private static boolean isBan(Reply reply) {
    return reply.is(Status.INVALID) && reply.detail().contains("quarantined");
  }

  /** Asks until it is served. The actor is given as {@code Rogue/key}. */
  int count(String actor) {
    return Patience.until(actor, () -> http().call(actor + "/count"), Reply::served).length();
  }

  /** Runs {@code tern quarantine}, and returns what it said. */
  String quarantine(String... words) {
    var line = new ArrayList<>(List.of("quarantine"));
    line.addAll(List.of(words));
    line.addAll(List.of("--dir", cluster.dir().toString()));
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exitCode =
        Main.commandLine().setOut(writer).setErr(writer).execute(line.toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isZero();
    return output.toString();
  }

  /** The logs of all nodes, one after the other. */
  String logs() {
    return cluster.local().nodes().stream().map(RogueCluster::log).collect(joining());
  }

  void assertNoNodeDied() {
    assertThat(cluster.local().crashed()).as("nodes that exited by themselves").isEmpty();
  }

  @Override
  public void close() throws IOException {
    try {
      cluster.close();
    } finally {
      FileTrees.delete(app);
    }
  }

  private static String log(LocalNode node) {
    try {
      return Files.readString(node.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path compile() throws IOException {
    Path classes = Files.createTempDirectory("tern-misbehaving-");
    var arguments = new ArrayList<>(List.of("-proc:full", "-d", classes.toString()));
    try (Stream<Path> sources = Files.list(SOURCES)) {
      sources.map(Path::toString).forEach(arguments::add);
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return classes;
  }
}
