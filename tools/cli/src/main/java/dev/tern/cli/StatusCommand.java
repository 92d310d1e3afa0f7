package dev.tern.cli;

import dev.tern.core.call.Role;
import dev.tern.local.Cut;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import dev.tern.server.sight.ClusterOverview;
import dev.tern.server.sight.StatusJson;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Show a cluster's health. Exits with 0 if all is well, and with 3 if not.",
    sortOptions = false)
final class StatusCommand implements Callable<Integer> {
  private static final int UNWELL = 3;
  private static final String OVERVIEW = "/v1/cluster";

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(names = "--json", description = "Print the node's report as it is.")
  boolean json;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    Optional<byte[]> report =
        where.dir == null
            ? Optional.of(fetch(authority.reach(Objects.requireNonNull(where.url)), OVERVIEW))
            : askLocal(LocalCluster.open(where.dir));
    if (report.isEmpty()) {
      command.commandLine().getErr().println("No node runs. Start the cluster with 'tern up'.");
      return UNWELL;
    }
    ClusterOverview overview = StatusJson.read(report.get(), ClusterOverview.class);
    (json
            ? List.of(new String(report.get(), StandardCharsets.UTF_8))
            : StatusText.of(overview).stream().map(this::withPlace).toList())
        .forEach(this::say);
    return overview.problems().isEmpty() ? 0 : UNWELL;
  }

  private Optional<byte[]> askLocal(LocalCluster cluster) throws InterruptedException {
    if (!json) {
      describe(cluster).forEach(this::say);
      say("");
    }
    Optional<URI> node = nodeToAsk(cluster);
    return node.isEmpty()
        ? Optional.empty()
        : Optional.of(fetch(NodeHttp.in(cluster, node.get(), Role.OBSERVER), OVERVIEW));
  }

  /** One that is ready, or else one that runs. */
  static Optional<URI> nodeToAsk(LocalCluster cluster) {
    List<LocalNode> running =
        cluster.nodes().stream().filter(it -> it.state() == NodeState.RUNNING).toList();
    return running.stream()
        .filter(it -> cluster.isReady(it.name()))
        .findFirst()
        .or(() -> running.stream().findFirst())
        .map(LocalNode::http);
  }

  /** Completes the commands that a problem names, so that they can be pasted. */
  private String withPlace(String line) {
    String place = where.dir == null ? " --url " + where.url : " --dir " + where.dir;
    String entrance = where.dir == null ? " --config FILE" : place;
    return line.replace(
            "tern gone ", "tern gone" + place + (where.dir == null ? entrance : "") + " ")
        .replace("tern standby on", "tern standby" + entrance + " on")
        .replace("tern standby off", "tern standby" + entrance + " off");
  }

  static byte[] fetch(NodeHttp http, String path) throws InterruptedException {
    try {
      HttpResponse<byte[]> response = http.send("GET", path);
      if (response.statusCode() != 200) {
        throw http.refusal(response);
      }
      return response.body();
    } catch (IOException e) {
      throw new LocalClusterException(http.node() + " gave no answer (" + e + "). Is it up?", e);
    }
  }

  private void say(String line) {
    command.commandLine().getOut().println(line);
  }

  /** A local cluster's processes and cuts, which no node can tell. */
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
