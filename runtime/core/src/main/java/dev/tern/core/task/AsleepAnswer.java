package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.TaskKeyStamp;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a task that sleeps, or awaits one that does, tells its callers. Another task is also told
 * when to ask again, so that it hears the outcome when that comes. No player is: it may be a
 * secret.
 */
final class AsleepAnswer {
  private static final String REASON =
      "the task is asleep, and goes on by itself; retry with the same id for its outcome";

  static final Answer PLAIN = new Answer.InDoubt(REASON);

  private static final Pattern WITH_TIME =
      Pattern.compile(Pattern.quote(REASON) + " in (\\d{1,15}) ms");

  /** One that is later than this is being held, and may be for long. */
  private static final long MOST_LATE_MS = 5000;

  private AsleepAnswer() {}

  /** {@code wakesInMs} is negative if it is late, and may be {@link RunEnding#NEVER}. */
  static Answer to(CallMessage.Call call, long wakesInMs) {
    return wakesInMs < -MOST_LATE_MS
            || wakesInMs == RunEnding.NEVER
            || TaskKeyStamp.dayOfCallingTask(call).isEmpty()
        ? PLAIN
        : new Answer.InDoubt(REASON + " in " + Math.max(0, wakesInMs) + " ms");
  }

  static boolean isOne(@Nullable Answer answer) {
    return answer instanceof Answer.InDoubt it && it.reason().startsWith(REASON);
  }

  /** {@link RunEnding#NEVER} if the answer does not say. */
  static long wakesInMs(Answer answer) {
    if (!isOne(answer)) {
      return RunEnding.NEVER;
    }
    Matcher time = WITH_TIME.matcher(((Answer.InDoubt) answer).reason());
    return time.matches() ? Long.parseLong(time.group(1)) : RunEnding.NEVER;
  }
}
