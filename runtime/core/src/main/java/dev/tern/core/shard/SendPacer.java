package dev.tern.core.shard;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Lets a burst of large messages out a little at a time, in order. Sent at once, they would keep
 * the loop, the network and their receivers from calls for many milliseconds. Small ones never
 * wait, unless they are behind large ones.
 */
public final class SendPacer {
  /** However much is waiting, it would be gone in this time at the rate that it sets. */
  private static final int DRAIN_MS = 200;

  private static final long MS = 1_000_000;

  private record Item(int bytes, Runnable send) {}

  private final Shard shard;
  private final int leastBytesAMs;
  private @Nullable ArrayDeque<Item> waiting;
  private long waitingBytes;

  /** When what has been sent will have had its time. */
  private long freeAtNanos;

  public SendPacer(Shard shard, int leastBytesAMs) {
    this.shard = shard;
    this.leastBytesAMs = leastBytesAMs;
    this.freeAtNanos = shard.host().loop().nanos();
  }

  /** Whether any message has yet to leave. */
  public boolean isBehind() {
    return waiting != null;
  }

  public void add(int bytes, Runnable send) {
    if (waiting == null && owedMs() == 0) {
      pass(bytes, send);
      return;
    }
    if (waiting == null) {
      ArrayDeque<Item> queue = new ArrayDeque<>();
      waiting = queue;
      shard.schedule(owedMs(), () -> drain(queue));
    }
    waiting.add(new Item(bytes, send));
    waitingBytes += bytes;
  }

  private void drain(ArrayDeque<Item> queue) {
    while (!queue.isEmpty() && owedMs() == 0) {
      Item next = queue.remove();
      pass(next.bytes(), next.send());
      waitingBytes -= next.bytes();
    }
    if (queue.isEmpty()) {
      waiting = null;
    } else {
      shard.schedule(owedMs(), () -> drain(queue));
    }
  }

  private void pass(int bytes, Runnable send) {
    // A timer that came late is made up for, but not a pause.
    long earliestNanos = shard.host().loop().nanos() - 2 * MS;
    long bytesAMs = Math.max(leastBytesAMs, waitingBytes / DRAIN_MS);
    freeAtNanos += Math.max(0, earliestNanos - freeAtNanos) + bytes * MS / bytesAMs;
    send.run();
  }

  private long owedMs() {
    return Math.max(0, (freeAtNanos - shard.host().loop().nanos()) / MS);
  }
}
