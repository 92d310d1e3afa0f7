package dev.tern.cli;

import dev.tern.cli.project.Project;
import dev.tern.local.LocalCluster;
import dev.tern.server.BuildCheck;
import dev.tern.server.config.BadConfig;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description =
        "Say whether a build would lose or strand stored data, without deploying it. Exits with 1 if so, and with 3 if it would only break old clients.",
    sortOptions = false)
final class CheckCommand implements Callable<Integer> {
  private static final int SETTLING_S = 30;
  private static final int BREAKS_CLIENTS = 3;

  interface Cluster {
    BuildCheck check() throws InterruptedException;
  }

  static final class Against {
    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder.")
    @Nullable Path dir;

    @Option(
        names = "--url",
        paramLabel = "URL",
        description = "Any node's HTTP address. A token is taken from $TERN_TOKEN.")
    @Nullable URI url;

    @Option(
        names = "--after",
        paramLabel = "JAR",
        description = "The build that it follows, if no cluster is at hand. May be repeated.")
    List<Path> earlier = new ArrayList<>();
  }

  @Option(
      names = "--app",
      required = true,
      paramLabel = "JAR",
      description = "The new build of the actors. May be repeated.")
  List<Path> apps = new ArrayList<>();

  @ArgGroup(multiplicity = "1")
  Against against;

  @Mixin AuthorityOption authority;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    List<Path> jars = Project.jarsOf(apps);
    BuildCheck check = check();
    List<String> findings = new ArrayList<>(check.requireFit(jars));
    requireNoWait(check, this::check, jars);
    if (against.earlier.isEmpty()) {
      new StoredDataCheck(CallCommand.Where.of(against.dir, against.url), authority)
          .requireUnneeded(check, jars)
          .forEach(it -> findings.add("No actor holds " + it + "."));
    } else {
      Stream.of(check.migrationsEndedBy(jars), check.dropsToCount(jars))
          .flatMap(byType -> byType.values().stream().flatMap(Set::stream))
          .distinct()
          .forEach(
              it ->
                  findings.add(
                      "Only a check against the cluster can tell whether an actor still needs %s."
                          .formatted(it)));
    }
    findings.forEach(out::println);
    out.println(
        findings.isEmpty() ? "The build keeps all that is stored." : "A node would admit it.");
    List<String> breaks = check.clientsBrokenBy(jars);
    breaks.forEach(out::println);
    return breaks.isEmpty() ? ExitCode.OK : BREAKS_CLIENTS;
  }

  /** Asks for a while, since a cluster takes some seconds to note that a rollout has ended. */
  static void requireNoWait(BuildCheck first, Cluster cluster, List<Path> jars)
      throws InterruptedException {
    String obstacle = first.obstacleTo(jars);
    for (int asked = 0; !obstacle.isEmpty(); asked++) {
      if (asked == SETTLING_S) {
        throw new BadConfig(obstacle);
      }
      Thread.sleep(1000);
      obstacle = cluster.check().obstacleTo(jars);
    }
  }

  private BuildCheck check() throws InterruptedException {
    if (against.dir != null) {
      return LocalCluster.open(against.dir).rollout().check();
    }
    if (against.url == null) {
      return BuildCheck.after(Project.jarsOf(against.earlier));
    }
    return BuildCheck.byStatus(
        List.of(StatusCommand.fetch(authority.reach(against.url), "/v1/status")));
  }
}
