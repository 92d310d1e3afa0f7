package dev.tern.core.task;

import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.core.Limits;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.state.ActorFailures;
import java.util.Objects;
import java.util.stream.Stream;

/** Notes what one task's code throws, and words it for its caller. */
record TaskFailures(ActorFailures failures, CallAttempt first) {
  private static final int MOST_CAUSES = 32;

  /** It is not invalid, for that would say that nothing has changed. */
  private static final Answer RESULT_TOO_LARGE =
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

  Answer malformed(Malformed e) {
    if (e.getCause() != null) {
      report(e, true);
    }
    return new Answer.Invalid(
        Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage());
  }

  /** To wrap a rejection is to throw it on. */
  static boolean comesOfRejection(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(Rejected.class::isInstance);
  }

  /** Words what the task's future failed with. */
  Answer.Rejected rejection(Throwable thrown) {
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
    ActorMethod task = first.method();
    failures.warn(
        task.type().name(),
        task.name(),
        "A retry of %s would do its blocking work again, since the result cannot be logged: %s"
            .formatted(task, flaw));
  }

  String report(Throwable thrown, boolean counted) {
    ActorMethod task = first.method();
    return failures.report(
        task.type().name(), task.name(), first.call().actor().key(), thrown, counted);
  }
}
