package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;

/**
 * Notices that a node's loop has been frozen for long. A call that lay in its socket meanwhile may
 * have been retried elsewhere, and that outcome been forgotten. It cannot be told from a fresh
 * call, so all are refused until the sockets have been drained. The steady clock stops while a
 * machine is suspended, so a wall clock that leaps ahead counts too.
 */
public final class Slumber {
  public static final Answer JUST_ENDED =
      new Answer.Refused(Answer.Cause.TIMED_OUT, "this node has just been paused; try again");

  private static final long LOOK_EVERY_MS = 10_000;

  /** Well within the five minutes for which outcomes are kept beyond the promise. */
  private static final long LONG_MS = 60_000;

  private static final long DRAIN_MS = 2000;

  private final Loop loop;
  private long awakeAtMs;
  private long awakeAtWallMs;
  private long drainedAtMs = Long.MIN_VALUE;

  public Slumber(Loop loop) {
    this.loop = loop;
    this.awakeAtMs = loop.millis();
    this.awakeAtWallMs = loop.wallMs();
    look();
  }

  public boolean justEnded(long nowMs) {
    long wallMs = loop.wallMs();
    if (nowMs - awakeAtMs > LONG_MS || wallMs - awakeAtWallMs > LONG_MS) {
      drainedAtMs = nowMs + DRAIN_MS;
    }
    awakeAtMs = nowMs;
    awakeAtWallMs = wallMs;
    return nowMs < drainedAtMs;
  }

  private void look() {
    justEnded(loop.millis());
    loop.scheduleMs(LOOK_EVERY_MS, this::look);
  }
}
