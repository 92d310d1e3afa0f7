package dev.tern.cli;

import dev.tern.local.Cut;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show a local cluster's nodes and cuts.")
final class StatusCommand extends ClusterCommand implements Runnable {
  @Override
  public void run() {
    describe(cluster()).forEach(this::say);
  }

  static List<String> describe(LocalCluster cluster) {
    List<LocalNode> nodes = cluster.nodes();
    int width = nodes.stream().mapToInt(node -> node.name().length()).max().orElse(1);
    String row = "%-" + width + "s  %-11s  %-7s  %-22s  %s";
    var lines = new ArrayList<String>();
    lines.add(row.formatted("node", "state", "pid", "HTTP", "Java client"));
    for (LocalNode node : nodes) {
      String pid = node.state().holdsProcess() ? Long.toString(node.pid()) : "-";
      lines.add(
          row.formatted(
              node.name(),
              state(cluster, node),
              pid,
              node.http(),
              node.address().host() + ":" + node.port()));
    }
    for (Cut cut : cluster.links().cuts()) {
      String flapping = cut.flapMs() > 0 ? ", flapping every " + cut.flapMs() + " ms" : "";
      lines.add("cut: from " + cut.from() + " to " + cut.to() + flapping);
    }
    return lines;
  }

  private static String state(LocalCluster cluster, LocalNode node) {
    return switch (node.state()) {
      case RUNNING -> cluster.isReady(node.name()) ? "ready" : "not ready";
      case PAUSED -> "paused";
      case POWERED_OFF -> "powered off";
      case STOPPED -> "stopped";
      case CRASHED -> "crashed";
    };
  }
}
