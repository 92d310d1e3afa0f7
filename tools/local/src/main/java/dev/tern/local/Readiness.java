package dev.tern.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.server.http.OperatorApi;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Waits for nodes to come up, and says why if one does not. */
record Readiness(LocalCluster cluster) {
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final int LOG_LINES = 15;

  void await(List<String> names, Predicate<NodeAdmin> probe) {
    var waiting = new ArrayList<>(names);
    boolean done =
        Polling.until(
            LIMIT,
            () -> {
              waiting.stream().map(cluster::node).forEach(Readiness::requireAlive);
              // One slow node is enough to keep waiting, so the others need not be troubled
              // meanwhile.
              while (!waiting.isEmpty() && passes(cluster.node(waiting.getFirst()), probe)) {
                waiting.removeFirst();
              }
              return waiting.isEmpty();
            });
    if (!done) {
      LocalNode late = cluster.node(waiting.getFirst());
      throw failure(
          late,
          "is not ready after %d s, and its /readyz says %s"
              .formatted(LIMIT.toSeconds(), new NodeAdmin(late).readiness()));
    }
  }

  /** A leave may have ended while no command watched it, and its nodes are then never ready. */
  private boolean passes(LocalNode node, Predicate<NodeAdmin> probe) {
    NodeAdmin admin = new NodeAdmin(node);
    return probe.test(admin)
        || (cluster.isLeaving(node.region())
            && admin.readiness().contains(OperatorApi.REGION_LEFT));
  }

  private static void requireAlive(LocalNode node) {
    if (!node.state().holdsProcess()) {
      throw failure(node, "exited before it was ready");
    }
  }

  private static LocalClusterException failure(LocalNode node, String what) {
    return new LocalClusterException(
        "%s %s. The end of %s:%n%s".formatted(node.name(), what, node.log(), endOfLog(node)));
  }

  private static String endOfLog(LocalNode node) {
    try {
      // On a busy machine the long lines about stalls would crowd out all others.
      List<String> lines =
          new String(Files.readAllBytes(node.log()), UTF_8)
              .lines()
              .filter(it -> !it.contains("StallMonitor"))
              .toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()))
          .indent(2);
    } catch (IOException e) {
      return "  (it cannot be read)";
    }
  }
}
