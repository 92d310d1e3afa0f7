package dev.tern.core.cluster;

import dev.tern.core.port.Loop;

/** When this host last had evidence of being with the bulk of its region. */
final class Touch {
  /**
   * What a host first hears on its return may have been sent before it was replaced. Evidence that
   * is this much newer was not, and it counts only if the host has its sender's assignment.
   */
  private static final long SETTLE_MS = 2 * Pace.HEARTBEAT_MS;

  private final Loop loop;
  private final WakingClock clock;
  private long inTouchAtMs;

  /** The same moment by the loop's clock, which a pause does not stop. */
  private long inTouchAtLoopMs;

  private long backInTouchAtMs = Long.MIN_VALUE;
  private long waryUntilMs = Pace.NEVER;

  Touch(Loop loop, WakingClock clock) {
    this.loop = loop;
    this.clock = clock;
    this.inTouchAtMs = clock.nowMs();
    this.inTouchAtLoopMs = loop.millis();
  }

  /** Not counting pauses of this host. */
  int silenceMs() {
    return Math.clamp(clock.since(inTouchAtMs), 0, Integer.MAX_VALUE);
  }

  boolean mayBeReplaced() {
    return loop.millis() - inTouchAtLoopMs > Pace.UNSURE_MS || loop.millis() < waryUntilMs;
  }

  /** See {@link Cluster#doubtedAtMs}. */
  long doubtedAtMs() {
    if (mayBeReplaced()) {
      return Long.MAX_VALUE;
    }
    return settled() ? Long.MIN_VALUE : backInTouchAtMs;
  }

  private boolean settled() {
    return inTouchAtLoopMs >= backInTouchAtMs + SETTLE_MS;
  }

  void wasInTouchAt(long atMs) {
    if (atMs > inTouchAtMs) {
      long silenceMs = loop.millis() - inTouchAtLoopMs;
      if (silenceMs > Pace.UNSURE_MS) {
        backInTouchAtMs = loop.millis();
      }
      if (silenceMs > Pace.UNSURE_MS && silenceMs > clock.since(inTouchAtMs)) {
        // What arrives first after a pause was sent before it. Newer news gets time to follow.
        waryUntilMs = loop.millis() + Pace.HEARTBEAT_MS;
      }
      inTouchAtMs = atMs;
      inTouchAtLoopMs = loop.millis() - clock.since(atMs);
    }
  }
}
