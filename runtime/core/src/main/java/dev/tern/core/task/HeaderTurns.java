package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.task.RunEnding.Cause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one run leaves in its actor's header: itself while it sleeps, or its letter's fallback. That
 * must be saved with the run's last write, so the run advances once within a turn of the actor.
 */
final class HeaderTurns {
  /** A task that has nothing to do for so long leaves memory. */
  private static final long SHORTEST_ABSENCE_MS = 10_000;

  private final Shard shard;
  private final TaskLog log;
  private final RunCloser closer;
  private final Runnable advance;
  private boolean isAwaited;

  /** Null except within such a turn. */
  private TaskStorage.@Nullable Header header;

  HeaderTurns(Shard shard, TaskLog log, RunCloser closer, Runnable advance) {
    this.shard = shard;
    this.log = log;
    this.closer = closer;
    this.advance = advance;
  }

  boolean isAtHand() {
    return header != null;
  }

  /** Asks for such a turn, or returns false if the task runs beside a copy, which has no header. */
  boolean await() {
    isAwaited = isAwaited || log.awaitHeader(this::advanceWith);
    return isAwaited;
  }

  private void advanceWith(TaskStorage.Header ofActor) {
    isAwaited = false;
    header = ofActor;
    advance.run();
    header = null;
  }

  boolean isFarOff(long wakeMs) {
    return wakeMs != TaskCall.AT_ONCE && leftMs(wakeMs) >= SHORTEST_ABSENCE_MS;
  }

  /**
   * Ends the run, and leaves the task in the header if that can be, and otherwise with its mark.
   */
  void sleepUntil(long wakeMs, @Nullable Answer outcome) {
    if (header == null && await()) {
      return;
    }
    if (header != null && log.putAway(header, wakeMs, outcome)) {
      shard.host().stats().add(HostStats.Event.TASK_PUT_AWAY);
    } else {
      log.renew();
    }
    closer.sleep(Cause.IDLE);
  }

  void rejected(Send letter, boolean failed) {
    Objects.requireNonNull(header).rejected(letter, failed);
  }

  private long leftMs(long wakeMs) {
    return wakeMs - shard.host().regionClock().nowMs();
  }
}
