package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds out, before a fence is run, whether regions are alive. It asks the other regions, since a
 * link that is cut for the command may be one that they go round.
 */
final class SiteGuard {
  /** Longer than a failover, or the search for a way round a link. */
  private static final int SILENT_AFTER_MS = 3000;

  /** By then a region that went down just before the command has been silent for long enough. */
  private static final int ALIVE_AFTER_MS = SILENT_AFTER_MS + 1500;

  private static final int ASK_AGAIN_MS = 250;

  /** A host hears only those that own the same shards, and any one may be down. */
  private static final List<Integer> SHARDS_ASKED =
      IntStream.range(0, 8).mapToObj(it -> it * (Limits.SHARDS / 8 + 1)).toList();

  private final RecoveryClient envoy;
  private final List<Region> suspects;
  private final List<Region> listeners;
  private long answeredAtMs;

  private SiteGuard(RecoveryClient envoy, Topology topology, List<Region> suspects) {
    this.envoy = envoy;
    this.suspects = suspects;
    this.listeners =
        topology.regions().stream()
            .filter(it -> !it.standing().gone() && !suspects.contains(it))
            .toList();
  }

  /** Those of some regions that any of the others still hears. */
  static CompletableFuture<List<Region>> alive(
      RecoveryClient envoy, Topology topology, List<Region> suspects) {
    SiteGuard guard = new SiteGuard(envoy, topology, suspects);
    return suspects.isEmpty() || guard.listeners.isEmpty()
        ? completedFuture(suspects)
        : guard.heardAfter(Long.MAX_VALUE).exceptionallyCompose(guard::reachedIfNoneServes);
  }

  /** For a fence that would stop another region than the command is about. */
  static RecoveryFailed wouldStop(Region bystander, Topology topology, Region region) {
    return new RecoveryFailed(
        "To stop %s, the machines named %s must be powered off. That would stop %s too, which answers. If you mean that, stop those machines first, and start them again afterwards."
            .formatted(region.name(), topology.siteOf(region).name(), bystander.name()));
  }

  /**
   * The others may run and yet have no shard, and then hear nobody. After a restart on a new build
   * they wait for the very region that is gone, so the command must go by whom it reaches itself.
   */
  private CompletableFuture<List<Region>> reachedIfNoneServes(Throwable failure) {
    if (!(failure.getCause() instanceof RecoveryFailed)) {
      return failedFuture(failure);
    }
    return reached(listeners)
        .thenCompose(it -> it.isEmpty() ? failedFuture(failure) : reached(suspects));
  }

  private CompletableFuture<List<Region>> reached(List<Region> regions) {
    return ShardSweep.together(
            regions,
            it -> envoy.reaches(it).thenApply(answers -> answers ? List.of(it) : List.<Region>of()))
        .thenApply(each -> each.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<Region>> heardAfter(long deadlineMs) {
    boolean last = envoy.loop().millis() >= deadlineMs;
    return RetryPolicy.retry(envoy, "ask the other regions whom they hear", this::heard)
        .thenCompose(
            heard -> heard.isEmpty() || last ? completedFuture(heard) : askAgain(deadlineMs));
  }

  /**
   * The time counts from the first answers, since a host that was paused hears old echoes as it
   * wakes.
   */
  private CompletableFuture<List<Region>> askAgain(long deadlineMs) {
    long byMs = Math.min(deadlineMs, answeredAtMs + ALIVE_AFTER_MS);
    return envoy.pauseMs(ASK_AGAIN_MS).thenCompose(_ -> heardAfter(byMs));
  }

  private CompletableFuture<List<Region>> heard() {
    return ShardSweep.together(listeners, it -> ShardSweep.together(SHARDS_ASKED, n -> ask(it, n)))
        .thenApply(
            byRegion -> {
              List<RecoveryResponse.Heard> answers =
                  byRegion.stream().flatMap(List::stream).flatMap(List::stream).toList();
              if (answers.isEmpty()) {
                throw new TransientFailure("none of them serves");
              }
              return suspects.stream()
                  .filter(it -> answers.stream().anyMatch(by -> by.regions().contains(it.id())))
                  .toList();
            });
  }

  /** Empty if the shard's owner does not answer. */
  private CompletableFuture<List<RecoveryResponse.Heard>> ask(Region listener, int shard) {
    return envoy
        .ask(listener, shard, new RecoveryRequest.ListHeard(SILENT_AFTER_MS))
        .whenComplete((it, _) -> answeredAtMs = it == null ? answeredAtMs : envoy.loop().millis())
        .handle((it, _) -> it instanceof RecoveryResponse.Heard heard ? List.of(heard) : List.of());
  }
}
