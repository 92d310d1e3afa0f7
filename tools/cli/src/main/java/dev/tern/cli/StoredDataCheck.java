package dev.tern.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.spi.Output;
import dev.tern.core.data.DropCount;
import dev.tern.core.data.DropCountStep;
import dev.tern.local.LocalClusterException;
import dev.tern.server.AppScanner;
import dev.tern.server.BuildCheck;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The part of a build's check that reads what a running cluster's actors hold. */
record StoredDataCheck(CallCommand.Where where, AuthorityOption authority) {
  /**
   * Returns the dropped names that were counted.
   *
   * @throws BadConfig if an actor or an unfinished task still needs what these jars lack
   */
  Set<String> requireUnneeded(BuildCheck check, List<Path> jars) throws InterruptedException {
    MigrateCommand.requireFinished(check.migrationsEndedBy(jars), where, authority);
    Set<String> names = new TreeSet<>();
    DropCount count = DropCount.NONE;
    if (!check.goesBackTo(jars)) {
      TasksCommand.requireEnded(check.tasksRemovedBy(jars), where, authority);
      for (String type : check.typesThatMayCallWhatLacksIn(jars)) {
        count = count.plus(count(type, jars, "?cursor=" + DropCountStep.CALLS));
      }
    }
    for (var type : check.dropsToCount(jars).entrySet()) {
      count = count.plus(count(type.getKey(), jars, ""));
      names.addAll(type.getValue());
    }
    if (!count.objection().isEmpty()) {
      throw new BadConfig(count.objection());
    }
    return names;
  }

  private DropCount count(String type, List<Path> jars, String firstQuery)
      throws InterruptedException {
    Output build = new Output();
    AppScanner.schemaOf(jars).write(build);
    String path = "/v1/admin/drops/" + CallCommand.escape(type);
    ObjectMapper json = new ObjectMapper();
    DropCount count = DropCount.NONE;
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofMinutes(1));
        ProgressBar bar = new ProgressBar(false)) {
      for (String query = firstQuery; query != null; ) {
        DropCountStep step =
            json.readValue(requests.ask(path + query, build.toBytes()).body(), DropCountStep.class);
        count = count.plus(step.count());
        query = step.cursor() == null ? null : "?cursor=" + step.cursor();
        bar.show(step.progress(), count.actors());
      }
    } catch (IOException e) {
      throw new LocalClusterException("The answer cannot be read. Is that a node?", e);
    }
    return count;
  }
}
