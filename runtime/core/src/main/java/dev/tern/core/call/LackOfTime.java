package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import java.util.Set;

/**
 * The refusals of a host that is behind with its work. Only they say that other calls of the method
 * would be refused too. Any other may depend on the call's arguments, view or caller.
 */
public final class LackOfTime {
  public static final Answer OF_HOST =
      new Answer.Refused(Answer.Cause.OVERLOADED, "this host is overloaded; slow down");

  public static final Answer OF_ACTOR =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "this actor gets more calls than it can run; slow down");

  public static final Answer FOR_SLOW_CALLS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "this host has too many slow calls like this one; slow down");

  public static final Answer OF_BATCH =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "the calls before this one took too long; try again");

  /** Cheap calls fill a host's memory for them before any has waited long. */
  public static final Answer FOR_CALLS_IN_HAND =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "this host has too many calls in hand; slow down");

  /** A copy's updates come faster than they are ordered. */
  public static final Answer.Refused OF_SEQUENCER =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "too many of this actor's updates await its sequencer; try again later");

  public static final Answer.Refused OF_STORE =
      new Answer.Refused(Answer.Cause.OVERLOADED, "too many writes await the store; slow down");

  private static final Set<Answer> ALL =
      Set.of(
          OF_HOST, OF_ACTOR, FOR_SLOW_CALLS, OF_BATCH, FOR_CALLS_IN_HAND, OF_SEQUENCER, OF_STORE);

  private LackOfTime() {}

  public static boolean explains(Answer answer) {
    return ALL.contains(answer);
  }
}
