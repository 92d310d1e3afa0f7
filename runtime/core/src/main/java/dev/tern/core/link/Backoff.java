package dev.tern.core.link;

import dev.tern.core.port.Peer;
import org.jspecify.annotations.Nullable;

/** When to repeat something that has gone unanswered. The wait doubles, up to a bound. */
public final class Backoff {
  private static final int FIRST_WAIT_MS = 800;
  private static final int LONGEST_WAIT_MS = 3200;

  private int waitMs = FIRST_WAIT_MS;
  private long dueMs = Long.MIN_VALUE;
  private @Nullable Peer host;

  /** Starts the wait afresh: something was sent for the first time, or was answered in part. */
  public void restart(long nowMs) {
    waitMs = FIRST_WAIT_MS;
    dueMs = nowMs + waitMs;
  }

  /** Has at least the first wait pass from now, as when more was sent. */
  public void putOff(long nowMs) {
    dueMs = Math.max(dueMs, nowMs + FIRST_WAIT_MS);
  }

  /** Makes the next repeat due at once, as when a link was down and may soon be back. */
  public void expedite() {
    waitMs = FIRST_WAIT_MS;
    dueMs = Long.MIN_VALUE;
  }

  /**
   * Notes which host owns the receiver's shard, or null if none does. What was sent to an earlier
   * one may have been dropped as it let the shard go, so a change makes the next repeat due.
   */
  public void follow(@Nullable Peer owner) {
    if (owner != null && host != null && !owner.equals(host)) {
      expedite();
    }
    host = owner != null ? owner : host;
  }

  /** Whether to repeat now. If so, the next wait has begun. */
  public boolean fire(long nowMs) {
    if (nowMs < dueMs) {
      return false;
    }
    dueMs = nowMs + waitMs;
    waitMs = Math.min(2 * waitMs, LONGEST_WAIT_MS);
    return true;
  }
}
