package dev.tern.core.task;

import java.util.Set;

/**
 * How one run of a task ended, which matters if the task still has no outcome.
 *
 * @param progressed whether the run logged a step
 * @param failedCalls the numbers of those whose failures the code was told, and the log was not
 */
record RunEnding(Cause cause, String reason, boolean progressed, Set<Integer> failedCalls) {
  enum Cause {
    /** Something was out of reach, full or moving, and that passes by itself. */
    WAITING,
    /** Its code went on from several failures of blocking work, of which one may be uncaught. */
    SEVERAL_FAILURES,
    /** The next run will end in the same way, unless somebody mends something. */
    FAULT
  }
}
