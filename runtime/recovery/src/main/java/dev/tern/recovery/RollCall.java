package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import java.util.concurrent.CompletableFuture;

/** Finds out whether every shard of a region answers. */
final class RollCall {
  /** Longer than a failover, or than going round a cut link. */
  static final int AWAY_AFTER_MS = 5_000;

  private static final int AT_ONCE = 256;

  private final RecoveryClient envoy;
  private final Topology.Region region;
  private final CompletableFuture<Boolean> present = new CompletableFuture<>();

  private long heardAtMs;

  private RollCall(RecoveryClient envoy, Topology.Region region) {
    this.envoy = envoy;
    this.region = region;

    heardAtMs = envoy.loop().millis();
  }

  static CompletableFuture<Boolean> answers(RecoveryClient envoy, Topology.Region region) {
    RollCall call = new RollCall(envoy, region);
    call.watch();
    var _ =
        ShardSweep.run(envoy, "reach", AT_ONCE, call::ask, _ -> {})
            .whenComplete((_, failure) -> call.present.complete(failure == null));
    return call.present;
  }

  private CompletableFuture<Void> ask(int shard) {
    return present.isDone()
        ? completedFuture(null)
        : envoy
            .ask(region, shard, new RecoveryRequest.CheckCommits(false))
            .thenRun(() -> heardAtMs = envoy.loop().millis());
  }

  private void watch() {
    long leftMs = heardAtMs + AWAY_AFTER_MS - envoy.loop().millis();
    if (leftMs <= 0) {
      present.complete(false);
    } else if (!present.isDone()) {
      envoy.loop().scheduleMs(leftMs, this::watch);
    }
  }
}
