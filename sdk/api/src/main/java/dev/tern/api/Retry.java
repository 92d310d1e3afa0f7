package dev.tern.api;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How often {@linkplain TaskContext#blocking(Retry, java.util.concurrent.Callable) blocking work}
 * is tried. Each pause is twice the last, less a random part of up to half.
 *
 * @param mostAttempts one that a crash cuts short does not count
 * @param limit from the first failure to the last attempt
 */
public record Retry(int mostAttempts, Duration limit, Duration firstPause, Duration longestPause) {
  private static final Retry FOR_EVER =
      new Retry(
          Integer.MAX_VALUE,
          ChronoUnit.FOREVER.getDuration(),
          Duration.ofSeconds(1),
          Duration.ofMinutes(15));

  public Retry {
    if (mostAttempts < 1 || !limit.isPositive()) {
      throw new IllegalArgumentException("a retry needs at least one attempt, and a time above 0");
    }
    if (!firstPause.isPositive() || longestPause.compareTo(firstPause) < 0) {
      throw new IllegalArgumentException(
          "the first pause must be above 0, and no longer than the longest");
    }
  }

  /** So many attempts, with pauses that grow from a second to 15 minutes. */
  public static Retry attempts(int most) {
    return FOR_EVER.atMost(most);
  }

  /** Attempts for so long, with the same pauses. */
  public static Retry within(Duration limit) {
    return new Retry(FOR_EVER.mostAttempts, limit, FOR_EVER.firstPause, FOR_EVER.longestPause);
  }

  public Retry atMost(int attempts) {
    return new Retry(attempts, limit, firstPause, longestPause);
  }

  public Retry pausing(Duration first, Duration longest) {
    return new Retry(mostAttempts, limit, first, longest);
  }
}
