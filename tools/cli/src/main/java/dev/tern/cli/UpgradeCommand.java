package dev.tern.cli;

import dev.tern.cli.project.Project;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.server.BuildCheck;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description =
        "Restart a local cluster's nodes one by one on a new build, while it serves. Refuses a build that would lose or strand data.")
final class UpgradeCommand extends ClusterCommand implements Callable<Integer> {
  @Option(
      names = "--app",
      required = true,
      paramLabel = "JAR",
      description = "The new build of the actors. May be repeated.")
  List<Path> apps = new ArrayList<>();

  @Option(
      names = "--node",
      paramLabel = "NODE",
      description =
          "Only this node, for now; any other follows when it next starts. May be repeated.")
  List<String> nodes = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    LocalCluster cluster = cluster();
    List<LocalNode> chosen =
        nodes.isEmpty() ? cluster.rollout().nodes() : nodes.stream().map(cluster::node).toList();
    upgrade(cluster, chosen, Project.jarsOf(apps), this::say);
    return 0;
  }

  static void upgrade(
      LocalCluster cluster, List<LocalNode> chosen, List<Path> jars, Consumer<String> say)
      throws InterruptedException {
    BuildCheck check = cluster.rollout().check();
    check.requireFit(jars).forEach(say);
    CheckCommand.requireNoWait(check, cluster.rollout()::check, jars);
    Set<String> counted =
        new StoredDataCheck(CallCommand.Where.of(cluster.dir(), null), new AuthorityOption())
            .requireUnneeded(check, jars);
    check.clientsBrokenBy(jars).forEach(say);
    cluster.rollout().stage(jars, counted);
    for (LocalNode node : chosen) {
      cluster.rollout().restart(node.name());
      say.accept(node.name() + " runs the new build.");
    }
  }
}
