package dev.tern.core.caller;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a node's loop has been frozen for long. A call that lay in its socket meanwhile may
 * have been retried elsewhere, and that outcome been forgotten. It cannot be told from a fresh
 * call, so all are refused until the sockets have been drained. The steady clock stops while a
 * machine is suspended, so a wall clock that leaps ahead counts too.
 */
public final class Slumber {
  public static final Answer JUST_ENDED =
      new Answer.Refused(Answer.Cause.TIMED_OUT, "this node has just been paused; try again");

  /** For this cause a caller tries again until its deadline, and keeps its updates in order. */
  private static final Answer SEND_AGAIN =
      new Answer.Refused(Answer.Cause.NOT_OWNER, "this node may just have woken; try again");

  private static final long LOOK_EVERY_MS = 10_000;

  /** Well within the five minutes for which outcomes are kept beyond the promise. */
  private static final long LONG_MS = 60_000;

  private static final long DRAIN_MS = 2000;

  /**
   * The clock may only have been set, and that must not stop tentative updates (promise 5). So for
   * them it is short enough that a caller's retry is still answered in time.
   */
  private static final long TENTATIVE_DRAIN_AFTER_LEAP_MS = 500;

  private final Loop loop;
  private long awakeAtMs;
  private long awakeAtWallMs;
  private long drainedAtMs = Long.MIN_VALUE;
  private long leaptAtMs = Long.MIN_VALUE;

  public Slumber(Loop loop) {
    this.loop = loop;
    this.awakeAtMs = loop.millis();
    this.awakeAtWallMs = loop.wallMs();
    look();
  }

  /** Null unless a call of this method is to be refused. */
  public @Nullable Answer objection(ActorMethod method, long nowMs) {
    notice(nowMs);
    if (method.kind() == ActorMethod.Kind.QUERY) {
      return null;
    }
    boolean tentative =
        method.kind() == ActorMethod.Kind.UPDATE && method.type().instances() == Instances.MULTI;
    if (nowMs < drainedAtMs || (!tentative && nowMs < leaptAtMs + DRAIN_MS)) {
      return JUST_ENDED;
    }
    return nowMs < leaptAtMs + TENTATIVE_DRAIN_AFTER_LEAP_MS ? SEND_AGAIN : null;
  }

  private void notice(long nowMs) {
    long wallMs = loop.wallMs();
    if (nowMs - awakeAtMs > LONG_MS) {
      drainedAtMs = nowMs + DRAIN_MS;
    } else if (wallMs - awakeAtWallMs > LONG_MS) {
      leaptAtMs = nowMs;
    }
    awakeAtMs = nowMs;
    awakeAtWallMs = wallMs;
  }

  private void look() {
    notice(loop.millis());
    loop.scheduleMs(LOOK_EVERY_MS, this::look);
  }
}
