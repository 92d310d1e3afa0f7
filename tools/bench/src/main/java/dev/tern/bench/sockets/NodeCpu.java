package dev.tern.bench.sockets;

import dev.tern.bench.load.RunClock;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The CPU time of all the nodes' processes at the edges of each window. It is read from their
 * metrics, so they may be on other machines.
 */
final class NodeCpu {
  private static final Pattern CPU_NANOS =
      Pattern.compile("(?m)^process_cpu_time_ns_total\\S* (\\S+)$");

  private final List<URI> nodes;
  private final Map<Integer, Double> usedBySecond = new ConcurrentHashMap<>();

  NodeCpu(List<URI> nodes) {
    this.nodes = nodes;
  }

  void start(RunClock clock, int seconds) {
    Thread.ofPlatform().daemon().name("meter").start(() -> measure(clock, seconds));
  }

  /** Not a number if a node's metrics could not be read. */
  double secondsBetween(int fromS, int toS) {
    return usedBySecond.getOrDefault(toS, Double.NaN)
        - usedBySecond.getOrDefault(fromS, Double.NaN);
  }

  private void measure(RunClock clock, int seconds) {
    // The first reading runs cold code, at both ends.
    var _ = usedSeconds();
    try {
      for (int edge = 0; edge < seconds + CallWindow.SECONDS; edge += CallWindow.SECONDS) {
        int second = Math.min(edge, seconds);
        clock.sleepUntil(second * 1000.0);
        usedBySecond.put(second, usedSeconds());
      }
    } catch (InterruptedException _) {
      // The run was abandoned.
    }
  }

  private double usedSeconds() {
    return nodes.stream().mapToDouble(NodeCpu::usedSeconds).sum();
  }

  private static double usedSeconds(URI node) {
    try (InputStream metrics = node.resolve("/metrics").toURL().openStream()) {
      Matcher cpu = CPU_NANOS.matcher(new String(metrics.readAllBytes(), StandardCharsets.UTF_8));
      return cpu.find() ? Double.parseDouble(cpu.group(1)) / 1e9 : Double.NaN;
    } catch (IOException _) {
      return Double.NaN;
    }
  }
}
