package dev.tern.core.caller;

/**
 * How patient a {@link Caller} is.
 *
 * @param deadlineMs for a call's first answer, across all its attempts. One of over 3 minutes is
 *     cut to that.
 * @param maxOutstanding calls that await their first answer; more are refused
 * @param maxTentative tentative updates that await their verdict; more are refused
 * @param resubmitsLost whether an update that was rejected as lost is submitted again under a new
 *     id. Its listener then gets another tentative answer, with a new receipt, before the verdict.
 *     It keeps its place in the order, so it stays lost if a later update has been accepted.
 */
public record CallerSettings(
    long deadlineMs,
    Retries retries,
    int maxOutstanding,
    int maxTentative,
    boolean resubmitsLost,
    AttemptObserver observer) {

  /**
   * A call may repeat a key that is 15 minutes old, and outcomes are kept for 20. A later attempt
   * would be taken for a new call.
   */
  static final long LONGEST_DEADLINE_MS = 3 * 60_000;

  /**
   * What follows a refused or timed-out attempt. Following a shard to its new owner is no retry.
   *
   * @param jitter waits uniform(0, backoff x 2^retry) in place of the backoff itself
   * @param budgeted lets only a tenth of calls be retried while hosts say that they are overloaded
   */
  public record Retries(
      long timeoutMs, int count, long backoffMs, boolean jitter, boolean budgeted) {
    public Retries {
      if (timeoutMs <= 0 || count < 0 || count > 20 || backoffMs < 0) {
        throw new IllegalArgumentException(
            "give a timeout above 0, from 0 to 20 retries, and a backoff of 0 or more");
      }
    }

    private long longestMs() {
      return (count + 1) * timeoutMs + backoffMs * (jitter ? (1L << count) - 1 : count);
    }
  }

  public CallerSettings {
    if (deadlineMs <= 0 || maxOutstanding <= 0 || maxTentative <= 0) {
      throw new IllegalArgumentException("give a deadline and bounds above 0");
    }
    deadlineMs = Math.min(deadlineMs, LONGEST_DEADLINE_MS);
  }

  /** For a client: every call is answered within 2 s. */
  public static CallerSettings defaults() {
    return new CallerSettings(
        1700, new Retries(1700, 3, 100, true, true), 1 << 20, 1 << 24, false, AttemptObserver.NONE);
  }

  /** For the HTTP gateway and tasks, which must leave time to pass the answer on. */
  public static CallerSettings withinHost() {
    return new CallerSettings(
        1500, new Retries(1500, 2, 50, true, true), 1 << 17, 1 << 20, false, AttemptObserver.NONE);
  }

  public CallerSettings withDeadlineMs(long ms) {
    return new CallerSettings(ms, retries, maxOutstanding, maxTentative, resubmitsLost, observer);
  }

  /**
   * Retries exactly so, with no budget, under a deadline that leaves room for every attempt if it
   * can.
   */
  public CallerSettings withRetries(long timeoutMs, int count, long backoffMs, boolean jitter) {
    Retries exact = new Retries(timeoutMs, count, backoffMs, jitter, false);
    return new CallerSettings(
        exact.longestMs(), exact, maxOutstanding, maxTentative, resubmitsLost, observer);
  }

  public CallerSettings withBounds(int outstanding, int tentative) {
    return new CallerSettings(deadlineMs, retries, outstanding, tentative, resubmitsLost, observer);
  }

  // Saves the application from submitting a lost update again; that gain was not measured. Off,
  // since the update then has a second receipt, and its listener a second tentative answer. Turn it
  // on if nothing keeps the first receipt. See journal/submission-order.md.
  public CallerSettings withResubmitsLost(boolean resubmits) {
    return new CallerSettings(
        deadlineMs, retries, maxOutstanding, maxTentative, resubmits, observer);
  }

  public CallerSettings withObserver(AttemptObserver other) {
    return new CallerSettings(
        deadlineMs, retries, maxOutstanding, maxTentative, resubmitsLost, other);
  }
}
