package dev.tern.core.task;

/**
 * How one run of a task ended, which matters if the task still has no outcome.
 *
 * @param progressed whether the run logged a step
 * @param sleepMs for how long the task has nothing to do, or 0
 */
record RunEnding(Cause cause, String reason, boolean progressed, long sleepMs) {
  enum Cause {
    /** Something was out of reach, full or moving, and that passes by itself. */
    WAITING,
    /** The next run will end in the same way, unless somebody mends something. */
    FAULT
  }
}
