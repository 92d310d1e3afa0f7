package dev.tern.core.sequencer;

import java.util.ArrayDeque;

/**
 * The large pushes that are on their way to one region. A probe follows each, and its answer says
 * that they have left the link, by arriving or by being lost. A push that is sent before then would
 * only queue behind them, so on a slow link the news waits, and leaves as one push.
 *
 * <p>Heartbeats queue behind a push too, so one that takes long makes the link seem cut, and the
 * copy sends no updates. The link then rests for a while.
 */
final class PushWindow {
  /** Longer than a round trip between any two regions, so that a wide link holds nothing up. */
  private static final int SLOW_MS = 500;

  private static final int SILENCING_MS = 1000;
  private static final int LEAST_REST_MS = 1200;

  /** A push that went more slowly than this met an outage, and needs no rest after it. */
  private static final int LEAST_BYTES_A_MS = 100;

  /** A push that has waited longer for the standby counts as on the link, which that may share. */
  private static final int AT_GATE_MS = 1000;

  /** A push, timed from when it passed the standby's gate. */
  static final class Sent {
    private final long ticket;
    private long leftAtMs;
    private boolean atGate = true;

    private Sent(long ticket, long nowMs) {
      this.ticket = ticket;
      this.leftAtMs = nowMs + AT_GATE_MS;
    }

    /** It has gone on, or been dropped. */
    void leftGate(long nowMs) {
      atGate = false;
      leftAtMs = nowMs;
    }
  }

  private final ArrayDeque<Sent> underWay = new ArrayDeque<>(0);
  private boolean lastWasSlow;
  private long probedAtMs;
  private long restsUntilMs = Long.MIN_VALUE;

  /** Since when there have been pushes under way without a break, and how much they came to. */
  private long busySinceMs;

  private long busyBytes;

  boolean isEmpty() {
    return underWay.isEmpty();
  }

  boolean isShut(long nowMs) {
    return isEmpty()
        ? nowMs < restsUntilMs
        : lastWasSlow || nowMs - underWay.element().leftAtMs > SLOW_MS;
  }

  Sent sent(long ticket, long bytes, long nowMs) {
    if (isEmpty()) {
      busySinceMs = nowMs;
      busyBytes = 0;
    }
    busyBytes += bytes;
    underWay.add(new Sent(ticket, nowMs));
    probedAtMs = nowMs;
    return underWay.getLast();
  }

  /** Whether to repeat the {@link #lastTicket}'s probe now, in case it was lost. */
  boolean probeIsDue(long nowMs) {
    boolean due = !isEmpty() && nowMs - probedAtMs > SLOW_MS;
    probedAtMs = due ? nowMs : probedAtMs;
    return due;
  }

  /** Whether a probe must wait at the gate, to stay behind a push. */
  boolean anyAtGate() {
    return !isEmpty() && underWay.getLast().atGate;
  }

  long lastTicket() {
    return underWay.getLast().ticket;
  }

  void probed(long ticket, long nowMs) {
    while (!isEmpty() && underWay.element().ticket <= ticket) {
      long tookMs = nowMs - underWay.remove().leftAtMs;
      lastWasSlow = tookMs > SLOW_MS;
      if (tookMs > SILENCING_MS && busyBytes >= LEAST_BYTES_A_MS * (nowMs - busySinceMs)) {
        restsUntilMs = nowMs + Math.clamp(tookMs / 2, LEAST_REST_MS, 2 * LEAST_REST_MS);
      }
    }
  }
}
