package dev.tern.core.state;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.RunStopped;
import org.jspecify.annotations.Nullable;

/**
 * What spoiled a {@link LiveState}.
 *
 * @param update the update or query that was running or being saved on its own, if one was
 */
public record StopCause(RunStopped error, During during, @Nullable RecordedUpdate update) {
  /** What a call is told if a run that was not its own was stopped. */
  public static final Answer.Refused REFUSAL =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "a run of this actor's code was just stopped; try again");

  /** What was running. Only a method is plainly to blame. */
  public enum During {
    METHOD,
    DECODING,
    REDO,
    SAVING
  }

  /** The verdict on whatever is to blame. */
  public Answer.Rejected verdict() {
    return new Answer.Rejected(String.valueOf(error.getMessage()), false);
  }
}
