package dev.tern.server.sight;

import dev.tern.core.port.Loop;
import java.util.Arrays;

/**
 * Makes {@link Loop#lagMicros} of how a thread that only sleeps is held up by its machine. A loop's
 * own timers would also be late for its work, which goes wherever its shards go. One thread tells
 * it of ticks, and any may read it.
 */
final class LagMeter {
  private static final long WINDOW_NANOS = 1_000_000_000;

  /** The median of so many windows counts, which one pause of any length cannot move. */
  private static final int WINDOWS = 5;

  private final int[] meansMicros = new int[WINDOWS];
  private final int[] sorted = new int[WINDOWS];
  private int window;
  private long windowNanos;
  private long stalledMs;
  private int ticks;
  private volatile int lagMicros;

  /** It allocates nothing, since the heap may be full. */
  void tick(long sleptNanos, long stallMs) {
    windowNanos += sleptNanos;
    stalledMs += stallMs;
    ticks++;
    if (windowNanos >= WINDOW_NANOS) {
      meansMicros[window] = Math.clamp(1000 * stalledMs / ticks, 0, Integer.MAX_VALUE);
      window = (window + 1) % WINDOWS;
      windowNanos = 0;
      stalledMs = 0;
      ticks = 0;
      System.arraycopy(meansMicros, 0, sorted, 0, WINDOWS);
      Arrays.sort(sorted);
      lagMicros = sorted[WINDOWS / 2];
    }
  }

  int lagMicros() {
    return lagMicros;
  }
}
