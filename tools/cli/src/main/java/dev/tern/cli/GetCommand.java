package dev.tern.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "get",
    description =
        "Print an actor's key, version and state. Exits with 3 if there is no such actor.",
    sortOptions = false)
final class GetCommand implements Callable<Integer> {
  private static final int NO_ACTOR = 3;

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Option(names = "--no-state", description = "Only see whether it exists, and at which version.")
  boolean noState;

  @Parameters(index = "0", paramLabel = "TYPE/KEY", description = "As in Player/ana.")
  String target;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    String path = StateRequests.pathOfActor(target, command);
    try (StateRequests requests = new StateRequests(where, authority, Duration.ofSeconds(5))) {
      var response = requests.get(path + "&state=" + !noState);
      if (response.statusCode() != 200) {
        command.commandLine().getErr().println(StateRequests.field(response, "reason"));
        return NO_ACTOR;
      }
      ExportCommand.print(response.body());
      return 0;
    }
  }
}
