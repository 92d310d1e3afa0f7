package dev.tern.core.host;

import dev.tern.core.ActorId;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * Which actors and callers ask most of a loop that has fallen behind. A call's heat is its actor's
 * share of the load plus its caller's, in the last period. A call is light if that is clearly below
 * the average call's, so under an even load none is.
 */
final class LoadShares {
  static final long PERIOD_NANOS = 100_000_000;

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

  /** Counts time that a call asks for, or took. */
  void add(CallMessage.Call call, Peer from, long nanos) {
    long micros = 1 + nanos / 1000;
    long before =
        open.byActor.addTo(call.actor(), micros)
            + open.byCaller.addTo(callerOf(call, from), micros);
    open.squares += 2 * micros * (before + micros);
    open.totalMicros += micros;
  }

  /** Returns whether a new period has begun. */
  boolean advanceTo(long nowNanos) {
    if (nowNanos - openedAtNanos < PERIOD_NANOS) {
      return false;
    }
    openedAtNanos = nowNanos;
    last = open;
    open = new Period();
    return true;
  }

  boolean isLight(CallMessage.Call call, Peer from) {
    double total = (double) last.totalMicros;
    long heat = last.byActor.getLong(call.actor()) + last.byCaller.getLong(callerOf(call, from));
    return total > 0 && (double) heat < (double) last.squares / total - MARGIN * total;
  }

  /** The token's subject, over however many connections; or without one, the connection. */
  private static Object callerOf(CallMessage.Call call, Peer from) {
    String name = from instanceof AuthorizedConnection client ? client.subject() : call.caller();
    return name.isEmpty() ? from : name;
  }
}
