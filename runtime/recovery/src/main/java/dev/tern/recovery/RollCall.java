package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Finds out whether every shard of a region answers. One that does has been given any batch that
 * its store lost in a cold start, so a backup must know which cold starts came before.
 */
final class RollCall {
  /** Longer than a failover, or than going round a cut link. */
  static final int AWAY_AFTER_MS = 5_000;

  private static final int AT_ONCE = 256;
  private static final int SURVEY_AGAIN_MS = 500;

  private final RecoveryClient envoy;
  private final Topology.Region region;
  private final CompletableFuture<Boolean> present = new CompletableFuture<>();

  private final CompletableFuture<Long> coldStarts = new CompletableFuture<>();
  private long heardAtMs;

  private RollCall(RecoveryClient envoy, Topology.Region region) {
    this.envoy = envoy;
    this.region = region;

    heardAtMs = envoy.loop().millis();
  }

  /** Tells {@code before} the digest of the store's cold starts, before any shard is asked. */
  static CompletableFuture<Boolean> answers(
      RecoveryClient envoy, Topology.Region region, LongConsumer before) {
    RollCall call = new RollCall(envoy, region);
    call.watch();
    call.survey();
    var _ =
        call.coldStarts
            .thenAccept(before::accept)
            .thenCompose(_ -> ShardSweep.run(envoy, "reach", AT_ONCE, call::ask, _ -> {}))
            .whenComplete((_, failure) -> call.present.complete(failure == null));
    return call.present;
  }

  private void survey() {
    if (!present.isDone() && !coldStarts.isDone()) {
      for (Address seed : region.seeds()) {
        var _ =
            envoy
                .askHost(seed, region, 0, new RecoveryRequest.StepCut(0, Cuts.Step.SURVEY))
                .thenAccept(this::surveyed);
      }
      envoy.loop().scheduleMs(SURVEY_AGAIN_MS, this::survey);
    }
  }

  private void surveyed(RecoveryResponse answer) {
    if (present.isDone() || coldStarts.isDone()) {
      return;
    }
    if (answer instanceof RecoveryResponse.CutStatus(Cuts.Status status)) {
      heardAtMs = envoy.loop().millis();
      coldStarts.complete(status.coldStarts());
    } else if (answer instanceof RecoveryResponse.Trouble it && it.lasting()) {
      coldStarts.complete(Store.NO_COLD_START); // The cut will meet it too, and say what it is.
    }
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
