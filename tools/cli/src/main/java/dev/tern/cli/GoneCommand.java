package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.cli.recovery.CommandFence;
import dev.tern.core.call.Role;
import dev.tern.core.port.Address;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.ValueParsers;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
    name = "gone",
    description = {
      "Cut the power of silent store nodes, and have their groups stop waiting for them.",
      "It runs fence.node_command of --config. In a local cluster it kills the node.",
      "If another disk of its group was put back to an earlier time, what only this node held is lost."
    },
    sortOptions = false)
final class GoneCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description = "REGION/HOST:PORT, as 'tern status' prints it. With --dir, its name will do.")
  List<String> nodes;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "With --url, the configuration that names the fence.")
  @Nullable Path config;

  @Mixin AuthorityOption authority;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    if (where.dir == null) {
      declareByUrl(authority.reach(Objects.requireNonNull(where.url)));
    } else {
      declareIn(LocalCluster.open(where.dir));
    }
    return 0;
  }

  private void declareByUrl(NodeHttp through) throws InterruptedException {
    if (config == null) {
      throw new ParameterException(
          command.commandLine(),
          "Add --config FILE, whose fence.node_command cuts the node's power.");
    }
    NodeConfig settings = ConfigFile.read(config);
    List<Address> gone = nodes.stream().map(it -> parse(it, settings.region())).toList();
    CommandFence fence = new CommandFence(settings.cluster(), settings.fence());
    declare(through, gone, fence::cutPower);
  }

  private Address parse(String node, String usualRegion) {
    try {
      return ValueParsers.address(node, usualRegion);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), "NODE is wrong: " + e.getMessage(), e);
    }
  }

  private void declareIn(LocalCluster cluster) throws InterruptedException {
    URI through =
        StatusCommand.nodeToAsk(cluster)
            .orElseThrow(
                () -> new LocalClusterException("No node runs. Start those that are left."));
    List<Address> gone = nodes.stream().map(it -> addressIn(cluster, it)).toList();
    declare(
        NodeHttp.in(cluster, through, Role.ADMIN), gone, it -> cluster.faults().fence(it.port()));
  }

  private Address addressIn(LocalCluster cluster, String node) {
    return cluster.nodes().stream()
        .filter(it -> it.name().equals(node))
        .map(LocalNode::address)
        .findFirst()
        .orElseGet(() -> parse(node, cluster.regions().getFirst()));
  }

  /**
   * No machine loses its power unless it is silent, and a group waits for it. The word lapses after
   * a minute, so it is given for all once the last has been fenced.
   */
  private void declare(NodeHttp through, List<Address> gone, Consumer<Address> fence)
      throws InterruptedException {
    tell(through, gone, "");
    gone.forEach(fence);
    tell(through, gone, "&fenced=true");
  }

  private void tell(NodeHttp through, List<Address> gone, String option)
      throws InterruptedException {
    Consumer<String> say = command.commandLine().getOut()::println;
    for (Address node : gone) {
      String path = "/v1/admin/replicas/gone?node=" + URLEncoder.encode(node.node(), UTF_8);
      new AdminSteps(path + option, LIMIT, say).follow(List.of(through));
    }
  }
}
