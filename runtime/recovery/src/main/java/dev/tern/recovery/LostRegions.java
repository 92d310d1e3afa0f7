package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.LastCopies;
import dev.tern.core.directory.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The changes of topology by which regions are lost, and then recovered. */
public final class LostRegions {
  private LostRegions() {}

  /**
   * Fences a region and declares it lost, which cannot be undone. Repeating it finishes what was
   * interrupted, and otherwise changes nothing. A region that can be promoted is refused, since its
   * standby is later than any backup, unless a promotion would lose what its disks hold.
   */
  public static CompletableFuture<Topology> declare(
      RecoveryClient envoy,
      String name,
      RegionFence fence,
      StandbySites sites,
      Leftovers leftovers) {
    // A region must not be powered off only to find that the directory cannot record its loss.
    return latest(envoy)
        .thenCompose(
            topology -> {
              List<Topology.Region> named =
                  topology.regions().stream().filter(it -> it.name().equals(name)).toList();
              if (!named.isEmpty() && named.getLast().standing().lost()) {
                return named.getLast().standing() == Topology.Standing.FENCING
                    ? fenceAndLose(envoy, fence, sites, leftovers, topology, named.getLast())
                    : completedFuture(topology);
              }
              Topology.Region region = member(topology, name);
              return envoy
                  .reaches(region)
                  .thenCompose(
                      alive -> {
                        // This also spares a new region of the name, if the command is repeated
                        // after it has joined.
                        if (alive) {
                          throw answers(region);
                        }
                        requireOtherActive(topology, region);
                        return Promotion.isPossible(envoy, sites, leftovers, topology, region);
                      })
                  .thenCompose(
                      possible -> {
                        if (possible) {
                          throw promoteInstead(topology, region);
                        }
                        return fenceAndLose(envoy, fence, sites, leftovers, topology, region);
                      });
            });
  }

  /** The same, where every standby is known to be destroyed. */
  public static CompletableFuture<Topology> declare(
      RecoveryClient envoy, String name, RegionFence fence) {
    return declare(envoy, name, fence, StandbySites.DESTROYED, Leftovers.NONE);
  }

  private static CompletableFuture<Topology> fenceAndLose(
      RecoveryClient envoy,
      RegionFence fence,
      StandbySites sites,
      Leftovers leftovers,
      Topology topology,
      Topology.Region region) {
    LastCopies left = new LastCopies(leftovers.logs().containsKey(region.id()), false);
    return SiteGuard.alive(envoy, topology, topology.runningOn(topology.siteOf(region).name()))
        .thenCompose(
            alive -> {
              if (!alive.isEmpty()) {
                throw alive.contains(region)
                    ? answers(region)
                    : SiteGuard.wouldStop(alive.getFirst(), topology, region);
              }
              return new Fencing(envoy, fence, topology, region)
                  .run(() -> envoy.amend(latest -> shun(latest, region, left)));
            })
        .thenCompose(_ -> latest(envoy))
        .thenCompose(fenced -> StandbySeal.attempt(envoy, sites, fenced, region.id()))
        .thenCompose(spare -> envoy.amend(latest -> lose(latest, region.id(), spare)));
  }

  private static RecoveryFailed answers(Topology.Region region) {
    return new RecoveryFailed(
        region.name()
            + " answers, so it is not lost. Have it leave, which loses nothing, or else stop its nodes first.");
  }

  private static RecoveryFailed promoteInstead(Topology topology, Topology.Region region) {
    Topology.Region site = topology.siteOf(region);
    String promoted = site.runsAtHome() ? site.name() : region.name();
    return new RecoveryFailed(
        "%s has a whole standby in %s, which is later than any backup. Nothing was changed. Run 'tern promote %s' instead."
            .formatted(
                region.name(),
                requireNonNull(topology.region(region.standby().region())).name(),
                promoted));
  }

  private static List<Topology.Region> shun(
      Topology topology, Topology.Region fenced, LastCopies left) {
    Topology.Region region = requireNonNull(topology.region(fenced.id()));
    if (region.standby().siteTerm() != fenced.standby().siteTerm()) {
      throw new RecoveryFailed(
          region.name()
              + " has been promoted meanwhile, and runs on other machines. See 'tern status'.");
    }
    if (region.standing().gone()) {
      return topology.regions();
    }
    requireOtherActive(topology, region);
    return topology.with(region.with(Topology.Standing.FENCING, 0).with(left)).regions();
  }

  private static List<Topology.Region> lose(Topology topology, int id, boolean spareIsAhead) {
    Topology.Region region = requireNonNull(topology.region(id));
    return region.standing() == Topology.Standing.FENCING
        ? topology
            .with(region.with(Topology.Standing.LOST, 0).with(new LastCopies(false, spareIsAhead)))
            .regions()
        : topology.regions();
  }

  private static void requireOtherActive(Topology topology, Topology.Region region) {
    if (topology.regions().stream()
        .allMatch(it -> it.id() == region.id() || it.standing() != Topology.Standing.ACTIVE)) {
      throw new RecoveryFailed(
          region.name()
              + " is the last active region. Restore its backup into a new cluster instead.");
    }
  }

  /** The regions that are lost and not yet recovered. */
  static List<Topology.Region> open(Topology topology) {
    return topology.regions().stream()
        .filter(it -> it.standing().lost() && it.standing() != Topology.Standing.RECOVERED)
        .toList();
  }

  /** The topology's regions, with the same change made to every open loss. */
  static List<Topology.Region> advance(Topology topology, UnaryOperator<Topology.Region> change) {
    List<Topology.Region> open = open(topology);
    for (Topology.Region region : open) {
      if (region.standing() == Topology.Standing.FENCING) {
        throw new RecoveryFailed(
            "%s is not fenced yet, so it may still confirm. Repeat 'tern lose %s' first."
                .formatted(region.name(), region.name()));
      }
    }
    return topology.regions().stream()
        .map(it -> open.contains(it) ? change.apply(it) : it)
        .toList();
  }

  /** The directory may be waiting for a node of the very region that is to be replaced. */
  static CompletableFuture<Topology> latest(RecoveryClient envoy) {
    return RetryPolicy.retry(envoy, "read the topology", envoy::latest);
  }

  static Topology.Region member(Topology topology, String name) {
    List<Topology.Region> members =
        topology.regions().stream().filter(it -> !it.standing().gone()).toList();
    return members.stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RecoveryFailed(
                    "The cluster has no region named %s. Its regions are %s."
                        .formatted(name, members.stream().map(Topology.Region::name).toList())));
  }
}
