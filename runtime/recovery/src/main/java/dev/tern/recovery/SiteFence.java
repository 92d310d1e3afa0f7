package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Powers off the machines of a name. A fence goes by name, and once another command has done this
 * one's work, a namesake may join. So from then on no fence begins, and one that runs is ended.
 *
 * @param overtaken whether a topology shows that work as done
 */
record SiteFence(
    RecoveryClient envoy, RegionFence fence, String machines, Predicate<Topology> overtaken) {
  private static final int LOOK_EVERY_MS = 500;

  CompletableFuture<Void> powerOff() {
    return RetryPolicy.retry(envoy, "read the topology", envoy::latest)
        .thenCompose(latest -> overtaken.test(latest) ? completedFuture(null) : run());
  }

  private CompletableFuture<Void> run() {
    CompletableFuture<Void> running = fence.powerOff(machines);
    endIfOvertaken(running);
    return running
        .handleAsync((_, _) -> running.isCancelled(), envoy.loop()::execute)
        .thenCompose(ended -> ended ? completedFuture(null) : running);
  }

  private void endIfOvertaken(CompletableFuture<Void> running) {
    if (running.isDone()) {
      return;
    }
    var _ =
        envoy
            .pauseMs(LOOK_EVERY_MS)
            .thenCompose(_ -> envoy.look())
            .whenComplete(
                (topology, _) -> {
                  if (topology != null && overtaken.test(topology)) {
                    running.cancel(false);
                  }
                  endIfOvertaken(running);
                });
  }
}
