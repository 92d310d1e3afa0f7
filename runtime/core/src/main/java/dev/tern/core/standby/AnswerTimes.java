package dev.tern.core.standby;

import java.util.ArrayDeque;

/** How long a holder takes to answer. */
final class AnswerTimes {
  private static final int REMEMBERED_MS = 5000;

  private final ArrayDeque<Long> unansweredSinceMs = new ArrayDeque<>();
  private long lastMs;
  private long slowestMs;
  private long slowestAtMs = Long.MIN_VALUE;

  void sent(long nowMs) {
    unansweredSinceMs.add(nowMs);
  }

  /** A request that has failed says nothing of the time that an answer takes. */
  void ended(long sentAtMs, boolean answered, long nowMs) {
    unansweredSinceMs.remove(sentAtMs);
    lastMs = answered ? nowMs - sentAtMs : 0;
    if (lastMs >= slowestMs || slowestAtMs < nowMs - REMEMBERED_MS) {
      slowestMs = lastMs;
      slowestAtMs = nowMs;
    }
  }

  /** That of the last answer, or of the next if it is later already. */
  long presentMs(long nowMs) {
    return Math.max(lastMs, unansweredSinceMs.peek() instanceof Long it ? nowMs - it : 0);
  }

  /** The longest of the last few seconds. */
  long slowestMs(long nowMs) {
    return Math.max(slowestMs, presentMs(nowMs));
  }
}
