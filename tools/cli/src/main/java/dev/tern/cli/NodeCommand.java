package dev.tern.cli;

import dev.tern.server.NodeMain;
import dev.tern.server.config.BadConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "node", description = "Run one node in the foreground, as in production.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "See docs/configuration.md.")
  Path config;

  @Option(
      names = "--check",
      description =
          "Only check the file, and the jars and certificates that it names. Exits with 2 if they are wrong.")
  boolean check;

  // Saves the step of 'tern init'; the gain has no figure. Off, since a node that founds by itself
  // would take a lost disk for a new region. Give it once, at a first start by hand. See
  // journal/identity.md.
  @Option(
      names = "--init",
      description =
          "Also found the region's store, as 'tern init' does. For a first start by hand: never put it in a service's definition.")
  boolean init;

  @Spec CommandSpec command;

  /** A release's launcher starts here, since the other commands need the sample's actors. */
  static void main(String[] arguments) {
    System.exit(new CommandLine(new NodeCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    return check ? check() : NodeMain.run(config, init);
  }

  private int check() {
    try {
      command.commandLine().getOut().println(NodeMain.check(config));
      return 0;
    } catch (BadConfig e) {
      command.commandLine().getErr().println(e.getMessage());
      return NodeMain.BAD_CONFIG;
    }
  }
}
