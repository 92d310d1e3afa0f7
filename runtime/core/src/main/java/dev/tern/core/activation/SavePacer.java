package dev.tern.core.activation;

import java.util.function.IntSupplier;

/**
 * Spaces out the saves of a multi-instance actor or its copy: one at a time, each followed by the
 * pause that it asks for. A hot lobby thus folds thousands of updates into each, and leaves the
 * store to others.
 */
public final class SavePacer {
  private final Activation owner;
  private final IntSupplier save;
  private boolean wanted;
  private boolean saving;
  private boolean pausing;
  private long notBeforeMs = Long.MIN_VALUE;

  /** {@code save} runs just before a commit, and returns the least milliseconds until the next. */
  public SavePacer(Activation owner, IntSupplier save) {
    this.owner = owner;
    this.save = save;
  }

  /** Asks for a save, soon. Any number of requests before it begins are served by the one. */
  public void request() {
    wanted = true;
    advance();
  }

  /** Asks for a save as soon as the last one is confirmed, with no pause. */
  public void hurry() {
    notBeforeMs = Long.MIN_VALUE;
    request();
  }

  /** Has the next save wait until then, if it has not begun. */
  public void putOff(long untilMs) {
    notBeforeMs = Math.max(notBeforeMs, untilMs);
  }

  /** Whether a save that was asked for now would have to wait. */
  public boolean paused() {
    return owner.host.loop().millis() < notBeforeMs;
  }

  private void advance() {
    if (saving || !wanted) {
      return;
    }
    long nowMs = owner.host.loop().millis();
    if (nowMs >= notBeforeMs) {
      saving = true;
      owner.shard.beforeCommit(owner.pinned(this::save));
    } else if (!pausing) {
      pausing = true;
      owner.shard.schedule(notBeforeMs - nowMs, owner.pinned(this::pauseEnded));
    }
  }

  private void pauseEnded() {
    pausing = false;
    advance();
  }

  private void save() {
    if (owner.shard.batchFull()) {
      owner.shard.afterCommit(owner.pinned(this::saved));
      return;
    }
    wanted = false;
    putOff(owner.host.loop().millis() + save.getAsInt());
    owner.shard.afterCommit(owner.pinned(this::saved));
  }

  private void saved() {
    saving = false;
    advance();
  }
}
