package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.shard.TaskPartner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Names the actors whose tasks a restore may leave half undone. Those of one region go back
 * together, so either a task crossed regions after the backup, or one of its actors did.
 */
final class TornTasks {
  private final long sinceMs;

  /** By the shard of the remote actor. */
  private final Map<Integer, List<TaskPartner>> byShard = new HashMap<>();

  /**
   * @param backedUp no actor goes back further
   */
  TornTasks(Instant backedUp) {
    this.sinceMs = backedUp.toEpochMilli() - RecordGaps.SLACK_MS;
  }

  void add(TaskPartner record) {
    if (record.wallMs() >= sinceMs) {
      byShard.computeIfAbsent(record.remote().shard(), _ -> new ArrayList<>()).add(record);
    }
  }

  /** Those whose remote actor is of this shard. */
  List<TaskPartner> of(int shard) {
    return byShard.getOrDefault(shard, List.of());
  }

  static String lineFor(TaskPartner it) {
    return "Tasks between '%s' and '%s', the last at %s, may be half undone, since '%2$s' goes back; check them by hand."
        .formatted(it.local().key(), it.remote().key(), Instant.ofEpochMilli(it.wallMs()));
  }

  static String lineForMoved(ActorId actor) {
    return "'%s' moved into or out of a lost region after its backup. Any task since then between it and its former neighbours may be half undone."
        .formatted(actor.key());
  }
}
