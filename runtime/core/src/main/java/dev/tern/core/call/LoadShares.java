package dev.tern.core.call;

import dev.tern.core.ActorId;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * Which actors and callers ask most of whatever has fallen behind. A call's heat is its actor's
 * share of the load plus its caller's, in the last period. A call is light if that is clearly below
 * the average call's, so under an even load none is.
 */
public final class LoadShares {
  public static final long PERIOD_NANOS = 100_000_000;

  /** A smaller difference is chance. */
  private static final double MARGIN = 0.05;

  private static final class Period {
    final Object2LongOpenHashMap<ActorId> byActor = new Object2LongOpenHashMap<>();
    final Object2LongOpenHashMap<Object> byCaller = new Object2LongOpenHashMap<>();
    long totalMicros;

    /** The sum of the squares of all the counts, in whole numbers so that seeds replay. */
    long squares;
  }

  private Period open = new Period();
  private Period last = new Period();
  private long openedAtNanos;

  public LoadShares(long nowNanos) {
    this.openedAtNanos = nowNanos;
  }

  /** Counts time that a call asks for, or took. */
  public void add(ActorId actor, Object caller, long nanos) {
    long micros = 1 + nanos / 1000;
    long before = open.byActor.addTo(actor, micros) + open.byCaller.addTo(caller, micros);
    open.squares += 2 * micros * (before + micros);
    open.totalMicros += micros;
  }

  /** Returns whether a new period has begun. */
  public boolean advanceTo(long nowNanos) {
    if (nowNanos - openedAtNanos < PERIOD_NANOS) {
      return false;
    }
    openedAtNanos = nowNanos;
    last = open;
    open = new Period();
    return true;
  }

  public boolean isLight(ActorId actor, Object caller) {
    double total = (double) last.totalMicros;
    long heat = last.byActor.getLong(actor) + last.byCaller.getLong(caller);
    return total > 0 && (double) heat < (double) last.squares / total - MARGIN * total;
  }
}
