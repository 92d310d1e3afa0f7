package dev.tern.cli.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.recovery.RecoveryFailed;
import dev.tern.recovery.RegionFence;
import dev.tern.server.config.FenceConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Fences by the operator's own program. No shell reads the names that it is given. */
record CommandFence(String cluster, FenceConfig config) implements RegionFence {
  @Override
  public CompletableFuture<Void> powerOff(String region) {
    CompletableFuture<Void> off = new CompletableFuture<>();
    return off.completeAsync(
        () -> {
          run(region, off);
          return null;
        },
        Thread::startVirtualThread);
  }

  private void run(String region, CompletableFuture<Void> off) {
    if (!(config.command() instanceof Path program)) {
      throw notFenced(
          region,
          "the configuration has no fence.command, which names a program that powers the region's machines off, as does deploy/fence/ec2.sh");
    }
    try {
      Process process = new ProcessBuilder(program.toString(), cluster, region).inheritIO().start();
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
            region,
            "%s took over %d s, which is fence.limit_s"
                .formatted(program, config.limit().toSeconds()));
      }
      if (process.exitValue() != 0) {
        throw notFenced(region, program + " exited with " + process.exitValue());
      }
    } catch (IOException e) {
      throw notFenced(region, "fence.command cannot be run (" + e.getMessage() + ")");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw notFenced(region, "the wait for " + program + " was interrupted");
    }
  }

  private static void kill(Process process) {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  private static RecoveryFailed notFenced(String region, String why) {
    return new RecoveryFailed(
        "%s is not fenced, so it may still confirm updates, and cannot be replaced: %s. Mend that, and repeat the command."
            .formatted(region, why));
  }
}
