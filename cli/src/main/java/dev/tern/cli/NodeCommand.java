package dev.tern.cli;

import dev.tern.server.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, as in production.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "See docs/configuration.md.")
  Path config;

  @Override
  public Integer call() {
    return NodeMain.run(config);
  }
}
