package dev.tern.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.core.data.MigrationCount;
import dev.tern.core.data.MigrationStep;
import dev.tern.local.LocalClusterException;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "migrate",
    description =
        "Save anew each actor that still has a field named by @MigratedFrom. Exits with 3 if any is left.",
    sortOptions = false)
final class MigrateCommand implements Callable<Integer> {
  private static final int SOME_LEFT = 3;

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(names = "--dry-run", description = "Only count them.")
  boolean dryRun;

  @Option(names = "--quiet", description = "Show no progress.")
  boolean quiet;

  @Parameters(index = "0", paramLabel = "TYPE", description = "As in Player.")
  String typeName;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    MigrationCount count = run(where, authority, typeName, dryRun, quiet);
    PrintWriter out = command.commandLine().getOut();
    out.printf(
        "%d actors, %d migrated, %d left.%n", count.actors(), count.migrated(), count.left());
    count.leftByField().forEach((field, left) -> out.printf("%d still have %s.%n", left, field));
    if (!count.failure().isEmpty()) {
      out.println(LettersCommand.printable("One that failed is " + count.failure()));
    }
    return count.left() == 0 ? 0 : SOME_LEFT;
  }

  /**
   * Throws if an actor still has one of these old fields, which are given by their actors' type.
   */
  static void requireFinished(
      Map<String, Set<String>> dropped, CallCommand.Where where, AuthorityOption authority)
      throws InterruptedException {
    for (var type : dropped.entrySet()) {
      Map<String, Long> left = run(where, authority, type.getKey(), true, false).leftByField();
      for (String field : type.getValue()) {
        if (left.containsKey(field)) {
          throw new BadConfig(
              "The build drops %s, which %d actors still need. Run 'tern migrate %s' first."
                  .formatted(field, left.get(field), type.getKey()));
        }
      }
    }
  }

  private static MigrationCount run(
      CallCommand.Where where,
      AuthorityOption authority,
      String type,
      boolean dryRun,
      boolean quiet)
      throws InterruptedException {
    String path =
        "/v1/admin/migrations/%s?dry_run=%s&cursor=".formatted(CallCommand.escape(type), dryRun);
    ObjectMapper json = new ObjectMapper();
    MigrationCount count = MigrationCount.NONE;
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofMinutes(1));
        ProgressBar bar = new ProgressBar(quiet)) {
      for (String cursor = ""; cursor != null; ) {
        MigrationStep step =
            json.readValue(requests.ask(path + cursor, new byte[0]).body(), MigrationStep.class);
        count = count.plus(step.count());
        cursor = step.cursor();
        bar.show(step.progress(), count.actors());
      }
    } catch (IOException e) {
      throw new LocalClusterException("The answer cannot be read. Is that a node?", e);
    }
    return count;
  }
}
