package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.state.StateLoss;

/** What a caller is told when a run of a task ends with no outcome. */
final class UnfinishedTaskAnswers {
  static final Answer INTERRUPTED =
      new Answer.InDoubt(
          "an actor or service that the task called did not answer; retry with the same id");
  static final Answer QUARANTINED =
      new Answer.InDoubt(
          "the task has begun, and is now quarantined; retry with the same id once it is released");
  static final Answer TURNED_AWAY =
      new Answer.InDoubt(
          "one of the task's calls is quarantined or met a host whose build lacks"
              + " it; retry with the same id after the release or the upgrade");
  static final Answer CALLEE_UNREADABLE =
      new Answer.InDoubt(
          "the task calls an actor whose state or arguments its host's build cannot take; deploy one"
              + " that can, and retry with the same id");
  static final Answer WORK_FAILED =
      new Answer.InDoubt(
          "the task's blocking work has failed, and will be tried again; see the node's log, and retry"
              + " with the same id");
  static final Answer CODE_FAILED =
      new Answer.InDoubt(
          "the task's code has failed, and will be run again; see the node's log, and retry with the"
              + " same id");
  static final Answer CUT_SHORT =
      new Answer.InDoubt("the task could not go on at this host; retry with the same id");
  static final Answer.InDoubt DIVERGED =
      new Answer.InDoubt(
          "the task is part done, and this retry would not make the same calls; deploy a build"
              + " that does, and have it take time and chance only from its context");
  static final Answer.InDoubt STRANDED =
      new Answer.InDoubt(
          "the task is part done, and cannot safely repeat an update that it sent through a"
              + " region now gone or over 16 minutes ago; look at the actors that it calls");

  static final Answer END_LOST =
      new Answer.InDoubt(
          "the task is part done, and an accepted loss may have taken the record of what it did"
              + " next; look at the actors that it calls");

  static final Answer OUTDATED =
      new Answer.InDoubt(
          "a lost region has been restored since this task ran, which may have undone some of its"
              + " updates; read the actors, and if need be run it under a new key");

  static final Answer LOG_LOST =
      new Answer.InDoubt(
          "an accepted loss may have taken the record of a task that another has called; look at"
              + " the actors that they call");

  static final Answer FORGOTTEN =
      new Answer.InDoubt(
          "this attempt made no call, because the task's actor went back in time in the last 15 minutes"
              + " and may have forgotten an earlier one; if the call is new, make it later or with"
              + " no idempotency key, and otherwise look at the actors that it calls");

  static final Answer RESULT_LOST =
      new Answer.InDoubt(
          "the task is part done, and one of its updates was applied but its result is no longer"
              + " kept; look at the actors that it calls");

  static final Answer.InDoubt LOG_GONE =
      new Answer.InDoubt(
          "the task is part done, and its log has expired; look at the actors that it calls");

  static final Answer.InDoubt RESULT_UNREADABLE =
      new Answer.InDoubt(
          "the task may be part done, and this build cannot read the result of one of its calls; deploy"
              + " a build that can");

  static final Answer RESULT_UNLOGGED =
      new Answer.InDoubt(
          "the task is part done, and its log could not hold the result of its blocking work, which"
              + " is not done again; look at that work and at the actors that it calls");

  static final Answer KEY_LOST =
      new Answer.InDoubt(
          "the task has begun, and gives a call an idempotency key that was rejected as lost, so"
              + " another caller may have submitted it anew; look at the actors that it calls");

  private UnfinishedTaskAnswers() {}

  /** Whether an answer shows that the task which gave it had no outcome yet. */
  static boolean saysUnfinished(Answer answer) {
    return answer.equals(INTERRUPTED)
        || AsleepAnswer.isOne(answer)
        || answer.equals(WORK_FAILED)
        || answer.equals(CODE_FAILED)
        || answer.equals(TURNED_AWAY)
        || answer.equals(CALLEE_UNREADABLE)
        || answer.equals(QUARANTINED);
  }

  /** Whether a run that ended so was only kept waiting, by something that passes by itself. */
  static boolean willPass(Answer answer) {
    return answer.equals(INTERRUPTED)
        || answer.equals(CUT_SHORT)
        || answer instanceof Answer.Refused;
  }

  /** What a task is in doubt for, if one of its updates ended in this way. */
  static Answer causedBy(Answer failure) {
    if (AnswerCodec.turnedAway(failure) || failure.equals(QUARANTINED)) {
      return TURNED_AWAY;
    }
    if (StateLoss.awaitsDeploy(failure) || failure.equals(CALLEE_UNREADABLE)) {
      return CALLEE_UNREADABLE;
    }
    if (failure instanceof Answer.Confirmed || failure.equals(RESULT_LOST)) {
      return RESULT_LOST;
    }
    if (AnswerCodec.saysForgotten(failure)) {
      return STRANDED;
    }
    return failure.equals(DIVERGED)
            || failure.equals(STRANDED)
            || failure.equals(LOG_LOST)
            || failure.equals(END_LOST)
            || failure.equals(OUTDATED)
            || failure.equals(LOG_GONE)
            || failure.equals(RESULT_UNLOGGED)
            || failure.equals(KEY_LOST)
            || failure.equals(RESULT_UNREADABLE)
            || failure.equals(TURNED_AWAY)
        ? failure
        : INTERRUPTED;
  }
}
