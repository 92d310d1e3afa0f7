package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * The work that waits for a host's reads. A call to a cold actor costs the loop nothing until the
 * store answers, so the host's intake would let in any number of them. Like the intake, this bears
 * a burst, and turns strict only once the backlog is long.
 */
public final class PendingReads {
  private static final long WINDOW_NANOS = 250_000_000;
  private static final long SHED_FROM_NANOS = 300_000_000;
  private static final long OWED_WHILE_SHEDDING_NANOS = 40_000_000;
  private static final long CALM_AFTER_NANOS = 1_000_000_000;

  /**
   * The calls that waited for a shard all come at once, and all are cold. That is only a burst, so
   * only what could not be answered in time is refused, and the host does not turn strict.
   */
  private static final long MOST_OWED_AFTER_TAKEOVER_NANOS = 900_000_000;

  private static final long TAKEOVER_NANOS = 3_000_000_000L;

  /** A longer turn is taken for a pause of the process. */
  private static final long LONGEST_TURN_NANOS = 20_000_000;

  private final Loop loop;
  private final LoadLead lead = new LoadLead();
  private Runnable afterEach = () -> {};
  private long outstanding;
  private long windowBeganNanos;
  private long busyNanos;
  private long resumed;
  private boolean shedding;
  private long swampedNanos;
  private long takeoverEndsNanos;

  /** What followed a read in the last window, or 0 if the loop had time to spare for that. */
  private long nanosARead;

  public PendingReads(Loop loop) {
    this.loop = loop;
    this.windowBeganNanos = loop.nanos();
    this.takeoverEndsNanos = windowBeganNanos;
  }

  /** Whether the loop, and not the store, is too far behind to take on another cold actor. */
  public boolean swamped() {
    long owedNanos = outstanding * nanosARead;
    if (owedNanos <= (shedding ? OWED_WHILE_SHEDDING_NANOS : SHED_FROM_NANOS)) {
      return false;
    }
    if (!shedding && loop.nanos() < takeoverEndsNanos) {
      return owedNanos > MOST_OWED_AFTER_TAKEOVER_NANOS;
    }
    shedding = true;
    swampedNanos = loop.nanos();
    return true;
  }

  /** Notes that the host has opened a shard. */
  public void shardOpened() {
    takeoverEndsNanos = loop.nanos() + TAKEOVER_NANOS;
  }

  /** Sets what makes room for whatever a read has brought. */
  public void afterEach(Runnable makeRoom) {
    afterEach = makeRoom;
  }

  public LoadLead lead() {
    return lead;
  }

  void began() {
    if (outstanding++ == 0) {
      lead.firstBegan(loop.nanos());
    }
  }

  /** Runs what waited for a read. */
  void ended(Runnable turn) {
    outstanding--;
    long beganNanos = loop.nanos();
    if (outstanding == 0) {
      lead.allEnded(beganNanos);
    }
    turn.run();
    afterEach.run();
    long nowNanos = loop.nanos();
    busyNanos += Math.min(nowNanos - beganNanos, LONGEST_TURN_NANOS);
    resumed++;
    if (nowNanos - windowBeganNanos > WINDOW_NANOS) {
      shedding &= nowNanos - swampedNanos < CALM_AFTER_NANOS;
      boolean busy = shedding || 5 * busyNanos > nowNanos - windowBeganNanos;
      nanosARead = busy ? busyNanos / resumed : 0;
      windowBeganNanos = nowNanos;
      busyNanos = 0;
      resumed = 0;
    }
  }
}
