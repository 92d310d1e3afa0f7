package dev.tern.cli.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.core.port.Address;
import dev.tern.recovery.ClusterFence;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.server.config.FenceConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Fences by the operator's own programs. No shell reads the names that they are given. */
public record CommandFence(String cluster, FenceConfig config) implements ClusterFence {
  @Override
  public CompletableFuture<Void> powerOff(String region) {
    return powerOff(region, List.of(cluster, region));
  }

  @Override
  public CompletableFuture<Void> powerOffAll() {
    return powerOff("The cluster " + cluster, List.of(cluster));
  }

  private CompletableFuture<Void> powerOff(String fenced, List<String> names) {
    CompletableFuture<Void> off = new CompletableFuture<>();
    return off.completeAsync(
        () -> {
          if (!(config.command() instanceof Path program)) {
            throw notFenced(
                fenced,
                "the configuration has no fence.command, which names a program that powers the region's machines off, as does deploy/fence/ec2.sh");
          }
          run(
              fenced,
              "fence.command",
              Stream.concat(Stream.of(program.toString()), names.stream()).toList(),
              off);
          return null;
        },
        Thread::startVirtualThread);
  }

  /** Returns once the node's machine has lost its power, or throws {@link RecoveryFailed}. */
  public void cutPower(Address node) {
    if (!(config.nodeCommand() instanceof Path program)) {
      throw notFenced(
          node.node(),
          "the configuration has no fence.node_command, which names a program that cuts a machine's power");
    }
    List<String> line = List.of(program.toString(), cluster, node.host(), "" + node.port());
    run(node.node(), "fence.node_command", line, new CompletableFuture<>());
  }

  private void run(String fenced, String setting, List<String> line, CompletableFuture<Void> off) {
    String program = line.getFirst();
    try {
      Process process = new ProcessBuilder(line).inheritIO().start();
      var _ =
          off.whenComplete(
              (_, _) -> {
                if (off.isCancelled()) {
                  kill(process);
                }
              });
      if (!process.waitFor(config.limit().toMillis(), MILLISECONDS)) {
        kill(process);
        throw notFenced(
            fenced,
            "%s took over %d s, which is fence.limit_s"
                .formatted(program, config.limit().toSeconds()));
      }
      if (process.exitValue() != 0) {
        throw notFenced(fenced, program + " exited with " + process.exitValue());
      }
    } catch (IOException e) {
      throw notFenced(fenced, setting + " cannot be run (" + e.getMessage() + ")");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw notFenced(fenced, "the wait for " + program + " was interrupted");
    }
  }

  private static void kill(Process process) {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  private static RecoveryFailed notFenced(String fenced, String why) {
    return new RecoveryFailed(
        "%s is not fenced, so it may still confirm updates, and cannot be replaced: %s. Mend that, and repeat the command."
            .formatted(fenced, why));
  }
}
