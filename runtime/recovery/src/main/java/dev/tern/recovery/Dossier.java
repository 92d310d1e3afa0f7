package dev.tern.recovery;

import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.LocationReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that a {@link ShardRestore} knows of one actor. */
final class Dossier {
  final List<LocationReport> living = new ArrayList<>(2);
  final List<ShardRestore.Witness> witnesses = new ArrayList<>(2);
  final List<LocationReport> past = new ArrayList<>(1);
  final List<ShardRestore.LeftCopy> copies = new ArrayList<>(0);
  @Nullable BackedUpState saved;

  RestoreDecision decision(Topology topology) {
    return RestoreDecision.of(topology, living, past);
  }

  boolean wasInLostRegion(Topology topology) {
    return past.stream().anyMatch(it -> it.holdsState() && topology.lost(it.location().region()));
  }

  /** Whether it has moved between a lost region and a survivor since its backup. */
  boolean hasCrossed(Topology topology) {
    return switch (decision(topology)) {
      case RestoreDecision.Alive(Location at) ->
          at.era() < topology.era() && wasInLostRegion(topology);
      case RestoreDecision.Stranded(Location lastKnown) ->
          lastKnown.generation() > (saved == null ? 1 : saved.sighting().location().generation());
      case RestoreDecision.Untouched _, RestoreDecision.Orphaned _ -> false;
    };
  }
}
