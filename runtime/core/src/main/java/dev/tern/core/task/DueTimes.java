package dev.tern.core.task;

import dev.tern.core.shard.Shard;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One run's open sleeps and limits as one queue, though they go by different clocks. */
final class DueTimes {
  /** Beyond any limit that can matter, and far from an overflow. */
  private static final long LONGEST_LIMIT_MS = 1L << 50;

  private static final Comparator<TaskCall> BY_TIME =
      Comparator.comparingLong(DueTimes::dueMs).thenComparingInt(it -> it.number);

  private final Shard shard;
  private final TreeSet<TaskCall> sleeps = new TreeSet<>(BY_TIME);
  private final TreeSet<TaskCall> limits = new TreeSet<>(BY_TIME);

  DueTimes(Shard shard) {
    this.shard = shard;
  }

  /** Its time must not change while it is here. */
  void add(TaskCall call) {
    (call.isSleep() ? sleeps : limits).add(call);
  }

  void remove(TaskCall call) {
    (call.isSleep() ? sleeps : limits).remove(call);
  }

  @Nullable TaskCall first() {
    if (sleeps.isEmpty() || limits.isEmpty()) {
      return !sleeps.isEmpty() ? sleeps.first() : limits.isEmpty() ? null : limits.first();
    }
    return leftMs(sleeps.first()) <= leftMs(limits.first()) ? sleeps.first() : limits.first();
  }

  long firstInMs() {
    return first() instanceof TaskCall it ? leftMs(it) : RunEnding.NEVER;
  }

  long leftMs(TaskCall call) {
    return dueMs(call)
        - (call.isSleep() ? shard.host().regionClock().nowMs() : shard.host().loop().millis());
  }

  private static long dueMs(TaskCall call) {
    return call.isSleep() ? call.wakeMs : call.askedMs + Math.min(call.limitMs, LONGEST_LIMIT_MS);
  }
}
