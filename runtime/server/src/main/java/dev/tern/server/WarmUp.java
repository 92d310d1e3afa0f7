package dev.tern.server;

import dev.tern.core.port.Loop;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The time from a node's start until it takes calls over HTTP. While it opens its shards with cold
 * code, a loop that is short of CPU could not even refuse in time what it had let in. A node that
 * cannot become ready may still pass calls on, so this also ends once the loop keeps up.
 */
final class WarmUp {
  private static final long LOOK_EVERY_MS = 50;
  private static final long LATE_MS = 100;
  private static final long CALM_MS = 3000;
  private static final long LONGEST_MS = 20_000;

  private final Loop loop;
  private final BooleanSupplier knowsRegion;
  private final Supplier<?> askIfReady;
  private volatile boolean over;

  /** {@code askIfReady} leads to {@link #end} if the node is. */
  WarmUp(Loop loop, BooleanSupplier knowsRegion, Supplier<?> askIfReady) {
    this.loop = loop;
    this.knowsRegion = knowsRegion;
    this.askIfReady = askIfReady;
  }

  /** Call it on the loop. */
  void begin() {
    if (knowsRegion.getAsBoolean()) {
      look(loop.millis() + LONGEST_MS, loop.millis());
    } else {
      loop.scheduleMs(LOOK_EVERY_MS, this::begin);
    }
  }

  void end() {
    over = true;
  }

  boolean over() {
    return over;
  }

  private void look(long untilMs, long calmSinceMs) {
    long nowMs = loop.millis();
    if (over || nowMs >= untilMs || nowMs - calmSinceMs >= CALM_MS) {
      end();
      return;
    }
    var _ = askIfReady.get();
    loop.scheduleMs(
        LOOK_EVERY_MS,
        () -> {
          boolean late = loop.millis() - nowMs > LOOK_EVERY_MS + LATE_MS;
          look(untilMs, late ? loop.millis() : calmSinceMs);
        });
  }
}
