package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.shard.TaskPartner;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Names the pairs of actors between which a task ran, after the backup that one goes back to. */
final class TornTasks {
  private final long sinceMs;

  /** By shard and partner, the last time of each keeper. */
  private final Map<Integer, Map<ActorId, Map<ActorId, Long>>> byShard = new HashMap<>();

  private final Set<ActorId> survivingKeepers = new HashSet<>();

  /**
   * @param backedUp no actor goes back further
   */
  TornTasks(Instant backedUp) {
    this.sinceMs = backedUp.toEpochMilli() - RecordGaps.SLACK_MS;
  }

  void add(TaskPartner record) {
    if (record.wallMs() >= sinceMs) {
      byShard
          .computeIfAbsent(record.partner().shard(), _ -> new LinkedHashMap<>())
          .computeIfAbsent(record.partner(), _ -> new LinkedHashMap<>())
          .merge(record.keeper(), record.wallMs(), Math::max);
    }
  }

  void addFromSurvivor(TaskPartner record) {
    add(record);
    if (record.wallMs() >= sinceMs - RecordGaps.SLACK_MS) {
      survivingKeepers.add(record.keeper());
    }
  }

  Set<ActorId> partnersIn(int shard) {
    return byShard.getOrDefault(shard, Map.of()).keySet();
  }

  /** Whether a survivor has the actor's own records. They may be all that shows it to live. */
  boolean isKeptBySurvivor(ActorId actor) {
    return survivingKeepers.contains(actor);
  }

  /** The lines for one of the {@link #partnersIn} a shard, which goes back. */
  List<String> report(ActorId actor) {
    return byShard
        .getOrDefault(actor.shard(), Map.of())
        .getOrDefault(actor, Map.of())
        .entrySet()
        .stream()
        .map(
            it ->
                "Tasks between '%s' and '%s', the last at %s, may be half undone, since '%2$s' goes back; check them by hand."
                    .formatted(it.getKey().key(), actor.key(), Instant.ofEpochMilli(it.getValue())))
        .toList();
  }
}
