package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.core.call.Role;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "gone",
    description =
        "Have the store stop waiting for a dead node. Give this only once its machine is switched off, and if no other disk was put back to an earlier time. Any node of any region takes the word.",
    sortOptions = false)
final class GoneCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Parameters(
      paramLabel = "NODE",
      description = "REGION/HOST:PORT, as 'tern status' prints it. With --dir, its name will do.")
  String node;

  @Mixin AuthorityOption authority;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    if (where.dir == null) {
      tell(authority.reach(Objects.requireNonNull(where.url)), node);
      return 0;
    }
    LocalCluster cluster = LocalCluster.open(where.dir);
    URI through =
        StatusCommand.nodeToAsk(cluster)
            .orElseThrow(
                () -> new LocalClusterException("No node runs. Start those that are left."));
    String address =
        cluster.nodes().stream()
            .filter(it -> it.name().equals(node))
            .map(it -> it.address().node())
            .findFirst()
            .orElse(node);
    tell(NodeHttp.in(cluster, through, Role.ADMIN), address);
    return 0;
  }

  private void tell(NodeHttp through, String address) throws InterruptedException {
    String path =
        "/v1/admin/replicas/gone?everywhere=true&node=" + URLEncoder.encode(address, UTF_8);
    new AdminSteps(path, LIMIT, command.commandLine().getOut()::println).follow(List.of(through));
  }
}
