package dev.tern.cli.project;

import dev.tern.local.TernCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "new", description = "Make a Maven project with one actor and one test.")
public final class NewCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "Its folder, which also names its package.")
  Path folder;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException {
    new Project(folder).create();
    command
        .commandLine()
        .getOut()
        .printf(
            """
            Made %1$s, with the actor Score. Host it in five regions, and call it from each:

              %2$s up --dir .tern/play --app %1$s
              %2$s call --dir .tern/play --everywhere Score/finals/add 1

            Run its test with: mvn -f %1$s test
            """,
            folder, TernCommand.NAME);
    return 0;
  }
}
