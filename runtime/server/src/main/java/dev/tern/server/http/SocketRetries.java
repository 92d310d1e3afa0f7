package dev.tern.server.http;

/**
 * Keeps one socket's retries from adding to an overload, whether or not its client has a budget. It
 * keeps the same budget as the shipped clients, beyond which a refusal is final. And a retry that
 * is refused as overloaded is told so late, which slows a client that heeds nothing.
 */
final class SocketRetries {
  /** Within the 2 s in which every call is answered. */
  static final long REFUSED_AFTER_MS = 1500;

  /** A pause of a node, or a burst, is over within this time. */
  private static final long GRACE_MS = 2000;

  /** An overload has ended once nothing has been refused for this long. */
  private static final long CALM_MS = 10_000;

  /** Or for this long, if a call has been answered since. A refused retry is heard of sooner. */
  private static final long SERVED_CALM_MS = 3000;

  private static final int ANSWERS_A_RETRY = 10;
  private static final int MOST_CREDIT = 10 * ANSWERS_A_RETRY;

  private int credit;
  private long highestId = Long.MIN_VALUE;
  private long overloadedFromMs;
  private long refusedAtMs;
  private long calmFromMs = Long.MIN_VALUE;

  /** Counts a call, and says whether it is a retry. Clients count their ids upwards. */
  boolean isRetry(long id) {
    boolean again = id <= highestId;
    highestId = Math.max(highestId, id);
    return again;
  }

  void answered() {
    credit = Math.min(MOST_CREDIT, credit + 1);
    calmFromMs = Math.min(calmFromMs, refusedAtMs + SERVED_CALM_MS);
  }

  /** Counts a refusal as overloaded, and says whether its call may be tried again. */
  boolean mayRetry(long nowMs) {
    overloadedFromMs = nowMs > calmFromMs ? nowMs : overloadedFromMs;
    refusedAtMs = nowMs;
    calmFromMs = nowMs + CALM_MS;
    if (nowMs - overloadedFromMs < GRACE_MS) {
      return true;
    }
    boolean may = credit >= ANSWERS_A_RETRY;
    credit -= may ? ANSWERS_A_RETRY : 0;
    return may;
  }
}
