package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls of one run that have not had their last answer, and what the others came to. */
final class OpenCalls {
  private final Map<Integer, TaskCall> byNumber = new LinkedHashMap<>();

  /** Whether a call that has had its last answer may have changed something. */
  private boolean hasActed;

  /** A task that has slept has left its caller, and a new one would sleep again. */
  private boolean hasSlept;

  /** Spares a task with no work a search. */
  private boolean hasHadWork;

  private boolean hasUnloggedResult;

  void add(TaskCall call) {
    hasHadWork |= call.kind == Kind.BLOCKING;
    byNumber.put(call.number, call);
  }

  @Nullable TaskCall get(int number) {
    return byNumber.get(number);
  }

  Collection<TaskCall> all() {
    return byNumber.values();
  }

  boolean any(Predicate<TaskCall> test) {
    return all().stream().anyMatch(test);
  }

  /** Takes an answer that the log has or will have. */
  void heard(TaskCall call, Answer answer) {
    call.tentative = call.updates() && answer instanceof Answer.Tentative;
    call.heardTentative |= call.tentative;
    if (!call.tentative) {
      byNumber.remove(call.number);
      hasSlept |= call.wakeMs > TaskCall.AT_ONCE;
      hasActed |= call.mayHaveActedBy(answer);
      hasUnloggedResult |= call.kind == Kind.BLOCKING && BlockingCall.isUnlogged(answer);
    }
  }

  /** Whether the code rests on a result of work that no later run could be told. */
  boolean hasUnloggedResult() {
    return hasUnloggedResult;
  }

  /** Forgets the reads, and all that has not left and now never will. */
  void keepOnlyLogged() {
    all().removeIf(it -> !it.logged);
  }

  /** Whether the task could be left half done, if it ended here. */
  boolean mayHaveActed() {
    return hasActed || any(it -> it.logged && !it.isLost());
  }

  /** Whether nothing has changed or will, and a new task could submit these updates anew. */
  boolean areWhollyLost() {
    return !hasActed && !hasSlept && !any(it -> !it.isLost() || it.hasOwnKey);
  }

  boolean hasWork() {
    return hasHadWork && any(it -> it.kind == Kind.BLOCKING || it.leadsToWork);
  }

  boolean hasWorkUnderWay() {
    return hasHadWork && any(it -> it.kind == Kind.BLOCKING && it.underWay());
  }

  /** Whether only another run can bring an answer. That run takes over the sleeps. */
  boolean areAllHeldUp() {
    return any(it -> !it.isSleep())
        && !any(
            it ->
                it.isSleep()
                    ? it.wakeMs == TaskCall.AT_ONCE
                    : it.underWay() || it.state == State.PAUSED);
  }

  /** Whether each call is a sleep, or that of a task which has said that it sleeps. */
  boolean areAllAsleep() {
    return !any(it -> !it.isSleep() && !AsleepAnswer.isOne(it.failure));
  }

  /** When the first sleep ends, if the code waits for nothing else. Otherwise at once. */
  long idleUntilMs() {
    return any(it -> !it.isSleep())
        ? TaskCall.AT_ONCE
        : all().stream().mapToLong(it -> it.wakeMs).min().orElse(TaskCall.AT_ONCE);
  }

  /** The failed call that such a run ends for: one that needs mending, if there is any. */
  @Nullable TaskCall worstFailure() {
    return all().stream()
        .filter(it -> it.state != State.STRANDED && !it.isSleep())
        .min(Comparator.comparing(it -> UnfinishedTaskAnswers.willPass(it.whyHeldUp())))
        .orElse(null);
  }
}
