package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryRequest.Hold.Step;
import dev.tern.core.recovery.RecoveryResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Keeps every letter of some regions with its sender, for as long as a backup reads them. */
final class LetterPause {
  /** These errands are small, and letters wait for them. */
  private static final int AT_ONCE = 256;

  /** So each hold is renewed about every 6 s, which is a fifth of its lease. */
  private static final int MS_A_RENEWAL = 6;

  private static final int TICK_MS = 100;

  private final RecoveryClient envoy;
  private final List<Topology.Region> regions;
  private final long id;

  /** Counted in ticks, which writing the files delays as much as it does the answers. */
  private final Map<Topology.Region, Integer> silentTicks = new LinkedHashMap<>();

  private final CompletableFuture<Topology.Region> silent = new CompletableFuture<>();
  private boolean lapsed;
  private boolean ended;

  LetterPause(RecoveryClient envoy, List<Topology.Region> regions) {
    this.envoy = envoy;
    this.regions = regions;
    this.id = envoy.loop().random().nextLong();
  }

  /** Completes once every shard holds its letters. Whatever comes of it, call {@link #end}. */
  CompletableFuture<Void> begin() {
    renewLater(0);
    return sweep("hold the letters of", shard -> ask(shard, Step.BEGIN).thenRun(() -> {}));
  }

  /** Whether every shard has held its letters all the time since {@link #begin}. */
  CompletableFuture<Boolean> lasted() {
    return sweep(
            "check on the letters of",
            shard ->
                ask(shard, Step.RENEW)
                    .thenAccept(all -> lapsed |= all.contains(new RecoveryResponse.Lapsed())))
        .thenApply(_ -> !lapsed);
  }

  /** This never fails. A shard that does not hear of it lets its letters go by itself. */
  CompletableFuture<Void> end() {
    ended = true;
    return ShardSweep.together(regions, this::release).thenRun(() -> {});
  }

  /** Each region by itself, so that one which is silent keeps no other's letters waiting. */
  private CompletableFuture<Void> release(Topology.Region region) {
    CompletableFuture<Void> released =
        sweep(
            "release the letters of", shard -> ask(region, shard, Step.END).handle((_, _) -> null));
    return region.equals(silent.getNow(null)) ? CompletableFuture.completedFuture(null) : released;
  }

  /** Completes with a region, once that has answered nothing for so long that it is away. */
  CompletableFuture<Topology.Region> silent() {
    return silent;
  }

  /** Ends a sweep that is still retrying after the pause has been given up. */
  void requireInForce() {
    if (ended) {
      throw new RecoveryFailed("This try of the backup has been given up.");
    }
  }

  private void countSilence() {
    for (Topology.Region region : regions) {
      if (silentTicks.merge(region, 1, Integer::sum) * TICK_MS > RollCall.AWAY_AFTER_MS) {
        silent.complete(region);
      }
    }
  }

  /** Writing the files delays the ticks, so how many to renew goes by the time that has passed. */
  private void renewLater(int first) {
    long sinceMs = envoy.loop().millis();
    envoy
        .loop()
        .scheduleMs(
            TICK_MS,
            () -> {
              if (!ended) {
                long passedMs = envoy.loop().millis() - sinceMs;
                int due = Math.clamp(passedMs / MS_A_RENEWAL, 1, Limits.SHARDS);
                for (int i = 0; i < due; i++) {
                  var _ = ask((first + i) % Limits.SHARDS, Step.RENEW);
                }
                renewLater((first + due) % Limits.SHARDS);
                countSilence();
              }
            });
  }

  private CompletableFuture<Void> sweep(String verb, IntFunction<CompletableFuture<Void>> job) {
    return ShardSweep.run(envoy.loop(), verb, AT_ONCE, job, _ -> {});
  }

  private CompletableFuture<List<RecoveryResponse>> ask(int shard, Step step) {
    requireInForce();
    return ShardSweep.together(regions, region -> ask(region, shard, step));
  }

  private CompletableFuture<RecoveryResponse> ask(Topology.Region region, int shard, Step step) {
    return envoy
        .ask(region, shard, new RecoveryRequest.Hold(id, step))
        .thenApply(
            answer -> {
              silentTicks.remove(region);
              return answer;
            });
  }
}
