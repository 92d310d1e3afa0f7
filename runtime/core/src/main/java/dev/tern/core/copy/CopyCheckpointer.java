package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.SavePacer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When a copy is saved, and what waits for that.
 *
 * <p>News is saved at once, and its verdicts leave with the save. A pause follows heavy news.
 */
final class CopyCheckpointer {
  /** After a save of heavy news of a large state, or of a header that has very many clients. */
  private static final int LONGEST_PAUSE_MS = 300;

  /** Verdicts wait out the pause after heavy news, so it is no longer than the state calls for. */
  private static final int LEAST_HEAVY_PAUSE_MS = 200;

  private static final int HEAVY_STATE_BYTES_A_MS = 512;

  private static final int HEADER_BYTES_A_MS = 4 << 10;

  private final Shard shard;
  private final VerdictDelivery deliveries;
  private final ViewGate gate;
  private final IntSupplier write;
  private final Activation activation;
  private final ConfirmedPrefix prefix;
  private final SavePacer pace;
  private final List<Runnable> waiting = new ArrayList<>(1);
  private @Nullable Runnable onceSaved;
  private boolean dirty;
  private boolean heavy;
  private boolean staging;
  private int headerBytes;

  /** {@code write} adds the copy as it stands to the open batch, and gives its header's size. */
  CopyCheckpointer(
      Shard shard,
      Activation activation,
      VerdictDelivery deliveries,
      ViewGate gate,
      IntSupplier write,
      ConfirmedPrefix prefix) {
    this.shard = shard;
    this.deliveries = deliveries;
    this.gate = gate;
    this.write = write;
    this.activation = activation;
    this.prefix = prefix;
    this.pace = new SavePacer(activation, this::stageOrSave);
  }

  /** Whether all that has changed is in the open batch or an earlier one. */
  boolean clean() {
    return !dirty;
  }

  /** Whether no save is due, under way or being put off. */
  boolean idle() {
    return !dirty && !staging && !pace.paused();
  }

  void soon() {
    dirty = true;
    pace.request();
  }

  /**
   * As {@link #soon}, for a verdict that is not yet in the open batch. Its receipt, or a late
   * repeat, must find it in any later epoch, so no verdict is told until this one is saved.
   */
  void beforeTelling() {
    deliveries.hold(true);
    soon();
  }

  /** Ends the pause before a save that has been asked for. */
  void hurry() {
    pace.hurry();
  }

  /** Holds a verdict that is on record until that record is confirmed. */
  void tell(CallAttempt attempt, Answer verdict) {
    if (deliveries.held()) {
      then(() -> attempt.answer(verdict));
    } else {
      gate.answer(attempt, verdict);
    }
  }

  void now() {
    dirty = false;
    heavy = false;

    headerBytes = write.getAsInt();
    deliveries.hold(false);
    deliveries.release();
    waiting.forEach(gate::hold);
    waiting.clear();
    if (onceSaved != null) {
      shard.afterCommit(activation.pinned(onceSaved));
      onceSaved = null;
    }
  }

  /** As {@link #soon}, for what a push has changed. */
  void afterPush(boolean heavyPush) {
    heavy |= heavyPush;
    soon();
  }

  /** Holds an output until all that has changed so far is confirmed. */
  void then(Runnable output) {
    if (dirty) {
      waiting.add(output);
    } else {
      gate.hold(output);
    }
  }

  /** Runs one task when the next save is confirmed, whatever the view has caught up with. */
  void onceSaved(Runnable task) {
    onceSaved = task;
  }

  private int stageOrSave() {
    if (dirty && prefix.replaced() && shard.staged().suits(prefix.state().length)) {
      staging = true;
      shard.staged().write(prefix.state(), activation.pinned(this::staged));
    }
    return staging ? 0 : saveIfDirty();
  }

  private void staged() {
    staging = false;
    if (shard.batchFull()) {
      pace.request();
    } else {
      pace.putOff(shard.host().loop().millis() + saveIfDirty());
    }
  }

  /** Returns the pause that should follow. */
  private int saveIfDirty() {
    boolean wasHeavy = heavy;
    if (dirty) {
      now();
    }
    int forStateMs =
        wasHeavy
            ? Math.max(LEAST_HEAVY_PAUSE_MS, prefix.state().length / HEAVY_STATE_BYTES_A_MS)
            : 0;
    return Math.min(Math.max(forStateMs, headerBytes / HEADER_BYTES_A_MS), LONGEST_PAUSE_MS);
  }
}
