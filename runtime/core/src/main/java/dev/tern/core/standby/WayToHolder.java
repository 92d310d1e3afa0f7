package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Chooses how one process reaches one holder. A standby that leaves must be fed until its successor
 * is filled. So while it is silent, the direct way takes turns with one through the other holder.
 */
public final class WayToHolder {
  /** Enough to give up one silent node, and to find a group's leader through the next. */
  private static final long TURN_MS = 4000;

  private static final long ANSWERING = Long.MAX_VALUE;

  private final LongSupplier clockMs;
  private long turnEndsAtMs = ANSWERING;
  private boolean direct = true;

  public WayToHolder(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** The region that is to be given the next request for the holder, which may be the holder. */
  public int firstStop(Topology topology, Standby plan, int holder) {
    int other = plan.spare() != 0 ? plan.spare() : plan.successor();
    if (other == 0 || holder != plan.region() || !topology.is(holder, Topology.Standing.LEAVING)) {
      return holder;
    }
    long nowMs = clockMs.getAsLong();
    if (nowMs >= turnEndsAtMs) {
      direct = !direct;
      turnEndsAtMs = ANSWERING;
    }
    turnEndsAtMs = Math.min(turnEndsAtMs, nowMs + TURN_MS);
    return direct ? holder : other;
  }

  /** Wraps a request's callback, so that an answer keeps the present way. */
  public <T> Consumer<Result<T>> noting(Consumer<Result<T>> done) {
    return result -> {
      if (result instanceof Result.Ok) {
        turnEndsAtMs = ANSWERING;
      }
      done.accept(result);
    };
  }
}
