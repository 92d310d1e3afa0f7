package dev.tern.core.state;

import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a call is declined that would lose some of its actor's state. */
public final class StateLoss {
  private static final Logger LOG = LoggerFactory.getLogger(StateLoss.class);

  static final Answer TOO_MANY_TO_TRY =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "another update left a state that cannot be saved, and too many came with it to try each; submit it again");

  static final Answer TOO_LARGE =
      new Answer.Invalid(
          Answer.Flaw.TOO_LARGE,
          "the state would pass " + Limits.STATE_BYTES + " bytes; split the actor");

  static final Answer START_AGAIN =
      new Answer.Refused(Answer.Cause.OVERLOADED, "the updates before this one must run again");

  private static final String UNREADABLE = "this build of ";
  private static final String FIELD_LACKING = "this node's build lacks a field of ";

  private StateLoss() {}

  /** Whether a refusal lasts until another build is deployed. */
  public static boolean awaitsDeploy(Answer answer) {
    String reason =
        switch (answer) {
          case Answer.Refused it -> it.reason();
          case Answer.InDoubt it -> it.reason();
          default -> "";
        };
    return reason.startsWith(UNREADABLE) || reason.startsWith(FIELD_LACKING);
  }

  /**
   * For a view that failed to load while its updates were being run again. A later load would go on
   * without some, so it is as spoiled as if the undo had been stopped, and must start that over.
   */
  static StopCause undoCutShort() {
    return new StopCause(new RunStopped(RunStopped.Kind.BLOCKED), StopCause.During.REDO, null);
  }

  static Answer unsavable(boolean wasWritten, String where) {
    String why =
        wasWritten
            ? "read back (%s); have it leave what the constructors and @OnLoad take unchanged, and no sorted set or map whose declared type is not sorted"
                .formatted(where)
            : "saved (%s); look for half an emoji in a string, a subclass, a comparator or a cycle, or a sorted set or map whose declared type is not sorted"
                .formatted(where);
    return ActorFailures.rejection(
        new Rejected("the update would leave a state that cannot be " + why));
  }

  static Answer.Refused unreadable(ActorType<?> type, ActorId id, String where) {
    return new Answer.Refused(
        Answer.Cause.STORE_UNAVAILABLE,
        UNREADABLE
            + "%s cannot read the state of '%s' (%s); deploy one that can"
                .formatted(type.name(), id.key(), where));
  }

  static Answer.Refused unwritable(ActorType<?> type, ActorId id, ActorFailures failures) {
    String reason =
        FIELD_LACKING
            + "a record or class within %s '%s', which an update could lose; try again once every node has the newer build"
                .formatted(type.name(), id.key());
    failures.warn(type.name(), "unwritable", reason);
    return new Answer.Refused(Answer.Cause.STORE_UNAVAILABLE, reason);
  }

  static void warnOfDivergence(ActorType<?> type, ActorId id) {
    LOG.warn(
        "an update of {} '{}' came out differently when run again; make it deterministic",
        type.name(),
        id.key());
  }
}
