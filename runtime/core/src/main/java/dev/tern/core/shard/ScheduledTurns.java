package dev.tern.core.shard;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The turns that one epoch has asked its loop to run later. A timer may wait for minutes, and an
 * epoch gives its memory back to the host's budgets as soon as it ends. So a timer reaches its
 * epoch only through here, and keeps nothing of one that has ended.
 */
final class ScheduledTurns {
  private final Long2ObjectOpenHashMap<Runnable> waiting = new Long2ObjectOpenHashMap<>();
  private @Nullable Consumer<Runnable> runner;
  private long lastSerial;

  ScheduledTurns(Consumer<Runnable> runner) {
    this.runner = runner;
  }

  /** Returns the task for the turn's timer. */
  Runnable add(Runnable turn) {
    long serial = ++lastSerial;
    if (runner != null) {
      waiting.put(serial, turn);
    }
    return () -> {
      if (runner != null) {
        runner.accept(waiting.remove(serial));
      }
    };
  }

  /** Drops every turn, and any that is added later. */
  void close() {
    runner = null;
    waiting.clear();
  }
}
