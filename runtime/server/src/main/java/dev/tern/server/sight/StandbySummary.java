package dev.tern.server.sight;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.ShippingProgress;
import dev.tern.server.config.StandbyConfig;
import dev.tern.server.sight.ClusterOverview.Problem;
import dev.tern.server.sight.ClusterOverview.Region;
import dev.tern.server.sight.ClusterOverview.Report;
import dev.tern.server.sight.ClusterOverview.Severity;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the topology says of a region's standby, with regions by name.
 *
 * @param successor the region that is being filled to be the standby
 * @param site the region on whose machines it runs, once it has been promoted
 */
public record StandbySummary(
    Standby.Phase phase,
    @Nullable String region,
    @Nullable String spare,
    @Nullable String successor,
    @Nullable String site) {
  /** The runbook of the problems that pass once every standby is filled. */
  public static final String NOT_READY = "TernStandbyNotReady";

  static final StandbySummary OFF = new StandbySummary(Standby.Phase.OFF, null, null, null, null);

  private static final long ALARMING_LAG_MS = 5000;

  static StandbySummary of(Topology topology, Standby plan) {
    IntFunction<@Nullable String> name =
        id -> topology.region(id) instanceof Topology.Region it ? it.name() : null;
    return new StandbySummary(
        plan.phase(),
        name.apply(plan.region()),
        name.apply(plan.spare()),
        name.apply(plan.successor()),
        name.apply(plan.site()));
  }

  /** A line for each region, or one for all if none has a standby. */
  public static List<String> describe(List<Region> regions) {
    List<Region> live = regions.stream().filter(it -> !it.standing().gone()).toList();
    if (live.stream().allMatch(it -> it.standby().equals(OFF) && !isInDatabase(it))) {
      return live.size() < StandbyConfig.LEAST_REGIONS
          ? List.of()
          : List.of(
              "No region has a standby, so a destroyed one goes back to its last backup. Standbys take twice the disk. To have them, run: tern standby on");
    }
    return live.stream().map(it -> it.standby().describe(it)).toList();
  }

  private static boolean isInDatabase(Region of) {
    return of.report() instanceof Report it
        && it.storeGroups() == 0
        && it.nodes().stream().anyMatch(node -> node.state() != ClusterOverview.Node.State.SILENT);
  }

  private String describe(Region of) {
    String who =
        site == null ? of.name() : of.name() + " runs on the machines of " + site + ", and";
    if (isInDatabase(of)) {
      return who + " is on PostgreSQL, and so has no standby";
    }
    if (region == null) {
      return who + " has no standby" + (phase == Standby.Phase.OFF ? "" : " yet");
    }
    String holders =
        who
            + " has its standby in "
            + region
            + (spare == null ? "" : " (spare: " + spare + ")")
            + (successor == null || successor.equals(region) ? "" : " (next: " + successor + ")");
    return switch (phase) {
      case OFF, FILLING -> holders + ", which is being filled";
      case PROMOTING -> holders + ", which is being promoted";
      case READY ->
          lagOf(of) instanceof ShippingLag lag
              ? holders + ", " + lag.standbyLagMs() + " ms behind"
              : holders;
    };
  }

  private static @Nullable ShippingLag lagOf(Region of) {
    return of.report() instanceof Report report ? report.shipping() : null;
  }

  Optional<Problem> problemOf(Region of) {
    String name = of.name();
    ShippingLag lag = lagOf(of);
    if (phase == Standby.Phase.PROMOTING) {
      return problem(
          Severity.CRITICAL,
          "%s is being promoted; if that was interrupted, repeat 'tern promote %s'"
              .formatted(name, name),
          "TernRegionLost");
    }
    if (lag != null && lag.state() == ShippingProgress.State.DIVERGED) {
      return problem(
          Severity.CRITICAL,
          "The standby of %s has updates that its store has lost; stop its nodes, and run 'tern promote %s'"
              .formatted(name, name),
          "TernStandbyBehind");
    }
    if (phase == Standby.Phase.FILLING && region != null) {
      return problem(
          Severity.WARNING,
          "%s cannot be promoted until its standby in %s has caught up".formatted(name, region),
          NOT_READY);
    }
    if (lag != null && lag.standbyLagMs() > ALARMING_LAG_MS) {
      String where = region == null ? "" : " in " + region;
      String rest = lag.unshippedMs() > ALARMING_LAG_MS ? "" : "; its spare holds the rest";
      return problem(
          Severity.WARNING,
          "The standby of %s%s is %d s behind%s"
              .formatted(name, where, lag.standbyLagMs() / 1000, rest),
          "TernStandbyBehind");
    }
    return Optional.empty();
  }

  private static Optional<Problem> problem(Severity severity, String text, String runbook) {
    return Optional.of(new Problem(severity, text, runbook));
  }
}
