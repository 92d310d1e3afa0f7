package dev.tern.core.task;

import org.jspecify.annotations.Nullable;

/** A task that has a mark, and how its runs have fared in this epoch. */
final class MarkedTask {
  static final long FIRST_PAUSE_MS = 1000;
  static final long LONGEST_PAUSE_MS = 30_000;
  private static final long LONGEST_PAUSE_OF_STUCK_MS = 5 * 60_000;

  /** One fault may be chance, such as a pause of the process or a host of the last build. */
  private static final int FAULTS_OF_STUCK = 3;

  /** Time enough for a node to start again, so that work which ends nodes leaves a majority. */
  private static final long PAUSE_AFTER_UNENDED_WORK_MS = LONGEST_PAUSE_MS;

  private static final long LONGEST_PAUSE_AFTER_UNENDED_WORK_MS = 2 * 3_600_000;

  private static final String WORK_NEVER_ENDS =
      "its host has ended during its blocking work again and again, and that work may be why";

  final LoggedFailures failures = new LoggedFailures();
  final RunSchedule.Slot slot = new RunSchedule.Slot();
  TaskMark mark;

  /** Null until the task has work. */
  @Nullable StartedWork work;

  private long pauseMs = FIRST_PAUSE_MS;
  private int faults;
  private String lastFault = "";

  MarkedTask(TaskMark mark) {
    this.mark = mark;
  }

  /**
   * Takes note of a run that ended with no outcome. A caller's counts only if it got further, since
   * a caller may retry at any rate.
   */
  void ended(RunEnding ending, boolean ofShard) {
    if (ending.progressed()) {
      pauseMs = FIRST_PAUSE_MS;
      faults = 0;
    } else if (ofShard) {
      switch (ending.cause()) {
        case IDLE, WAITING -> faults = trouble() == null ? 0 : faults;
        case FAULT -> {
          faults++;
          lastFault = ending.reason();
        }
      }
      pauseMs =
          Math.min(2 * pauseMs, trouble() == null ? LONGEST_PAUSE_MS : LONGEST_PAUSE_OF_STUCK_MS);
    }
  }

  /** Takes note that the mark was found in the store, and returns the pause before a run, or 0. */
  long restored() {
    int runs = mark.unendedWork();
    if (runs < FAULTS_OF_STUCK) {
      return runs == 0 ? 0 : PAUSE_AFTER_UNENDED_WORK_MS;
    }
    faults = runs;
    lastFault = WORK_NEVER_ENDS;
    return Math.min(
        LONGEST_PAUSE_OF_STUCK_MS << Math.min(runs - FAULTS_OF_STUCK, Byte.SIZE),
        LONGEST_PAUSE_AFTER_UNENDED_WORK_MS);
  }

  long pauseMs() {
    return pauseMs;
  }

  /** Why the task is stuck, or null if it only waits. */
  @Nullable String trouble() {
    return faults >= FAULTS_OF_STUCK ? lastFault : null;
  }
}
