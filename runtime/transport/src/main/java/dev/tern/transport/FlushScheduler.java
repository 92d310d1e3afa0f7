package dev.tern.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Peers with something to send, which are flushed together at the end of a turn, but no sooner than
 * a gap after the last time. That is a pace and not a delay: a lone message leaves at once.
 */
final class FlushScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(FlushScheduler.class);

  private final Endpoint loop;
  private final long gapNanos;
  private final Queue<PackingPeer> waiting = new ArrayDeque<>();
  private long nextNanos = System.nanoTime();
  private boolean resting;

  FlushScheduler(Endpoint loop, long gapNanos) {
    this.loop = loop;
    this.gapNanos = gapNanos;
  }

  void add(PackingPeer peer) {
    waiting.add(peer);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void turnEnded() {
    if (waiting.isEmpty() || resting) {
      return;
    }
    if (gapNanos > 0) {
      long nowNanos = loop.nanos();
      if (nowNanos - nextNanos < 0) {
        resting = true;
        loop.schedule(
            nextNanos - nowNanos, gapNanos < TimerSlack.LOOSE_FROM_NANOS, () -> resting = false);
        return;
      }
      nextNanos = nowNanos + gapNanos;
    }
    flush();
  }

  void flush() {
    for (PackingPeer peer = waiting.poll(); peer != null; peer = waiting.poll()) {
      try {
        peer.flush();
      } catch (RuntimeException | Error e) {
        LOG.error("Sending to {} failed, and its messages are lost", peer, e);
      }
    }
  }
}
