package dev.tern.store.raft.group;

import dev.tern.core.port.Loop;

/**
 * How much longer than usual a replica waits before it gives a peer up. On a starved machine, turns
 * and heartbeats run late before they run late enough to cause an election, so the worst recent
 * delay is added to every timeout. A calm machine keeps the short ones.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
final class AdaptiveTimeout {
  private static final double HALF_LIFE_MS = 5_000;
  private static final int SLOWEST_BYTES_A_MS = 16 << 10;

  private final Loop loop;
  private final int timeoutMs;
  private final int tickMs;
  private volatile long lastTickMs;
  private volatile double worstDelayMs;
  private volatile long transferEndsMs;

  AdaptiveTimeout(Loop loop, int timeoutMs, int tickMs) {
    this.loop = loop;
    this.timeoutMs = timeoutMs;
    this.tickMs = tickMs;
    lastTickMs = loop.millis();
    transferEndsMs = lastTickMs;
  }

  /** Forgets the time since construction, in which no tick was due. */
  void start() {
    lastTickMs = loop.millis();
  }

  /** Returns how late this tick is. */
  long tick() {
    long elapsedMs = loop.millis() - lastTickMs;
    worstDelayMs = worstDelayMs * Math.pow(0.5, tickMs / HALF_LIFE_MS);
    noteDelay(elapsedMs - tickMs);
    lastTickMs = loop.millis();
    return elapsedMs - tickMs;
  }

  void noteDelay(long delayMs) {
    worstDelayMs = Math.max(worstDelayMs, (double) Math.min(delayMs, timeoutMs));
  }

  /** A large entry is coming, and heartbeats will queue behind it. */
  void expect(int bytes) {
    long endsMs = loop.millis() + Math.min(bytes, Replica.MAX_ENTRY_BYTES) / SLOWEST_BYTES_A_MS;
    transferEndsMs = Math.max(endsMs, transferEndsMs);
  }

  /** At most one election timeout, unless a large entry is on its way. */
  int extraMs() {
    long transferMs = Math.max(transferEndsMs - loop.millis(), 0);
    return (int) transferMs + (int) Math.min(3 * worstDelayMs, timeoutMs);
  }

  /**
   * How long a leader carries on without hearing a majority; any thread may ask. No read relies on
   * a lease, so it is generous, and it does not run while the loop that would hear them stands
   * still.
   */
  int leaseMs() {
    long standingStillMs = Math.min(loop.millis() - lastTickMs, 10L * timeoutMs);
    return (int) (2L * timeoutMs + 2L * extraMs() + standingStillMs);
  }
}
