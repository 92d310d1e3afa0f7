package dev.tern.transport;

import java.util.random.RandomGenerator;

/**
 * How long one peer is left alone between two dials. A dial that reaches no machine costs the peer
 * nothing, and waits for nothing here, so a cut heals at once. One that is taken and not answered
 * adds to what a busy peer has to do, so the gap after each such doubles.
 */
final class DialBackoff {
  private static final long LEAST_GAP_MS = 800;

  /** So that a peer that was paused finds a live dial when it wakes. */
  private static final long MOST_GAP_MS = ConnectAttempt.TIMEOUT_MS;

  private static final long LEAST_REST_MS = 20;
  private static final long MOST_REST_MS = 400;

  /** After a refusal that cost both ends a handshake of TLS. */
  private static final long MOST_REST_AFTER_TLS_MS = 1600;

  private final RandomGenerator random;
  private long gapMs = LEAST_GAP_MS;
  private long restMs = LEAST_REST_MS;

  DialBackoff(RandomGenerator random) {
    this.random = random;
  }

  /** For a dial that begins now: how long it is to be waited for, if it connects. */
  long nextGapMs(boolean lastConnected) {
    gapMs = lastConnected ? Math.min(2 * gapMs, MOST_GAP_MS) : LEAST_GAP_MS;
    return jittered(gapMs);
  }

  /** For how long no dial begins, now that one has been declined. */
  long nextRestMs(boolean afterTls) {
    long thisMs = Math.min(restMs, afterTls ? MOST_REST_AFTER_TLS_MS : MOST_REST_MS);
    restMs = 2 * thisMs;
    return jittered(thisMs);
  }

  void welcomed() {
    restMs = LEAST_REST_MS;
  }

  private long jittered(long mostMs) {
    return random.nextLong(mostMs / 2, mostMs + 1);
  }
}
