package dev.tern.core.copy;

/** How fast a journal goes to its sequencer. */
final class SendRate {
  /**
   * A backlog leaves so many times as fast as it grew. At the sequencer's full speed, it could be
   * many times the load that the machines and the clients were sized for.
   */
  private static final int CATCH_UP_FACTOR = 6;

  private static final int LEAST_SENT_BYTES_A_MS = 2 << 10;
  private static final int BURST_MS = 200;

  /** When all that has been sent would have left at the rate that it was due. */
  private double sentByMs = Double.NEGATIVE_INFINITY;

  boolean allows(long nowMs) {
    sentByMs = Math.max(sentByMs, (double) nowMs - BURST_MS);
    return sentByMs <= nowMs;
  }

  void sent(int bytes, long backlogBytes, long grewForMs) {
    sentByMs +=
        bytes / Math.max(LEAST_SENT_BYTES_A_MS, CATCH_UP_FACTOR * backlogBytes / (grewForMs + 1.0));
  }
}
