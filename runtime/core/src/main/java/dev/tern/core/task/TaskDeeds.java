package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.task.TaskCall.Kind;
import java.util.HashSet;
import java.util.Set;

/** What one run's code has done so far, and so what a later call of it could undo. */
final class TaskDeeds {
  private final Set<ActorId> updated = new HashSet<>(2);

  /** Whether a trade, a task or a letter of its making may have changed any actor. */
  private boolean reachedAnyActor;

  private boolean workSucceeded;

  /** How many of its updates and pieces of blocking work are not known to be lost. */
  private int notLost;

  void asked() {
    notLost++;
  }

  /** Takes an answer that the code is about to be told. */
  void heard(TaskCall call, Answer answer) {
    if (call.lostBy(answer)) {
      // A new task would give the same key, and be told the same loss.
      notLost -= call.hasOwnKey ? 0 : 1;
    } else if (call.work != null) {
      workSucceeded |= !BlockingCall.threw(call.work.inLog());
    } else if (call.soleCallee != null) {
      updated.add(call.soleCallee);
    } else {
      reachedAnyActor |= call.updates();
    }
  }

  boolean areAllLost() {
    return notLost == 0;
  }

  boolean mayBeUndoneBy(TaskCall call) {
    if (call.kind == Kind.BLOCKING) {
      return reachedAnyActor || workSucceeded;
    }
    return reachedAnyActor || call.soleCallee == null || updated.contains(call.soleCallee);
  }
}
