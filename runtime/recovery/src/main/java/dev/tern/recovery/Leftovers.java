package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LeftoverShipping;
import dev.tern.core.standby.LogSpans;
import dev.tern.core.standby.StandbyLink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What is left on a stopped region's disks, which may be ahead of its standby.
 *
 * @param logs for each store group, those of the replicas that are left
 */
public record Leftovers(IntFunction<List<? extends LogSpans>> logs) {
  /**
   * The regions that a promotion of this one would move, and whose disks may so be left: itself,
   * unless that is done, and any that was promoted onto its machines.
   */
  public static CompletableFuture<List<Topology.Region>> regionsOf(
      RecoveryClient envoy, String name) {
    return Promotion.toMove(envoy, name);
  }

  /** Call it before the promotion. It completes with how many entries the standby took. */
  public CompletableFuture<Long> ship(RecoveryClient envoy, String name, StandbySites sites) {
    return LostRegions.latest(envoy)
        .thenCompose(
            topology -> {
              Topology.Region region = LostRegions.member(topology, name);
              if (!Promotion.isReady(region.standby())) {
                throw new RecoveryFailed(
                    name + " has no standby that could take what its disks hold.");
              }
              return ShardSweep.together(
                  IntStream.range(0, region.standby().allGroups()).boxed().toList(),
                  group -> ship(envoy, region, sites.link(topology, region), group));
            })
        .thenApply(each -> each.stream().mapToLong(it -> it).sum());
  }

  private CompletableFuture<Long> ship(
      RecoveryClient envoy, Topology.Region region, StandbyLink link, int group) {
    return RetryPolicy.retry(
        envoy,
        "give the standby what the disks hold",
        () -> {
          CompletableFuture<Result<Long>> ended = new CompletableFuture<>();
          new LeftoverShipping(region.standby(), link, group, logs.apply(group), ended::complete)
              .run();
          return ended.thenApply(Leftovers::taken);
        });
  }

  private static long taken(Result<Long> result) {
    return switch (result) {
      case Result.Ok<Long>(Long entries) -> entries;
      case Result.Failed<Long>(String reason, boolean forGood) ->
          throw forGood
              ? new RecoveryFailed(
                  "What the disks hold beyond the standby cannot be kept: %s. To go on without it, leave out --stopped."
                      .formatted(reason))
              : new TransientFailure(reason);
    };
  }
}
