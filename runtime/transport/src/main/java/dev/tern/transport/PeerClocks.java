package dev.tern.transport;

import dev.tern.core.port.Address;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time that a machine has missed while it was suspended with both its clocks. Its peers
 * close its connections meanwhile, and each tells the time when it welcomes a new one.
 */
final class PeerClocks {
  /** Less may be drift, and is far short of the time for which outcomes outlast their promise. */
  static final long LONG_MS = 60_000;

  /** A peer's time, and this machine's two clocks when it was heard. */
  record Reading(long peerMs, long wallMs, long steadyMs) {
    long missedSinceMs(Reading earlier) {
      long ownMs = Math.max(wallMs - earlier.wallMs, steadyMs - earlier.steadyMs);
      return peerMs - earlier.peerMs - ownMs;
    }
  }

  private final Map<Address, Reading> byNode = new HashMap<>();
  private @Nullable Reading latest;
  private long missedMs;

  /** A node is compared with itself if it has been heard before, since its clock may be wrong. */
  void heard(Address from, Reading now) {
    Reading own = byNode.put(from.withEndpoint(0), now);
    Reading earlier = own != null ? own : latest;
    latest = now;
    if (earlier != null && now.missedSinceMs(earlier) > LONG_MS) {
      missedMs += now.missedSinceMs(earlier);
    }
  }

  /** One suspension counts once for each node that shows it. */
  long missedMs() {
    return missedMs;
  }
}
