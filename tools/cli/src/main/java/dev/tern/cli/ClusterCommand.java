package dev.tern.cli;

import dev.tern.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands on a local cluster share: its folder, and somewhere to print. */
abstract class ClusterCommand {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
  Path dir;

  @Spec CommandSpec command;

  LocalCluster cluster() {
    return LocalCluster.open(dir);
  }

  void say(String line) {
    command.commandLine().getOut().println(line);
  }
}
