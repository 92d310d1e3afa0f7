package dev.tern.cli.demo;

import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.MachineResources;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Gives the story a cluster that fits the machine, and removes it however the story ends. */
@Command(name = "demo", description = "Play Lanternfall on five regions, cut one off, and heal it.")
public final class DemoCommand implements Callable<Integer> {
  private static final int REGIONS = 5;
  private static final int HEAP_MIB = 256;
  private static final MachineResources ROOM_FOR_REPLICAS = new MachineResources(8, 15 << 10);

  @Spec CommandSpec command;

  private volatile boolean interrupted;

  @Override
  public Integer call() throws IOException {
    var narrator =
        new Narrator(command.commandLine().getOut(), command.commandLine().getColorScheme().ansi());
    LocalCluster cluster =
        LocalCluster.create(Files.createTempDirectory("tern-demo-"), spec(MachineResources.here()));
    var onCtrlC =
        new Thread(
            () -> {
              interrupted = true;
              narrator.lastWords("Stopping every node ...");
              cluster.destroy();
            });
    Runtime.getRuntime().addShutdownHook(onCtrlC);
    try (var story = new Story(cluster, narrator)) {
      return story.tell() ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (RuntimeException e) {
      if (interrupted) {
        return ExitCode.SOFTWARE; // The nodes were taken from under the story.
      }
      throw e;
    } finally {
      cluster.destroy();
      if (!interrupted) {
        Runtime.getRuntime().removeShutdownHook(onCtrlC);
      }
    }
  }

  static ClusterSpec spec(MachineResources machine) {
    boolean roomy =
        machine.cores() >= ROOM_FOR_REPLICAS.cores()
            && machine.memoryMib() >= ROOM_FOR_REPLICAS.memoryMib();
    return ClusterSpec.builder()
        .regions(REGIONS, roomy ? 3 : 1, 1, HEAP_MIB)
        .basePort(ClusterSpec.freeBasePort())
        .apps(List.of(ClusterSpec.appOf(Player.class)))
        .settings(Map.of("store.memory_mib", 32))
        // A few hundred calls never repay the optimising compiler.
        .jvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"))
        .build();
  }
}
