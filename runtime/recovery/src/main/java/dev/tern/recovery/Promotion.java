package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.SiteDuties;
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
import java.util.stream.Stream;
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

  /** What the operator has agreed to lose. */
  public enum Consent {
    /** Nothing, so only a promotion that has begun goes on. */
    NONE,
    /** What the region has confirmed since it fell silent. */
    IF_SILENT,
    /**
     * Also what it confirmed last, if other regions still hear it, and what its disks cannot give
     * the standby.
     */
    EVEN_IF_ALIVE
  }

  private final RecoveryClient envoy;
  private final @Nullable RegionFence fence;
  private final StandbySites sites;
  private final Leftovers leftovers;
  private final Consent consent;
  private final int id;

  /** Of the site that is being replaced. */
  private final int siteTerm;

  private Promotion(
      RecoveryClient envoy,
      @Nullable RegionFence fence,
      StandbySites sites,
      Leftovers leftovers,
      Consent consent,
      Topology.Region region) {
    this.leftovers = leftovers;
    this.consent = consent;
    this.envoy = envoy;
    this.fence = fence;
    this.sites = sites;
    this.id = region.id();
    this.siteTerm = region.standby().siteTerm();
  }

  /** As the other, for a region that must not be one that still answers. */
  public static CompletableFuture<Topology> run(
      RecoveryClient envoy, String name, @Nullable RegionFence fence, StandbySites sites) {
    return run(envoy, name, fence, sites, Consent.IF_SILENT, Leftovers.NONE);
  }

  /**
   * Completes once every shard of the region is served at its new site. Any region that was
   * promoted onto its machines has gone down with them, and is promoted too. Nothing is changed
   * unless all of them can be.
   *
   * @param fence null to wait out the region's lease instead
   */
  public static CompletableFuture<Topology> run(
      RecoveryClient envoy,
      String name,
      @Nullable RegionFence fence,
      StandbySites sites,
      Consent consent,
      Leftovers leftovers) {
    return toMove(envoy, name)
        .thenCompose(
            moving -> {
              List<Promotion> all =
                  moving.stream()
                      .map(it -> new Promotion(envoy, fence, sites, leftovers, consent, it))
                      .toList();
              List<Integer> ids = moving.stream().map(Topology.Region::id).toList();
              return ShardSweep.together(all, it -> it.check(ids))
                  .thenCompose(_ -> replaceSites(envoy, all))
                  .thenCompose(
                      _ ->
                          ShardSweep.together(
                              moving.stream().filter(it -> !it.name().equals(name)).toList(),
                              it -> awaitServing(envoy, it.name())));
            })
        .thenCompose(_ -> awaitServing(envoy, name));
  }

  /**
   * Whether the region's standby and spare are whole, and answer before a promotion would give up
   * on them, and whether it would keep all that the disks hold. It gives nothing up.
   */
  static CompletableFuture<Boolean> isPossible(
      RecoveryClient envoy,
      StandbySites sites,
      Leftovers leftovers,
      Topology topology,
      Topology.Region region) {
    if (!isReady(region.standby()) || !hasHolder(topology, region)) {
      return completedFuture(false);
    }
    Promotion rehearsal = new Promotion(envoy, null, sites, leftovers, Consent.NONE, region);
    return RetryPolicy.retry(
            envoy,
            "reach the standby",
            () -> rehearsal.attempt(topology, StandbyTakeover::rehearse))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RecoveryFailed
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            whole ->
                // Holders that have answered are not given up for a later setback.
                whole
                    ? RetryPolicy.retry(
                        envoy,
                        "compare the standby with the disks, and give it what the spare holds",
                        () -> leftovers.allowPromotion(sites, topology, region))
                    : completedFuture(false));
  }

  static boolean isReady(Standby plan) {
    return plan.phase() == Phase.READY || plan.phase() == Phase.PROMOTING;
  }

  /** One that is leaving, or has left, keeps its machines for as long as they are needed. */
  private static boolean hasHolder(Topology topology, Topology.Region region) {
    Topology.Region holder = holderOf(topology, region);
    return !holder.standing().lost() && !holder.standby().retires(0);
  }

  private static Topology.Region holderOf(Topology topology, Topology.Region region) {
    return requireNonNull(topology.region(region.standby().region()));
  }

  static CompletableFuture<List<Topology.Region>> toMove(RecoveryClient envoy, String name) {
    return latest(envoy).thenCompose(now -> toMove(envoy, now, LostRegions.member(now, name)));
  }

  private static CompletableFuture<List<Topology.Region>> toMove(
      RecoveryClient envoy, Topology topology, Topology.Region region) {
    List<Topology.Region> guests = topology.guestsOf(region.id());
    return isDone(envoy, topology, region)
        .thenApply(
            done -> done ? guests : Stream.concat(Stream.of(region), guests.stream()).toList());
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
        || !(topology.region(plan.site()) instanceof Topology.Region site)) {
      return completedFuture(false);
    }
    if (!site.runsAtHome()) {
      return site.standing() == Topology.Standing.LEFT
          ? envoy.reaches(site)
          : completedFuture(false);
    }
    return RetryPolicy.retry(
        envoy,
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

  private CompletableFuture<Void> check(List<Integer> moving) {
    return unlessReplaced(this::requireReady)
        .thenCompose(_ -> takeover("reach the standby", StandbyTakeover::rehearse))
        .thenCompose(
            _ ->
                RetryPolicy.retry(
                    envoy, "reach the standby", () -> unlessReplaced(this::requireHosts)))
        .thenCompose(_ -> withDisks("compare the standby with the disks", this::accountForDisks))
        .thenCompose(_ -> unlessReplaced(it -> requireSilent(it, moving)));
  }

  private CompletableFuture<Void> accountForDisks(Topology topology) {
    Topology.Region region = own(topology);
    return leftovers.shortfalls(sites, topology, region).thenAccept(it -> requireKept(region, it));
  }

  private CompletableFuture<Void> shipDisks(Topology topology) {
    Topology.Region region = own(topology);
    return leftovers.ship(
        sites,
        topology,
        region,
        shortfalls -> {
          requireKept(region, shortfalls);
          if (!shortfalls.isEmpty()) {
            leftovers
                .progress()
                .accept(Leftovers.describe(region, shortfalls) + " They are given up.");
          }
        });
  }

  private void requireKept(Topology.Region region, List<Integer> shortfalls) {
    if (!shortfalls.isEmpty() && consent != Consent.EVEN_IF_ALIVE) {
      throw Leftovers.refusal(region, shortfalls);
    }
  }

  /** All are given up by one change of the topology, so that none is left on the old machines. */
  private static CompletableFuture<List<Topology>> replaceSites(
      RecoveryClient envoy, List<Promotion> all) {
    CompletableFuture<Void> off = completedFuture(null);
    for (Promotion each : all) {
      if (each.fence != null) {
        off = off.thenCompose(_ -> each.unlessReplaced(each::stopOldSite));
      }
    }
    return off.thenCompose(_ -> envoy.amend(topology -> allPromoting(topology, all)))
        .thenCompose(_ -> ShardSweep.together(all, Promotion::finish));
  }

  private static List<Topology.Region> allPromoting(Topology topology, List<Promotion> all) {
    Topology next = topology;
    for (Promotion each : all) {
      next = each.promoting(next);
    }
    return next.regions();
  }

  private CompletableFuture<Topology> finish() {
    return withDisks("give the standby what the disks hold", this::shipDisks)
        .thenCompose(_ -> takeover("have the standby take over", StandbyTakeover::run))
        .thenCompose(_ -> unlessReplaced(this::stopOldSite))
        .thenCompose(_ -> envoy.amend(this::promoted));
  }

  private CompletableFuture<Void> withDisks(
      String what, Function<Topology, CompletableFuture<Void>> step) {
    return leftovers.logs().containsKey(id)
        ? RetryPolicy.retry(envoy, what, () -> unlessReplaced(step))
        : completedFuture(null);
  }

  private CompletableFuture<Void> requireHosts(Topology topology) {
    Topology.Region region = own(topology);
    CompletableFuture<Result<String>> answer = new CompletableFuture<>();
    sites.askObjection(topology, region, answer::complete);
    return answer.thenAccept(
        result -> {
          if (result instanceof Result.Failed<String>(String reason, _)) {
            throw new TransientFailure(reason);
          }
          if (result instanceof Result.Ok<String>(String objection) && !objection.isEmpty()) {
            throw new RecoveryFailed(
                "%s cannot be promoted yet. %s. Then repeat the command."
                    .formatted(region.name(), objection));
          }
        });
  }

  private CompletableFuture<Void> requireSilent(Topology topology, List<Integer> moving) {
    Topology.Region region = own(topology);
    List<Topology.Region> together = topology.runningOn(topology.siteOf(region).name());
    Function<List<Topology.Region>, CompletableFuture<Void>> judge =
        alive -> {
          for (Topology.Region it : alive) {
            if (!moving.contains(it.id()) && fence != null) {
              throw SiteGuard.wouldStop(it, topology, region);
            }
          }
          if (region.standby().phase() == Phase.PROMOTING) {
            return completedFuture(null);
          }
          if (!alive.contains(region)) {
            requireConsent(region, consent);
            return completedFuture(null);
          }
          if (consent != Consent.EVEN_IF_ALIVE) {
            throw new RecoveryFailed(
                region.name()
                    + " answers the other regions, and a promotion would lose what it confirmed last. Have it leave, which loses nothing. To promote it all the same, stop its nodes first, or add --accept-data-loss.");
          }
          return requireWardsAlive(topology, region);
        };
    // If another command has ended meanwhile, it is the new site that was heard.
    return SiteGuard.alive(envoy, topology, together)
        .thenCompose(
            alive ->
                unlessReplaced(
                    latest -> requireReady(latest).thenCompose(_ -> judge.apply(alive))));
  }

  /** From outside, a region that was destroyed looks like one that confirms behind a cut. */
  private static void requireConsent(Topology.Region region, Consent consent) {
    if (consent == Consent.NONE) {
      throw new RecoveryFailed(
          region.name()
              + " is silent, and can be promoted. If it stopped as it fell silent, that loses about half a second of its ordinary updates. If it was cut off first, or still is, that loses all of them since; 'tern status' says how long that is. To go on, add --accept-unshipped-loss.");
    }
  }

  /** No promotion can use machines that have been given up. */
  private CompletableFuture<Void> requireWardsAlive(Topology topology, Topology.Region region) {
    Function<Topology.Region, CompletableFuture<Topology.Region>> require =
        ward ->
            SiteGuard.alive(envoy, topology, List.of(ward))
                .thenApply(
                    alive -> {
                      if (alive.isEmpty()) {
                        throw new RecoveryFailed(
                            "%s does not answer, and %s may hold the only copy of its last updates. First bring it back, promote it, or restore it."
                                .formatted(ward.name(), region.name()));
                      }
                      return ward;
                    });
    return ShardSweep.together(new SiteDuties(topology, region).wards(), require)
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> requireReady(Topology topology) {
    var _ = promoting(topology);
    return completedFuture(null);
  }

  private Topology promoting(Topology topology) {
    Topology.Region region = own(topology);
    Standby plan = region.standby();
    if (replaced(topology)) {
      return topology;
    }
    if (!isReady(plan)) {
      throw new RecoveryFailed(
          region.name()
              + " has no standby that is ready. Bring its nodes back, or use 'tern lose' and 'tern restore'.");
    }
    if (fence == null && !plan.lease().bound()) {
      throw new RecoveryFailed(
          region.name() + " has no lease, so it may still confirm. Give a command that fences it.");
    }
    requireHolder(topology, region);
    return topology.with(region.with(plan.in(Phase.PROMOTING)));
  }

  private static void requireHolder(Topology topology, Topology.Region region) {
    if (!hasHolder(topology, region)) {
      throw new RecoveryFailed(
          "%s cannot be promoted: its standby is on the machines of %s, which have been given up. Use 'tern lose' and 'tern restore'."
              .formatted(region.name(), holderOf(topology, region).name()));
    }
  }

  private List<Topology.Region> promoted(Topology topology) {
    Topology.Region region = own(topology);
    if (replaced(topology)) {
      return topology.regions();
    }
    requireHolder(topology, region);
    Topology.Region moved = region.withSeeds(sites.seeds(topology, region));
    return topology.with(moved.with(region.standby().promoted())).regions();
  }

  private CompletableFuture<Void> takeover(String what, Consumer<StandbyTakeover> step) {
    return RetryPolicy.retry(envoy, what, () -> unlessReplaced(it -> attempt(it, step)));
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
    Topology.Region region = own(topology);
    return fence == null
        ? envoy.pauseMs((long) (1000 * LEASE_SLACK * region.standby().lease().boundSeconds()))
        : new SiteFence(
                envoy, fence, topology.siteOf(region).name(), it -> replaced(it) || it.gone(id))
            .powerOff();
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
    return LostRegions.latest(envoy);
  }
}
