package dev.tern.core.cluster;

import dev.tern.core.port.Loop;
import java.util.function.BooleanSupplier;

/**
 * Waits for a host's shards to be moved away. It always ends: if there is no one to take them, or
 * no coordinator to say so, the host just finishes what it accepted and lets go.
 */
final class HostDrain {
  private static final long POLL_MS = 20;

  /** This and the next count from when a shard was last moved away, up to the third. */
  private static final long REASSIGN_MS = 2500;

  private static final long GIVE_UP_MS = 4500;
  private static final long LATEST_PROGRESS_MS = 6500;

  /** Lets the word of release leave, and calls already on their way be turned to the new owners. */
  private static final long LINGER_MS = 150;

  private final Loop loop;
  private final AssignmentApplier holdings;
  private final BooleanSupplier nobodyLeft;
  private final Runnable done;
  private final long startedAtMs;
  private long progressAtMs;
  private long held;

  HostDrain(Loop loop, AssignmentApplier holdings, BooleanSupplier nobodyLeft, Runnable done) {
    this.loop = loop;
    this.holdings = holdings;
    this.nobodyLeft = nobodyLeft;
    this.done = done;
    this.startedAtMs = loop.millis();
    progressAtMs = startedAtMs;
    held = holdings.held();
  }

  void poll() {
    if (holdings.held() < held) {
      progressAtMs = Math.min(loop.millis(), startedAtMs + LATEST_PROGRESS_MS);
    }
    long elapsedMs = loop.millis() - progressAtMs;
    if (holdings.empty() || nobodyLeft.getAsBoolean() || elapsedMs >= REASSIGN_MS) {
      holdings.close();
    }
    held = holdings.held();
    if (holdings.empty() || elapsedMs >= GIVE_UP_MS) {
      loop.scheduleMs(LINGER_MS, done);
    } else {
      loop.scheduleMs(POLL_MS, this::poll);
    }
  }
}
