package dev.tern.core.sequencer;

import dev.tern.core.effects.Departures;
import dev.tern.core.shard.Shard;
import java.util.function.Supplier;

/**
 * Has a batch wait that found no room for its letters, while those ahead of them are only held for
 * a backup or on their way. It is rejected only if receivers that keep failing have half the room,
 * or if it does not fit even after them.
 */
final class RoomWait {
  private static final int LOOK_AGAIN_MS = 50;

  private final Shard shard;
  private final Sequencer.Seat seat;
  private final Supplier<Runnable> pause;

  /** So many batches did fit. Their letters cannot leave until they are saved. */
  private int batchesToSave;

  /** Whether nothing has been ordered since the last wait. */
  private boolean waited;

  /** {@code pause} stops all ordering until what it returns is run. */
  RoomWait(Shard shard, Sequencer.Seat seat, Supplier<Runnable> pause) {
    this.shard = shard;
    this.seat = seat;
    this.pause = pause;
  }

  /** 0 unless the next save is to be of no more. */
  int batchesToSave() {
    return batchesToSave;
  }

  /**
   * Returns whether a batch that lacked room is to be tried again. All that is unsaved must then be
   * taken back.
   */
  boolean putsOff(int unsavedBefore) {
    Departures ahead = seat.departures();
    if (ahead.stuck()) {
      return false;
    }
    if (unsavedBefore > 0) {
      batchesToSave = unsavedBefore;
      return true;
    }
    if (!ahead.pending() || (waited && !shard.meta().letterHolds().any())) {
      return false;
    }
    waited = true;
    await(ahead, pause.get());
    return true;
  }

  /** Says that some batches have been saved. */
  void saved() {
    batchesToSave = 0;
    waited = false;
  }

  private void await(Departures ahead, Runnable resume) {
    boolean waits = ahead.pending() && !ahead.stuck();
    shard.schedule(waits ? LOOK_AGAIN_MS : 0, waits ? () -> await(ahead, resume) : resume);
  }
}
