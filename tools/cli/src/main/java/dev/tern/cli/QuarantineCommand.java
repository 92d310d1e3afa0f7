package dev.tern.cli;

import dev.tern.core.call.Role;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import dev.tern.server.sight.ClusterOverview;
import dev.tern.server.sight.StatusJson;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "quarantine",
    description =
        "See and release the calls that are not run, because their like had to be stopped.",
    synopsisSubcommandLabel = "COMMAND")
final class QuarantineCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Each region keeps its own bans: {@code --url} reaches one, and {@code --dir} all. */
  static final class Hosts {
    @ArgGroup(multiplicity = "1")
    CallCommand.Where where;

    @Mixin AuthorityOption authority;

    List<NodeHttp> reach(Role role) {
      if (where.dir == null) {
        return List.of(authority.reach(Objects.requireNonNull(where.url)));
      }
      LocalCluster cluster = LocalCluster.open(where.dir);
      return cluster.nodes().stream()
          .filter(it -> it.state() == NodeState.RUNNING)
          .map(LocalNode::http)
          .map(it -> NodeHttp.in(cluster, it, role))
          .toList();
    }
  }

  @Spec CommandSpec command;

  @Command(description = "List the bans of every region that answers.")
  int list(@Mixin Hosts hosts) throws InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    List<NodeHttp> nodes = hosts.reach(Role.OBSERVER);
    if (nodes.isEmpty()) {
      command.commandLine().getErr().println("No node runs. Start the cluster with 'tern up'.");
      return 1;
    }
    ClusterOverview overview =
        StatusJson.read(
            StatusCommand.fetch(nodes.getFirst(), "/v1/cluster"), ClusterOverview.class);
    for (ClusterOverview.Region region : overview.regions()) {
      if (region.report() instanceof ClusterOverview.Report report) {
        out.println(region.name() + (report.bans().isEmpty() ? ": nothing is quarantined." : ":"));
        report
            .bans()
            .forEach(
                it ->
                    out.println(
                        "  %s  %s  %s"
                            .formatted(
                                it.id(), Instant.ofEpochSecond(it.sinceMs() / 1000), it.text())));
      } else if (!region.standing().gone()) {
        out.println(region.name() + ": no answer.");
      }
    }
    return 0;
  }

  @Command(description = "Lift a ban, in the region of the node at --url or in every one of --dir.")
  int release(
      @Mixin Hosts hosts,
      @Parameters(paramLabel = "ID", description = "As 'list' shows it, or 'all'.") String id)
      throws InterruptedException {
    new AdminSteps(
            "/v1/admin/quarantine/release?id=" + URLEncoder.encode(id, StandardCharsets.UTF_8),
            PATIENCE,
            command.commandLine().getOut()::println)
        .follow(hosts.reach(Role.ADMIN));
    return 0;
  }
}
