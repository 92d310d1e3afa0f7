package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.standby.LeftoverLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is left on stopped disks of the regions that a command is to give up. They may be ahead of
 * the standbys.
 *
 * @param logs by a region's id and then by store group, as {@link LeftoverShipping} takes them
 * @param progress is told what each standby has taken
 */
public record Leftovers(
    Map<Integer, IntFunction<List<LeftoverLog>>> logs, Consumer<String> progress) {
  public static final Leftovers NONE = new Leftovers(Map.of(), _ -> {});

  /**
   * The regions that a promotion of this one would move, and whose disks may so be left: itself,
   * unless that is done, and any that was promoted onto its machines.
   */
  public static CompletableFuture<List<Topology.Region>> regionsOf(
      RecoveryClient envoy, String name) {
    return Promotion.toMove(envoy, name);
  }

  /** The region that a loss would give up, unless it has been. */
  public static CompletableFuture<List<Topology.Region>> regionToLose(
      RecoveryClient envoy, String name) {
    return LostRegions.latest(envoy)
        .thenApply(
            now ->
                now.regions().stream()
                    .filter(it -> it.name().equals(name) && !it.standing().gone())
                    .toList());
  }

  /** One attempt at {@link LeftoverShipping#findShortfalls}. */
  CompletableFuture<List<Integer>> shortfalls(
      StandbySites sites, Topology topology, Topology.Region region) {
    return shipping(sites, topology, region) instanceof LeftoverShipping it
        ? it.findShortfalls()
        : completedFuture(List.of());
  }

  /** One attempt to find out whether a promotion would keep all. If not, a restore is prepared. */
  CompletableFuture<Boolean> allowPromotion(
      StandbySites sites, Topology topology, Topology.Region region) {
    if (!(shipping(sites, topology, region) instanceof LeftoverShipping shipping)) {
      return completedFuture(true);
    }
    // A restore can read the standby, and not the spare.
    return shipping
        .findShortfalls()
        .thenCompose(
            it ->
                it.isEmpty() ? completedFuture(true) : shipping.emptySpare().thenApply(_ -> false));
  }

  /** One attempt at {@link LeftoverShipping#ship}. */
  CompletableFuture<Void> ship(
      StandbySites sites,
      Topology topology,
      Topology.Region region,
      Consumer<List<Integer>> check) {
    return shipping(sites, topology, region) instanceof LeftoverShipping it
        ? it.ship(check)
            .thenAccept(
                entries ->
                    progress.accept(
                        "The standby of %s took %d entries from those disks."
                            .formatted(region.name(), entries)))
        : completedFuture(null);
  }

  private @Nullable LeftoverShipping shipping(
      StandbySites sites, Topology topology, Topology.Region region) {
    return logs.get(region.id()) instanceof IntFunction<List<LeftoverLog>> left
        ? new LeftoverShipping(region.standby(), sites.link(topology, region), left)
        : null;
  }

  /** Says what a promotion would lose, and the way to keep it. */
  static String describe(Topology.Region region, List<Integer> shortfalls) {
    return "Updates of %s that may have been confirmed are on those disks, and cannot be kept by a promotion, since the standby cannot take all of %s from their logs."
        .formatted(
            region.name(),
            shortfalls.stream().map(it -> "shards-" + it).collect(Collectors.joining(" and ")));
  }

  static RecoveryFailed refusal(Topology.Region region, List<Integer> shortfalls) {
    String changed =
        region.standby().phase() == Standby.Phase.PROMOTING
            ? "The promotion has begun, and has given nothing up."
            : "Nothing was changed.";
    return new RecoveryFailed(
        """
        %1$s %2$s
        If more disks are left, name them too. Otherwise keep those updates by a restore:
          1. Save the disks with 'tern backup --stopped NODE.toml%4$s --to DISKS'.
          2. Run 'tern lose %3$s --accept-data-loss' with the same --stopped.
          3. Run 'tern restore' with --from DISKS and the last backup. It says how to add the standby.
        To give them up instead, repeat tern promote with --accept-data-loss."""
            .formatted(describe(region, shortfalls), changed, region.name(), guestOption(region)));
  }

  /** Without it, {@code tern backup} would save the store of the region that held this one. */
  static String guestOption(Topology.Region region) {
    Standby plan = region.standby();
    return plan.siteTerm() == 0
        ? ""
        : " --guest guest-%d-site-%d-since-%d"
            .formatted(region.id(), plan.siteTerm(), plan.siteSince());
  }
}
