package dev.tern.core.task;

import dev.tern.core.budget.BudgetShare;

/** What one run of a task is taken to hold, by its arguments and the most calls it has had open. */
final class TaskRunCharge {
  private static final int RUN_BYTES = 4 << 10;
  private static final int CALL_BYTES = 1500;

  /** As they came, decoded, in the calls that pass them on, and in the log. */
  private static final int TIMES_ARGUMENTS_ARE_HELD = 4;

  private final BudgetShare ofShard;
  private final long mostBytes;
  private long baseBytes;
  private long takenBytes;
  private boolean ended;

  /** No run is charged over {@code mostBytes}, so that one wide task keeps no others out. */
  TaskRunCharge(BudgetShare ofShard, long mostBytes, int argumentBytes) {
    this.ofShard = ofShard;
    this.mostBytes = mostBytes;
    hasArguments(argumentBytes);
  }

  void hasArguments(int bytes) {
    baseBytes = RUN_BYTES + (long) TIMES_ARGUMENTS_ARE_HELD * bytes;
    hasOpen(0);
  }

  void hasOpen(int calls) {
    long bytes = Math.min(baseBytes + (long) CALL_BYTES * calls, mostBytes);
    if (bytes > takenBytes && !ended) {
      ofShard.take(bytes - takenBytes);
      takenBytes = bytes;
    }
  }

  void end() {
    ended = true;
    ofShard.take(-takenBytes);
  }
}
