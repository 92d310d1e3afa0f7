package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyTakeover;
import dev.tern.core.store.LogVector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a region start again on its standby's machines. Each step is worked out afresh from the
 * latest topology, so the command may be interrupted, repeated, or run twice at once.
 *
 * <p>The old site is powered off before anything is changed, so that a fence which does not work
 * changes nothing. It is powered off again once the standby and the spare are sealed. Whenever it
 * starts after that, it confirms nothing, since its questions to the other regions wait for them.
 */
public final class Promotion {
  /** For clocks that run at different rates, and for reads that trust an earlier fence check. */
  private static final double LEASE_SLACK = 1.25;

  private final RecoveryClient envoy;
  private final @Nullable RegionFence fence;
  private final StandbySites sites;
  private final int id;

  /** Of the site that is being replaced. */
  private final int siteTerm;

  private Promotion(
      RecoveryClient envoy,
      @Nullable RegionFence fence,
      StandbySites sites,
      Topology.Region region) {
    this.envoy = envoy;
    this.fence = fence;
    this.sites = sites;
    this.id = region.id();
    this.siteTerm = region.standby().siteTerm();
  }

  /**
   * Completes once every shard of the region is served at its new site. Any region that was
   * promoted onto its machines has gone down with them, and is promoted too.
   *
   * @param fence null to wait out the region's lease instead
   */
  public static CompletableFuture<Topology> run(
      RecoveryClient envoy, String name, @Nullable RegionFence fence, StandbySites sites) {
    Function<Topology.Region, CompletableFuture<Topology>> replace =
        region -> new Promotion(envoy, fence, sites, region).replaceSite();
    return latest(envoy)
        .thenCompose(
            before -> {
              Topology.Region region = LostRegions.member(before, name);
              List<Topology.Region> guests = before.guestsOf(region.id());
              return isDone(envoy, before, region)
                  .thenCompose(done -> done ? completedFuture(before) : replace.apply(region))
                  .thenCompose(_ -> ShardSweep.together(guests, replace))
                  .thenCompose(
                      _ -> ShardSweep.together(guests, it -> awaitServing(envoy, it.name())))
                  .thenCompose(_ -> awaitServing(envoy, name));
            });
  }

  private static CompletableFuture<Topology> awaitServing(RecoveryClient envoy, String name) {
    return latest(envoy)
        .thenCompose(
            topology ->
                Standbys.bindShards(envoy, topology, LostRegions.member(topology, name))
                    .thenApply(_ -> topology));
  }

  /** A repeat must not power off the machines that the region has moved to. */
  private static CompletableFuture<Boolean> isDone(
      RecoveryClient envoy, Topology topology, Topology.Region region) {
    Standby plan = region.standby();
    if (plan.phase() == Phase.PROMOTING
        || !(topology.region(plan.site()) instanceof Topology.Region site)
        || !site.runsAtHome()) {
      return completedFuture(false);
    }
    return RetryPolicy.retry(
        envoy.loop(),
        "reach " + site.name(),
        () -> envoy.reaches(site).thenApply(answers -> requireSite(answers, region, site)));
  }

  private static boolean requireSite(
      boolean answers, Topology.Region region, Topology.Region site) {
    if (!answers) {
      throw new TransientFailure(
          "%s already runs on its machines; if they are destroyed, promote %s, which brings back both"
              .formatted(region.name(), site.name()));
    }
    return true;
  }

  private CompletableFuture<Topology> replaceSite() {
    return unlessReplaced(this::requireReady)
        .thenCompose(_ -> takeover("reach the standby", StandbyTakeover::rehearse))
        .thenCompose(_ -> fence == null ? completedFuture(null) : unlessReplaced(this::stopOldSite))
        .thenCompose(_ -> envoy.amend(this::promoting))
        .thenCompose(_ -> takeover("have the standby take over", StandbyTakeover::run))
        .thenCompose(_ -> unlessReplaced(this::stopOldSite))
        .thenCompose(_ -> envoy.amend(this::promoted));
  }

  private CompletableFuture<Void> requireReady(Topology topology) {
    var _ = promoting(topology);
    return completedFuture(null);
  }

  private List<Topology.Region> promoting(Topology topology) {
    Topology.Region region = own(topology);
    Standby plan = region.standby();
    if (replaced(topology)) {
      return topology.regions();
    }
    if (plan.phase() != Phase.READY && plan.phase() != Phase.PROMOTING) {
      throw new RecoveryFailed(
          region.name()
              + " has no standby that is ready. Bring its nodes back, or use 'tern lose' and 'tern restore'.");
    }
    if (fence == null && !plan.lease().bound()) {
      throw new RecoveryFailed(
          region.name() + " has no lease, so it may still confirm. Give a command that fences it.");
    }
    return topology.with(region.with(plan.in(Phase.PROMOTING))).regions();
  }

  private List<Topology.Region> promoted(Topology topology) {
    Topology.Region region = own(topology);
    if (replaced(topology)) {
      return topology.regions();
    }
    Topology.Region moved = region.withSeeds(sites.seeds(topology, region));
    return topology.with(moved.with(region.standby().promoted())).regions();
  }

  private CompletableFuture<Void> takeover(String what, Consumer<StandbyTakeover> step) {
    return RetryPolicy.retry(envoy.loop(), what, () -> unlessReplaced(it -> attempt(it, step)));
  }

  private CompletableFuture<Void> attempt(Topology topology, Consumer<StandbyTakeover> step) {
    Topology.Region region = own(topology);
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Consumer<Result<LogVector>> done =
        result -> {
          if (result instanceof Result.Failed<LogVector>(String reason, boolean forGood)) {
            ended.completeExceptionally(
                forGood
                    ? new RecoveryFailed(
                        "%s cannot be promoted: %s. Use 'tern lose' and 'tern restore'."
                            .formatted(region.name(), reason))
                    : new TransientFailure(reason));
          } else {
            ended.complete(null);
          }
        };
    step.accept(new StandbyTakeover(region.standby(), sites.link(topology, region), done));
    return ended;
  }

  private CompletableFuture<Void> stopOldSite(Topology topology) {
    Standby plan = own(topology).standby();
    if (fence != null) {
      String machines = requireNonNull(topology.region(plan.site() == 0 ? id : plan.site())).name();
      return fence.powerOff(machines).thenRunAsync(() -> {}, envoy.loop()::execute);
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    long waitMs = (long) (1000 * LEASE_SLACK * plan.lease().seconds());
    envoy.loop().scheduleMs(waitMs, () -> over.complete(null));
    return over;
  }

  private CompletableFuture<Void> unlessReplaced(Function<Topology, CompletableFuture<Void>> step) {
    return latest(envoy).thenCompose(it -> replaced(it) ? completedFuture(null) : step.apply(it));
  }

  private boolean replaced(Topology topology) {
    return topology.standby(id).siteTerm() > siteTerm;
  }

  private Topology.Region own(Topology topology) {
    Topology.Region region = requireNonNull(topology.region(id));
    if (region.standing().gone()) {
      throw new RecoveryFailed(region.name() + " has left, or been declared lost, meanwhile.");
    }
    return region;
  }

  private static CompletableFuture<Topology> latest(RecoveryClient envoy) {
    return RetryPolicy.retry(envoy.loop(), "read the topology", envoy::latest);
  }
}
