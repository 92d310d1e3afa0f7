package dev.tern.core.activation;

import dev.tern.core.shard.Shard;
import java.util.function.IntSupplier;

/**
 * Spaces out the saves of a multi-instance actor or its copy: one at a time, and further apart the
 * more they write. A hot lobby thus folds thousands of updates into each, and leaves the store to
 * others.
 */
public final class Pace {
  private static final int BYTES_A_MS = 16 << 10;
  private static final int LONGEST_GAP_MS = 250;

  private final Activation owner;
  private final IntSupplier save;
  private boolean wanted;
  private boolean busy;
  private long notBeforeMs = Long.MIN_VALUE;

  /** {@code save} runs just before a commit, and returns how many bytes of state it wrote. */
  public Pace(Activation owner, IntSupplier save) {
    this.owner = owner;
    this.save = save;
  }

  /** Asks for a save, soon. Any number of requests before it begins are served by the one. */
  public void request() {
    wanted = true;
    advance();
  }

  private void advance() {
    if (busy || !wanted) {
      return;
    }
    busy = true;
    Shard shard = owner.shard;
    Runnable turn = owner.pinned(this::save);
    long nowMs = shard.site().loop().millis();
    if (nowMs >= notBeforeMs) {
      shard.beforeCommit(turn);
    } else {
      shard.schedule(notBeforeMs - nowMs, () -> shard.beforeCommit(turn));
    }
  }

  private void save() {
    if (owner.shard.batchFull()) {
      owner.shard.afterCommit(owner.pinned(this::finish));
      return;
    }
    wanted = false;
    notBeforeMs =
        owner.site.loop().millis() + Math.min(save.getAsInt() / BYTES_A_MS, LONGEST_GAP_MS);
    owner.shard.afterCommit(owner.pinned(this::finish));
  }

  private void finish() {
    busy = false;
    advance();
  }
}
