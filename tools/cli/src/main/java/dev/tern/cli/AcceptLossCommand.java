package dev.tern.cli;

import dev.tern.core.access.Role;
import dev.tern.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "accept-loss",
    description =
        "Have a node's groups go on from the best copy that is left, after most of their disks were emptied or damaged. Confirmed updates may be lost for good. It is refused in a cluster of several regions.",
    sortOptions = false)
final class AcceptLossCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Parameters(arity = "0..1", paramLabel = "NODE", description = "With --dir, the node that waits.")
  @Nullable String node;

  @Mixin AuthorityOption authority;

  @Option(names = "--wait-s", description = "How long to keep trying (default: ${DEFAULT-VALUE}).")
  int waitS = 60;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    new AdminSteps(
            "/v1/admin/replicas/accept-loss",
            Duration.ofSeconds(waitS),
            command.commandLine().getOut()::println)
        .follow(List.of(target()));
    return 0;
  }

  private NodeHttp target() {
    if (where.dir == null) {
      return authority.reach(Objects.requireNonNull(where.url));
    }
    if (node == null) {
      throw new ParameterException(command.commandLine(), "Name the node that waits.");
    }
    LocalCluster cluster = LocalCluster.open(where.dir);
    return NodeHttp.in(cluster, cluster.node(node).http(), Role.ADMIN);
  }
}
