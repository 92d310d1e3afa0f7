package dev.tern.core.host;

import dev.tern.api.spi.Answer;

/** What a caller is told when a run of a task ends with no outcome. */
final class TaskDoubts {
  static final Answer INTERRUPTED =
      new Answer.InDoubt(
          "an actor or service that the task called did not answer; retry with the same id");
  static final Answer QUARANTINED =
      new Answer.InDoubt(
          "the task has begun, and is now quarantined; retry with the same id once it is released");
  static final Answer CUT_SHORT =
      new Answer.InDoubt("the task could not go on at this host; retry with the same id");
  static final Answer.InDoubt DIVERGED =
      new Answer.InDoubt(
          "the task is part done, and this retry would not make the same calls; give it the same"
              + " arguments, and have it take time and chance only from its context");
  static final Answer.InDoubt STRANDED =
      new Answer.InDoubt(
          "the task is part done, and cannot safely repeat an update that it sent from another"
              + " region or over 16 minutes ago; look at the actors that it calls");

  static final Answer FORGOTTEN =
      new Answer.InDoubt(
          "this attempt made no call, because the task's actor was restored in the last 15 minutes"
              + " and may have forgotten an earlier one; if the call is new, make it later or with"
              + " no idempotency key, and otherwise look at the actors that it calls");

  private TaskDoubts() {}
}
