package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.LocationReport;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What a loss means for one actor. */
sealed interface RestoreDecision {
  /** A surviving region has it, or is about to. Whatever a backup holds of it is out of date. */
  record Alive(Location at) implements RestoreDecision {}

  /** Nothing says that it was ever in a region that is now being recovered. */
  record Untouched() implements RestoreDecision {}

  /**
   * An earlier restore found it nowhere, and it has not been called since. That restore's heir may
   * create it, so this one's must not.
   */
  record Orphaned(Location at) implements RestoreDecision {}

  /** It was in a lost region, or on its way to or from one. */
  record Stranded(Location lastKnown) implements RestoreDecision {}

  /**
   * Judges an actor. No actor is moving, so a region that has it has said so.
   *
   * @param living what the surviving regions know
   * @param past what the backups know
   */
  static RestoreDecision of(
      Topology topology, List<LocationReport> living, List<LocationReport> past) {
    Location latest = latest(living, past);
    for (LocationReport sighting : living) {
      Location at = sighting.location();
      // A handover that was never acknowledged may have been taken, and the actor moved on.
      boolean arriving =
          sighting.kind() == LocationReport.Kind.MOVING
              && at.generation() == latest.generation()
              && survives(topology, at);
      if (sighting.kind() == LocationReport.Kind.RESIDENT || arriving) {
        return new Alive(at);
      }
    }
    // A survivor's first generations go unreported.
    if (survives(topology, latest) && latest.generation() <= 1) {
      return new Untouched();
    }
    if (!survives(topology, latest) || !topology.passesLoss(latest.region())) {
      return new Stranded(latest);
    }
    if (topology.lost(latest.region())) {
      return new Orphaned(latest);
    }
    // If a survivor still knows of a move to this leaver, the earlier restore found it under way.
    return living.stream().anyMatch(it -> it.location().generation() == latest.generation())
        ? new Stranded(latest)
        : new Orphaned(new Location(lostHeir(topology, latest.region()), latest.generation() + 1));
  }

  static Location latest(List<LocationReport> living, List<LocationReport> past) {
    return Stream.concat(living.stream(), past.stream())
        .map(LocationReport::location)
        .max(Comparator.comparingLong(Location::generation))
        .orElseThrow();
  }

  /** An heir creates an actor only if its pointer names the lost region itself. */
  private static int lostHeir(Topology topology, int leaver) {
    int heir = requireNonNull(topology.region(leaver)).heir();
    return topology.lost(heir) ? heir : lostHeir(topology, heir);
  }

  private static boolean survives(Topology topology, Location location) {
    return !topology.lost(topology.successor(location.region()));
  }
}
