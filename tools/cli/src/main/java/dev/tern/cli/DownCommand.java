package dev.tern.cli;

import picocli.CommandLine.Command;

@Command(name = "down", description = "Stop a local cluster. Its data stays.")
final class DownCommand extends ClusterCommand implements Runnable {
  @Override
  public void run() {
    cluster().down();
    say("The cluster is down. Its data stays in " + dir + ".");
  }
}
