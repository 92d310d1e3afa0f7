package dev.tern.server.sight;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.sight.ActorInspection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/inspect/{type}/{key}}: where an actor is, and never its state. The
 * names here are the names in the JSON.
 *
 * @param owner the region that has the actor or its sequencer. If that one is out of reach, where
 *     the others believe it to be. Null if none has heard of it.
 * @param version the owner's, or null if it is out of reach
 * @param deleted whether the owner says so
 * @param pending tentative updates with no verdict, in the regions that answered
 */
record InspectionResponse(
    String type,
    String key,
    Instances instances,
    int shard,
    @Nullable String owner,
    long generation,
    @Nullable Long version,
    boolean deleted,
    long pending,
    List<Region> regions) {

  /** What a region's host for the actor's shard says. */
  record Sighting(String node, ActorInspection dossier) {}

  /** {@code sighting} is null if the region did not answer. */
  record Region(String name, @Nullable Sighting sighting) {}

  static InspectionResponse of(
      ActorType<?> type, ActorId actor, Topology topology, List<Region> regions) {
    List<ActorInspection> dossiers =
        regions.stream()
            .map(Region::sighting)
            .filter(Objects::nonNull)
            .map(Sighting::dossier)
            .toList();
    ActorInspection.Seat best =
        dossiers.stream()
            .map(ActorInspection::seat)
            .max(
                Comparator.comparingLong(ActorInspection.Seat::generation)
                    .thenComparing(ActorInspection.Seat::resident))
            .orElse(new ActorInspection.Seat(false, 0, 0, 0, false));
    return new InspectionResponse(
        type.name(),
        actor.key(),
        type.instances(),
        actor.shard(),
        topology.region(best.region()) instanceof Topology.Region it ? it.name() : null,
        best.generation(),
        best.resident() ? best.version() : null,
        best.deleted(),
        dossiers.stream()
            .map(ActorInspection::copy)
            .filter(Objects::nonNull)
            .mapToLong(ActorInspection.Copy::pending)
            .sum(),
        regions);
  }
}
