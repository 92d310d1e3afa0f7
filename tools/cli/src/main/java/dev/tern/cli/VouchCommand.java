package dev.tern.cli;

import dev.tern.core.call.Role;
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
    name = "vouch",
    description =
        "Have a region that has restarted, and cannot reach every other, confirm again. Give this only if you know that none of its disks, nor its database, was put back to an earlier time. If the directory has restarted and waits for a region, this ends that wait too, and you must know the same of every region's disks. With PostgreSQL, nodes that are away must then never start on their old disks.",
    sortOptions = false)
final class VouchCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Parameters(
      arity = "0..1",
      paramLabel = "NODE",
      description = "With --dir, a host of the region.")
  @Nullable String node;

  @Mixin AuthorityOption authority;

  @Option(
      names = "--not-lost",
      description =
          "Also say that nobody has run 'tern lose' for this region. Needed if it cannot reach the directory.")
  boolean notLost;

  @Option(names = "--wait-s", description = "How long to keep trying (default: ${DEFAULT-VALUE}).")
  int waitS = 60;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    new AdminSteps(
            "/v1/admin/region/vouch" + (notLost ? "?not_lost=true" : ""),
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
      throw new ParameterException(command.commandLine(), "Name a host of the region.");
    }
    LocalCluster cluster = LocalCluster.open(where.dir);
    return NodeHttp.in(cluster, cluster.node(node).http(), Role.ADMIN);
  }
}
