package dev.tern.cli;

import dev.tern.local.LocalClusterException;
import dev.tern.server.config.BadConfig;
import dev.tern.server.sight.StatusJson;
import dev.tern.server.sight.StuckTaskScan;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "tasks",
    description =
        "List the tasks that are part done and cannot go on, or give one up. Exits with 3 if some could not be reached.",
    sortOptions = false)
final class TasksCommand implements Callable<Integer> {
  private static final String ASLEEP_IN = "asleep_in";
  private static final String PATH = "/v1/admin/tasks";

  @Parameters(index = "0", paramLabel = "ACTION", description = "list or drop.")
  String action = "";

  @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "The task to drop.")
  @Nullable String id;

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Spec CommandSpec command;

  private final Set<String> unheard = new TreeSet<>();
  private long tasks;

  @Override
  public Integer call() throws InterruptedException {
    boolean lists = action.equals("list") && id == null;
    if (!lists && !(action.equals("drop") && id != null && id.matches("[0-9a-f]{16}"))) {
      throw new ParameterException(
          command.commandLine(), "Say list, or drop and an id as it is listed.");
    }
    NodeHttp http = LettersCommand.adminOf(where, authority);
    if (lists) {
      String after = "";
      while (after != null) {
        after = show(http, "GET", PATH + "?after=" + after);
      }
    } else if (show(http, "POST", PATH + "/drop?id=" + id) == null && unheard.isEmpty()) {
      throw new LocalClusterException("No unfinished task has this id. See 'tern tasks list'.");
    }
    say((lists ? "Stuck tasks: " : "Tasks dropped: ") + tasks);
    unheard.forEach(it -> say("There may be more, so ask again. No answer from " + it));
    return unheard.isEmpty() ? 0 : LettersCommand.INCOMPLETE;
  }

  /** Throws {@link BadConfig} unless every run of these tasks is known to have ended. */
  static void requireEnded(List<String> removed, CallCommand.Where where, AuthorityOption authority)
      throws InterruptedException {
    for (String task : removed) {
      requireNoneAwake(task, where, authority);
      requireNoneAsleep(task, where, authority);
      // One may have woken before the scan came to it.
      requireNoneAwake(task, where, authority);
    }
  }

  private static void requireNoneAwake(
      String task, CallCommand.Where where, AuthorityOption authority) throws InterruptedException {
    NodeHttp http = LettersCommand.adminOf(where, authority);
    byte[] body = LettersCommand.ask(http, "GET", "/v1/tasks?of=" + CallCommand.escape(task));
    StuckTaskScan.Page page = StatusJson.read(body, StuckTaskScan.Page.class);
    if (!page.tasks().isEmpty()) {
      throw new BadConfig(
          "The build lacks the task %s, which is half done for %s. Keep it until its runs have ended, or give up a stuck one with 'tern tasks drop'."
              .formatted(task, LettersCommand.printable(page.tasks().getFirst().actor())));
    }
    if (!page.unheard().isEmpty()) {
      throw new BadConfig(
          "The build lacks the task %s, and %s did not say whether it is half done there. Try again."
              .formatted(task, String.join(", ", page.unheard())));
    }
  }

  private static void requireNoneAsleep(
      String task, CallCommand.Where where, AuthorityOption authority) throws InterruptedException {
    String type = task.substring(0, task.lastIndexOf('.'));
    String path = StateRequests.pathOf(type, ASLEEP_IN, task.substring(type.length() + 1));
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofMinutes(1))) {
      for (String from = ""; from != null; ) {
        var page = requests.get(path + from);
        if (page.body().length > 0) {
          String key = StateRequests.json(page).path("key").asText();
          throw new BadConfig(
              "The build lacks the task %s, which is asleep for %s/%s. Keep it until its runs have ended."
                  .formatted(task, type, LettersCommand.printable(key)));
        }
        from =
            page.headers()
                .firstValue("Tern-Cursor")
                .map(it -> "&cursor=" + CallCommand.escape(it))
                .orElse(null);
      }
    } catch (LocalClusterException e) {
      // In a release that lacks the parameter, no task sleeps.
      if (!String.valueOf(e.getMessage()).matches("(?s).*no parameter \\W+" + ASLEEP_IN + ".*")) {
        throw e;
      }
    }
  }

  /** Prints one page, and returns its last id, or null if it is empty. */
  private @Nullable String show(NodeHttp http, String method, String path)
      throws InterruptedException {
    StuckTaskScan.Page page =
        StatusJson.read(LettersCommand.ask(http, method, path), StuckTaskScan.Page.class);
    unheard.addAll(page.unheard());
    tasks += page.tasks().size();
    for (StuckTaskScan.Listed it : page.tasks()) {
      String arguments = Objects.requireNonNullElse(it.arguments(), "[...]");
      say(
          LettersCommand.printable(
              "%s  %s  %s/%s %s  by %s  (%s)"
                  .formatted(
                      it.id(),
                      it.began(),
                      it.actor(),
                      it.method(),
                      arguments,
                      it.caller(),
                      it.reason())));
    }
    return page.tasks().isEmpty() ? null : page.tasks().getLast().id();
  }

  private void say(String line) {
    command.commandLine().getOut().println(line);
  }
}
