package dev.tern.cli;

import dev.tern.bench.run.Training;
import dev.tern.server.config.AotCache;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "train",
    description = {
      "Make the JVM's cache, with which nodes start and warm up sooner.",
      "Run it once after installing Tern or Java. It takes about a minute."
    })
final class TrainCommand implements Callable<Integer> {
  @Option(names = "--large-heap", description = "For nodes with a heap of 32 GiB or more.")
  boolean largeHeap;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 100 ports on the loopback (default: any that are free).")
  int basePort;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    AotCache cache =
        AotCache.ofInstallation()
            .orElseThrow(
                () -> new BadConfig("Run this through the tern script, which knows the jars."));
    PrintWriter out = command.commandLine().getOut();
    out.println("Training on a small local cluster, for about a minute.");
    try {
      List<String> jvmOptions = largeHeap ? List.of("-XX:-UseCompressedOops") : List.of();
      Training.run(cache, jvmOptions, Path.of(System.getProperty("java.io.tmpdir")), basePort);
    } catch (IOException e) {
      command.commandLine().getErr().println("No cache was made: " + e.getMessage());
      return 1;
    }
    out.println("Nodes will now start with " + cache.file());
    return 0;
  }
}
