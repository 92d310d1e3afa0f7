package dev.tern.core.task;

/**
 * How one run of a task ended, which matters if the task still has no outcome.
 *
 * @param progressed whether the run logged a step, or fell asleep
 * @param dueInMs how soon the task has something to hear, however long it would else pause
 */
record RunEnding(Cause cause, String reason, boolean progressed, long dueInMs) {
  static final long NEVER = Long.MAX_VALUE;

  enum Cause {
    /** It waits only for sleeps, so no run is needed before one is due. */
    IDLE,
    /** Something was out of reach, full or moving, and that passes by itself. */
    WAITING,
    /** The next run will end in the same way, unless somebody mends something. */
    FAULT
  }
}
