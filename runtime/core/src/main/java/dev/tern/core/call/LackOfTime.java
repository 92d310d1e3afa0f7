package dev.tern.core.call;

import dev.tern.api.spi.Answer;

/**
 * The refusals of a host that has no time for a call. Only they say that other calls of the method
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

  private LackOfTime() {}

  public static boolean explains(Answer answer) {
    return answer.equals(OF_HOST)
        || answer.equals(OF_ACTOR)
        || answer.equals(OF_BATCH)
        || answer.equals(FOR_SLOW_CALLS);
  }
}
