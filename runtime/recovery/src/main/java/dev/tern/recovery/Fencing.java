package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sees to it that a region never confirms again.
 *
 * <p>A region that has been powered off confirms nothing until the others have answered it. So
 * enough of them are first bound never to answer, and then it is powered off. It is also powered
 * off before anything is changed, so that a fence which does not work changes nothing. That alone
 * would not do: its machines may come back, and be answered, before the others have heard.
 */
final class Fencing {
  private static final int SHARDS_AT_ONCE = 256;

  /** From this many regions on, one that restarts goes on without the answer of one other. */
  private static final int REGIONS_THAT_SPARE_ONE = 4;

  private final RecoveryClient envoy;
  private final SiteFence site;
  private final Topology.Region region;
  private final List<Topology.Region> others;
  private final List<Topology.Region> stopped;
  private final int needed;

  Fencing(RecoveryClient envoy, RegionFence fence, Topology topology, Topology.Region region) {
    this.envoy = envoy;
    this.region = region;
    String machines = topology.siteOf(region).name();
    this.site =
        new SiteFence(
            envoy,
            fence,
            machines,
            it -> it.gone(region.id()) && !it.is(region.id(), Topology.Standing.FENCING));
    this.stopped = topology.runningOn(machines);
    this.others =
        topology.regions().stream()
            .filter(it -> it.id() != region.id() && !it.standing().gone())
            .toList();
    // The region may not have heard that some have gone since.
    long everJoined = topology.regions().stream().filter(it -> !it.former()).count();
    this.needed = Math.min(others.size(), everJoined >= REGIONS_THAT_SPARE_ONE ? 2 : 1);
  }

  /**
   * @param shun installs a topology in which no host heeds the region
   */
  CompletableFuture<Void> run(Supplier<CompletableFuture<Topology>> shun) {
    return RetryPolicy.retry(envoy, "reach the other regions", this::reachEnough)
        .thenCompose(
            reached ->
                site.powerOff()
                    .thenCompose(_ -> shun.get())
                    .thenCompose(topology -> ShardSweep.together(reached, it -> bind(it, topology)))
                    .thenApply(bound -> requireBound(those(reached, bound))))
        .thenCompose(_ -> site.powerOff());
  }

  /** Whether every shard of a region has durably bound itself to the topology. */
  private CompletableFuture<Boolean> bind(Topology.Region other, Topology topology) {
    RecoveryRequest bind = new RecoveryRequest.Bind(topology.version());
    return ShardSweep.run(
            envoy,
            "tell",
            SHARDS_AT_ONCE,
            shard -> envoy.ask(other, shard, bind).thenAccept(_ -> {}),
            _ -> {})
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RecoveryFailed
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A region that has just restarted does not answer until it has read its store. */
  private CompletableFuture<List<Topology.Region>> reachEnough() {
    return ShardSweep.together(
            others, it -> stopped.contains(it) ? completedFuture(false) : envoy.reaches(it))
        .thenApply(
            answered -> {
              List<Topology.Region> reached = those(others, answered);
              if (reached.size() < needed) {
                throw new TransientFailure(tooFew(reached, "answer"));
              }
              return reached;
            });
  }

  private List<Topology.Region> requireBound(List<Topology.Region> bound) {
    if (bound.size() < needed) {
      throw new RecoveryFailed(
          tooFew(bound, "have recorded the loss") + ". Mend that, and repeat the command.");
    }
    return bound;
  }

  private String tooFew(List<Topology.Region> those, String what) {
    return "To keep %s out, %d of the regions %s must serve, and only %s %s"
        .formatted(region.name(), needed, names(others), names(those), what);
  }

  private static List<Topology.Region> those(List<Topology.Region> asked, List<Boolean> did) {
    return asked.stream().filter(it -> did.get(asked.indexOf(it))).toList();
  }

  private static List<String> names(List<Topology.Region> regions) {
    return regions.stream().map(Topology.Region::name).toList();
  }
}
