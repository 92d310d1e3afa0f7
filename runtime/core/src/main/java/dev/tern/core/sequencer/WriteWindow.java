package dev.tern.core.sequencer;

import dev.tern.core.activation.Activation;
import dev.tern.core.shard.Shard;

/**
 * Bounds the verdicts that one sequencer has on their way to the store. Every other call of the
 * loop waits behind them, and so does the reading back of the region's own journal. So the window
 * widens only for as long as that makes commits no slower.
 */
final class WriteWindow {
  private static final int LEAST_BYTES = 1 << 20;
  private static final int MOST_BYTES = 16 << 20;

  /** Less is not worth a commit of its own. */
  private static final int COUNTED_BYTES = 64 << 10;

  /** What was learned of the store counts for so long after the window was last needed. */
  private static final int REMEMBERED_MS = 5000;

  private final Shard shard;
  private final Activation activation;
  private final Runnable whenOpen;
  private long uncountedBytes;
  private long unconfirmedBytes;
  private int limitBytes = LEAST_BYTES;
  private long neededAtMs;
  private boolean measuring;

  /** How long it took to confirm the narrowest window, when that was full. */
  private long narrowestMs;

  WriteWindow(Shard shard, Activation activation, Runnable whenOpen) {
    this.shard = shard;
    this.activation = activation;
    this.whenOpen = whenOpen;
  }

  boolean full() {
    return unconfirmedBytes > limitBytes;
  }

  void add(int verdictBytes) {
    uncountedBytes += verdictBytes;
    if (uncountedBytes < COUNTED_BYTES) {
      return;
    }
    long nowMs = shard.site().loop().millis();
    long bytes = uncountedBytes;
    uncountedBytes = 0;
    unconfirmedBytes += bytes;
    if (unconfirmedBytes > limitBytes / 4) {
      limitBytes = nowMs - neededAtMs > REMEMBERED_MS ? LEAST_BYTES : limitBytes;
      neededAtMs = nowMs;
    }
    if (full() && !measuring) {
      measuring = true;
      shard.afterCommit(activation.pinned(() -> resize(shard.site().loop().millis() - nowMs)));
    }
    shard.afterCommit(activation.pinned(() -> confirmed(bytes)));
  }

  private void resize(long tookMs) {
    measuring = false;
    narrowestMs = limitBytes == LEAST_BYTES ? tookMs : narrowestMs;
    if (4 * tookMs <= 5 * narrowestMs) {
      limitBytes = Math.min(2 * limitBytes, MOST_BYTES);
      whenOpen.run();
    } else if (2 * tookMs > 3 * narrowestMs) {
      limitBytes /= 2;
    }
  }

  private void confirmed(long bytes) {
    boolean wasFull = full();
    unconfirmedBytes -= bytes;
    if (wasFull && !full()) {
      whenOpen.run();
    }
  }
}
