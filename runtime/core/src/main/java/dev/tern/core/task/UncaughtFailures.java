package dev.tern.core.task;

import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.ToldFailures.ToldFailure;

/** Ends a run whose code has not caught a failure, so that the next one makes that call again. */
record UncaughtFailures(TaskLog log, RunCloser closer, Runnable workFailed) {
  /** Returns false if the task must end with {@code ending}, since logged calls rest on this. */
  boolean endRunFor(ToldFailure failure, Throwable ending) {
    if (failure.isLogged() && !log.findings().withhold(failure.call)) {
      return false;
    }
    boolean hidden = !failure.isBehind(ending);
    if (failure.isLogged()
        || (hidden && log.findings().putLast(failure.call))
        || failure.kind != Kind.BLOCKING) {
      leaveToNextRun(failure);
    } else {
      workFailed.run();
    }
    return true;
  }

  /** A key keeps its verdict, so to apply its update under another id could apply it twice. */
  void leaveToNextRun(ToldFailure failure) {
    if (failure.hasOwnKey) {
      closer.answer(UnfinishedTaskAnswers.KEY_LOST);
    } else {
      log.findings().renew(failure.call);
      closer.answer(UnfinishedTaskAnswers.INTERRUPTED);
    }
  }
}
