package dev.tern.core.task;

import static dev.tern.core.task.UnfinishedTaskAnswers.CODE_FAILED;
import static dev.tern.core.task.UnfinishedTaskAnswers.CUT_SHORT;
import static dev.tern.core.task.UnfinishedTaskAnswers.INTERRUPTED;
import static dev.tern.core.task.UnfinishedTaskAnswers.RESULT_UNREADABLE;

import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.Limits;
import dev.tern.core.MemoryErrors;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.task.RunPhase.Halted;
import dev.tern.core.task.RunPhase.Returned;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Notes what one task's code throws, and says what follows from that. */
record TaskFailures(Shard shard, CallAttempt first) {
  private static final int MOST_CAUSES = 32;

  /** It is not invalid, for that would say that nothing has changed. */
  private static final Answer.Rejected RESULT_TOO_LARGE =
      new Answer.Rejected(
          "the task's updates stand, but its result passes %d bytes; return less"
              .formatted(Limits.RESULT_BYTES),
          false);

  static final Answer NO_REGION =
      new Answer.Rejected(
          "the key names a region that has not joined; use a key as it was minted", false);

  static Answer unlessTooLarge(Answer.Confirmed outcome) {
    return outcome.result() instanceof byte[] it && it.length > Limits.RESULT_BYTES
        ? RESULT_TOO_LARGE
        : outcome;
  }

  static boolean isOnlyTooLarge(Answer outcome) {
    return outcome instanceof Answer.Rejected it && it.reason().equals(RESULT_TOO_LARGE.reason());
  }

  Answer malformed(Malformed e) {
    if (e.getCause() != null) {
      report(e, true);
    }
    return new Answer.Invalid(
        Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage());
  }

  Halted stopped(RunStopped stop) {
    String reason = report(stop, true);
    return shard.stoppedRuns().convicts(stop, first)
        ? new Halted(CODE_FAILED, reason, new Answer.Rejected(reason, false))
        : new Halted(CUT_SHORT, reason, null);
  }

  /** For what was thrown as the code was given a result. */
  Halted unreadable(RuntimeException thrown) {
    report(thrown, true);
    String why = thrown instanceof Malformed ? " (" + thrown.getMessage() + ")" : "";
    return new Halted(RESULT_UNREADABLE, RESULT_UNREADABLE.reason() + why, null);
  }

  /**
   * For what the task's future failed with. Only a rejection ends a task that may have changed
   * something, unless the code was {@code told} some of its {@code logged} failures.
   */
  RunPhase phaseAfter(Throwable failure, LoggedFailures logged, List<Integer> told) {
    Throwable thrown = unwrapped(failure);
    if (thrown instanceof RunStopped stop) {
      return stopped(stop);
    }
    if (MemoryErrors.within(thrown) != null) {
      // Another run may have the memory, so this one decides nothing.
      report(thrown, false);
      return new Halted(CODE_FAILED, "the task's code ran out of memory", null);
    }
    if (logged.leaveOutOneOf(told)) {
      return new Halted(INTERRUPTED, "", null);
    }
    Answer.Rejected rejection = rejection(thrown);
    return comesOfRejection(thrown) || !told.isEmpty()
        ? new Returned(rejection)
        : new Halted(CODE_FAILED, "its code keeps failing: " + rejection.reason(), rejection);
  }

  static Throwable unwrapped(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() instanceof Throwable cause
        ? cause
        : failure;
  }

  /** To wrap a rejection is to throw it on. */
  static boolean comesOfRejection(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(Rejected.class::isInstance);
  }

  private Answer.Rejected rejection(Throwable thrown) {
    return switch (thrown) {
      case Rejected it -> ActorFailures.rejection(it);
      case Refused _, InDoubt _, Invalid _ ->
          ActorFailures.rejection(
              new Rejected("a call of the task failed: " + thrown.getMessage()));
      default -> new Answer.Rejected(report(thrown, true), false);
    };
  }

  /** Notes a result of blocking work that the log cannot hold. */
  void unlogged(String flaw) {
    warn(
        "",
        "A crash or a move would leave %s stuck, since the result of its blocking work cannot be logged: %s"
            .formatted(first.method(), flaw));
  }

  /** For work that has a policy. A checked exception is an outage that the policy expects. */
  String ofAttempt(Throwable thrown) {
    Throwable cause = thrown instanceof UncheckedIOException it ? it.getCause() : thrown;
    if (cause instanceof RuntimeException || !(cause instanceof Exception)) {
      return report(thrown, true);
    }
    String kind = cause.getClass().getSimpleName();
    warn(
        kind,
        "An attempt at the work of %s failed with %s. Its like is logged once a minute."
            .formatted(first.method(), cause.toString().replaceAll("\\p{Cntrl}", "?")));
    return "its work failed with " + kind;
  }

  private void warn(String trouble, String line) {
    ActorMethod task = first.method();
    shard.host().failures().warn(task.type().name(), task.name() + trouble, line);
  }

  String report(Throwable thrown, boolean counted) {
    ActorMethod task = first.method();
    return shard
        .host()
        .failures()
        .report(task.type().name(), task.name(), first.call().actor().key(), thrown, counted);
  }
}
