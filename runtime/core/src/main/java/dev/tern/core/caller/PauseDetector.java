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
 * machine is suspended, so a wall clock that leaps ahead counts too, be it its own or a peer's.
 */
public final class PauseDetector {
  public static final Answer JUST_ENDED =
      new Answer.Refused(Answer.Cause.TIMED_OUT, "this node has just been paused; try again");

  /** For this cause a caller tries again until its deadline, and keeps its updates in order. */
  private static final Answer SEND_AGAIN =
      new Answer.Refused(Answer.Cause.NOT_OWNER, "this node may just have woken; try again");

  private static final long LOOK_EVERY_MS = 10_000;

  /** Well within the five minutes for which outcomes are kept beyond the promise. */
  private static final long LONG_MS = 60_000;

  /**
   * Sockets are drained for so many rounds, and not for a time, since a node that has just woken
   * may be slow. The loop reads its sockets between any two.
   */
  private static final int DRAIN_ROUNDS = 40;

  private static final long ROUND_MS = 50;

  /**
   * The clock may only have been set, and that must not stop tentative updates (promise 5). So for
   * them it is short enough that a caller's retry is still answered in time.
   */
  private static final int TENTATIVE_ROUNDS_AFTER_LEAP = 10;

  private final Loop loop;
  private long awakeAtMs;
  private long awakeAtWallMs;
  private int roundsSinceFreeze = DRAIN_ROUNDS;
  private int roundsSinceLeap = DRAIN_ROUNDS;

  public PauseDetector(Loop loop) {
    this.loop = loop;
    this.awakeAtMs = loop.millis();
    this.awakeAtWallMs = loop.wallAndMissedMs();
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
    if (roundsSinceFreeze < DRAIN_ROUNDS || (!tentative && roundsSinceLeap < DRAIN_ROUNDS)) {
      return JUST_ENDED;
    }
    return roundsSinceLeap < TENTATIVE_ROUNDS_AFTER_LEAP ? SEND_AGAIN : null;
  }

  private void notice(long nowMs) {
    long wallMs = loop.wallAndMissedMs();
    if (nowMs - awakeAtMs > LONG_MS) {
      beginRounds();
      roundsSinceFreeze = 0;
    } else if (wallMs - awakeAtWallMs > LONG_MS) {
      beginRounds();
      roundsSinceLeap = 0;
    }
    awakeAtMs = nowMs;
    awakeAtWallMs = wallMs;
  }

  private boolean draining() {
    return Math.min(roundsSinceFreeze, roundsSinceLeap) < DRAIN_ROUNDS;
  }

  private void beginRounds() {
    if (!draining()) {
      loop.scheduleMs(ROUND_MS, this::endRound);
    }
  }

  private void endRound() {
    roundsSinceFreeze = Math.min(roundsSinceFreeze + 1, DRAIN_ROUNDS);
    roundsSinceLeap = Math.min(roundsSinceLeap + 1, DRAIN_ROUNDS);
    if (draining()) {
      loop.scheduleMs(ROUND_MS, this::endRound);
    }
  }

  private void look() {
    notice(loop.millis());
    loop.scheduleMs(LOOK_EVERY_MS, this::look);
  }
}
