package dev.tern.core.host;

import dev.tern.core.cluster.Headroom;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import java.util.function.BooleanSupplier;

/** Judges a host's {@link Headroom} by the share of its recent calls that had to wait. */
final class HeadroomGauge {
  private static final long WINDOW_MS = 400;
  private static final int CALLS_FOR_EACH_WAIT = 50;

  /** A replica that never catches up must not keep its node's loops idle for good. */
  private static final long LONGEST_CATCH_UP_MS = 60_000;

  private final Loop loop;
  private final HostStats stats;
  private final long startedAtMs;
  private BooleanSupplier caughtUp = () -> true;
  private long judgedAtMs;
  private long calls;
  private long waits;
  private boolean strained;

  HeadroomGauge(Loop loop, HostStats stats) {
    this.loop = loop;
    this.stats = stats;
    startedAtMs = loop.millis();
    judgedAtMs = startedAtMs;
  }

  void await(BooleanSupplier replicasCaughtUp) {
    caughtUp = replicasCaughtUp;
  }

  Headroom headroom() {
    long nowMs = loop.millis();
    if (!caughtUp.getAsBoolean() && nowMs - startedAtMs < LONGEST_CATCH_UP_MS) {
      return Headroom.NONE;
    }
    if (nowMs - judgedAtMs >= WINDOW_MS) {
      long callsNow = stats.count(HostStats.Event.CALL);
      long waitsNow =
          stats.count(HostStats.Event.CALL_DEFERRED) + stats.count(HostStats.Event.READ_SLOW);
      strained = (waitsNow - waits) * CALLS_FOR_EACH_WAIT > callsNow - calls;
      stats.add(HostStats.Event.HOST_STRAINED, strained ? 1 : 0);
      calls = callsNow;
      waits = waitsNow;
      judgedAtMs = nowMs;
    }
    return strained ? Headroom.LITTLE : Headroom.AMPLE;
  }
}
