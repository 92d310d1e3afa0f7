package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.TaskPartner;
import dev.tern.core.store.Store;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Names the actors whose tasks a restore may leave half undone. Those of one region go back
 * together, so either a task crossed regions after the backup, or one of its actors did.
 */
final class TornTasks {
  /** One actor of a pair, and the region of the other. */
  private record Side(ActorId actor, RegionContact.Kind kind, int region) {}

  private final long sinceMs;

  /** By the shard of the remote actor. */
  private final Map<Integer, List<TaskPartner>> pairs = new HashMap<>();

  private final Map<Integer, List<RegionContact>> contacts = new HashMap<>();

  /** When a pair last told of what would otherwise be only a contact. */
  private final Map<Side, Long> pairedMs = new HashMap<>();

  /**
   * @param backedUp no actor goes back further
   */
  TornTasks(Instant backedUp) {
    this.sinceMs = backedUp.toEpochMilli() - RecordGaps.SLACK_MS;
  }

  /** Takes a {@link TaskPartner} or a {@link RegionContact}. */
  void add(Store.Entry row) {
    if (StoreKeys.isRegionContact(row.key())) {
      RegionContact it = RegionContact.read(row);
      if (it.wallMs() >= sinceMs) {
        contacts.computeIfAbsent(it.actor().shard(), _ -> new ArrayList<>()).add(it);
      }
      return;
    }
    TaskPartner it = TaskPartner.read(row);
    if (it.wallMs() >= sinceMs) {
      pairs.computeIfAbsent(it.remote().shard(), _ -> new ArrayList<>()).add(it);
      Side side =
          StoreKeys.actorOf(row.key()).equals(it.local())
              ? new Side(it.local(), RegionContact.Kind.UPDATED_HERE, it.region())
              : new Side(it.remote(), RegionContact.Kind.UPDATED_THERE, it.region());
      pairedMs.merge(side, it.wallMs(), Math::max);
    }
  }

  /** What the operator is told before a shard is restored. */
  Set<String> linesFor(int shard, Topology topology, Map<ActorId, Dossier> dossiers) {
    Set<String> lines = new LinkedHashSet<>();
    boolean besideSurvivors = !topology.awaitsDirectory();
    for (TaskPartner it : pairs.getOrDefault(shard, List.of())) {
      if (goesBack(dossiers.get(it.remote()), it.region(), topology)) {
        lines.add(lineFor(it));
      } else if (besideSurvivors && isLost(it.region(), topology)) {
        lines.add(lineForSurvivor(it.local()));
      }
    }
    if (besideSurvivors) {
      contacts.getOrDefault(shard, List.of()).stream()
          .filter(it -> !isPaired(it) && mayTear(it, dossiers.get(it.actor()), topology))
          .forEach(it -> lines.add(lineFor(it)));
      dossiers.forEach(
          (actor, dossier) -> {
            if (dossier.hasCrossed(topology)) {
              lines.add(lineForMoved(actor));
            }
          });
    }
    return lines;
  }

  private boolean isPaired(RegionContact it) {
    return pairedMs.getOrDefault(new Side(it.actor(), it.kind(), it.region()), 0L) >= it.wallMs();
  }

  private static boolean mayTear(RegionContact it, @Nullable Dossier known, Topology topology) {
    return it.kind() == RegionContact.Kind.UPDATED_THERE
        ? goesBack(known, it.region(), topology)
        : isLost(it.region(), topology);
  }

  /**
   * A survivor's first generations go unreported, as does an actor that only a lost region knew.
   */
  private static boolean goesBack(@Nullable Dossier known, int region, Topology topology) {
    return known != null
        ? known.decision(topology) instanceof RestoreDecision.Stranded
        : isLost(region, topology);
  }

  private static boolean isLost(int region, Topology topology) {
    return topology.lost(topology.successor(region));
  }

  private static String lineFor(TaskPartner it) {
    return "Tasks between '%s' and '%s', the last at %s, may be half undone, since '%2$s' goes back; check them by hand."
        .formatted(it.local().key(), it.remote().key(), Instant.ofEpochMilli(it.wallMs()));
  }

  private static String lineFor(RegionContact it) {
    return switch (it.kind()) {
      case ARRIVED -> lineForMoved(it.actor());
      case UPDATED_HERE -> lineForSurvivor(it.actor());
      case UPDATED_THERE ->
          "'%s' goes back, so any task of another region that updated it after the backup may be half undone; check them by hand."
              .formatted(it.actor().key());
    };
  }

  private static String lineForSurvivor(ActorId actor) {
    return "'%s' keeps what came from a lost region after its backup. Any task behind that may be half undone; check it by hand."
        .formatted(actor.key());
  }

  private static String lineForMoved(ActorId actor) {
    return "'%s' moved into or out of a lost region after its backup. Any task since then between it and its former neighbours may be half undone."
        .formatted(actor.key());
  }
}
