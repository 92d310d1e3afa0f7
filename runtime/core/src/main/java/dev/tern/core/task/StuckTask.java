package dev.tern.core.task;

import dev.tern.core.ActorId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task that is part done, and that its shard has failed to finish for a reason which will not
 * pass by itself. The shard keeps trying, rarely, until an operator drops it.
 *
 * @param id the same on every host and in every region
 * @param arguments null if they are too large to be listed
 */
public record StuckTask(
    String id,
    ActorId actor,
    int method,
    byte @Nullable [] arguments,
    String caller,
    long beganWallMs,
    String reason) {
  static StuckTask of(MarkedTask task) {
    TaskMark mark = task.mark;
    return new StuckTask(
        mark.id(),
        mark.name().actor(),
        mark.method(),
        mark.arguments(),
        mark.caller(),
        mark.beganWallMs(),
        Objects.requireNonNullElse(task.trouble(), "it has not ended yet"));
  }

  /** What an observer may be shown of it. */
  StuckTask withoutCall() {
    return new StuckTask(id, actor, method, null, "", beganWallMs, reason);
  }
}
