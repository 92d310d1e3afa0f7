package dev.tern.core.sequencer;

import dev.tern.core.activation.Activation;
import dev.tern.core.shard.Shard;

/**
 * Bounds the verdicts that one sequencer has on their way to the store. Every other call of the
 * loop waits behind them, and so does the reading back of the region's own journal.
 */
final class WriteWindow {
  private static final int MOST_BYTES = 1 << 20;

  /** Less is not worth a commit of its own. */
  private static final int COUNTED_BYTES = 64 << 10;

  private final Shard shard;
  private final Activation activation;
  private final Runnable whenOpen;
  private long uncountedBytes;
  private long unconfirmedBytes;

  WriteWindow(Shard shard, Activation activation, Runnable whenOpen) {
    this.shard = shard;
    this.activation = activation;
    this.whenOpen = whenOpen;
  }

  boolean full() {
    return unconfirmedBytes > MOST_BYTES;
  }

  void add(int verdictBytes) {
    uncountedBytes += verdictBytes;
    if (uncountedBytes >= COUNTED_BYTES) {
      long bytes = uncountedBytes;
      uncountedBytes = 0;
      unconfirmedBytes += bytes;
      shard.afterCommit(activation.pinned(() -> confirmed(bytes)));
    }
  }

  private void confirmed(long bytes) {
    if (full()) {
      whenOpen.run();
    }
    unconfirmedBytes -= bytes;
  }
}
