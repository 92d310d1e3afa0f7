package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped.Kind;
import java.util.HashMap;
import java.util.Map;

/**
 * How long the runs of one thread may take. Stops would add up to a stall of the whole loop, so for
 * a while after one, the like of it is stopped much sooner. Only the watchdog's thread uses this.
 */
final class RunLimits {
  /** Later stops do not prolong this, or slow honest runs could keep their own limit short. */
  static final long BURST_MS = 2000;

  static final long SLOW_RUN_MEMORY_MS = 10_000;
  private static final long LEAST_MS = 10;
  private static final int SECOND_STOP_DIVISOR = 8;
  private static final int LATER_STOP_DIVISOR = 40;
  private static final int MOST_HALVINGS = 3;

  /** What a run is of. */
  record Target(ActorCode code, int methodId) {}

  private record Cause(Target target, Kind kind) {}

  private record Burst(int stops, long endMs) {}

  private record SlowRun(long tookMs, long forgetMs) {}

  private final Map<Cause, Burst> bursts = new HashMap<>();
  private final Map<Target, SlowRun> slowRuns = new HashMap<>();
  private long nowMs;

  void advance(long ms) {
    nowMs += ms;
    if (inBurst()) {
      bursts.values().removeIf(it -> it.endMs <= nowMs);
    }
  }

  boolean inBurst() {
    return !bursts.isEmpty();
  }

  void stopped(Target target, Kind kind) {
    bursts.merge(
        new Cause(target, kind),
        new Burst(1, nowMs + BURST_MS),
        (old, _) -> new Burst(old.stops + 1, old.endMs));
  }

  /** Notes a run that ended by itself, so that a burst spares others that take as long. */
  void finished(Target target, long tookMs) {
    if (tookMs >= slowestMs(target)) {
      slowRuns.put(target, new SlowRun(tookMs, nowMs + SLOW_RUN_MEMORY_MS));
    }
  }

  /** The limit of a run that has mostly computed, or mostly waited, as the kind says. */
  long limitMs(Target target, Kind kind) {
    long fullMs = target.code.limitMs();
    if (!inBurst() || target.code.keepsLimit()) {
      return fullMs;
    }
    long shortMs;
    if (bursts.get(new Cause(target, kind)) instanceof Burst burst) {
      shortMs = fullMs / (burst.stops == 1 ? SECOND_STOP_DIVISOR : LATER_STOP_DIVISOR);
    } else {
      long others = bursts.keySet().stream().filter(it -> it.kind == kind).count();
      shortMs = fullMs >> Math.clamp(others - 1, 0, MOST_HALVINGS);
    }
    return Math.min(fullMs, Math.max(shortMs, Math.max(LEAST_MS, 2 * slowestMs(target))));
  }

  private long slowestMs(Target target) {
    return slowRuns.get(target) instanceof SlowRun it && it.forgetMs > nowMs ? it.tookMs : 0;
  }
}
