package dev.tern.core.sequencer;

import dev.tern.core.effects.DeliveryProgress;
import dev.tern.core.shard.Shard;
import java.util.function.Supplier;

/**
 * Has a batch wait that found no room for its letters, while those ahead of them are on their way.
 * It is rejected only if receivers that keep failing have half the room, or if it does not fit even
 * after them. Any receiver may be in a region that has just come back, so all then get a fresh
 * start.
 */
final class LetterBudgetWait {
  private static final int LOOK_AGAIN_MS = 50;

  private final Shard shard;
  private final Sequencer.Seat seat;
  private final Supplier<Runnable> pause;

  /** So many batches did fit. Their letters cannot leave until they are saved. */
  private int batchesToSave;

  /** Whether nothing has been ordered since the last wait. */
  private boolean waited;

  /** When a batch last came from a region that still counted as out of reach. */
  private long heardAtMs = Long.MIN_VALUE;

  /** {@code pause} stops all ordering until what it returns is run. */
  LetterBudgetWait(Shard shard, Sequencer.Seat seat, Supplier<Runnable> pause) {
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
    DeliveryProgress ahead = seat.departures(returnedAtMs());
    if (ahead.stuck()) {
      return false;
    }
    if (unsavedBefore > 0) {
      batchesToSave = unsavedBefore;
      return true;
    }
    if (!ahead.pending() || waited) {
      return false;
    }
    waited = true;
    await(ahead, pause.get());
    return true;
  }

  /** Says that a batch has come. A region's backlog may outrun the heartbeat that ends its cut. */
  void heardFrom(int region) {
    if (!shard.host().links().reachable(region, shard.number())) {
      heardAtMs = shard.host().loop().millis();
    }
  }

  /** Says that some batches have been saved. */
  void saved() {
    batchesToSave = 0;
    waited = false;
  }

  private long returnedAtMs() {
    return shard.host().links().others().stream()
        .mapToLong(it -> shard.host().cluster().outageEndedAtMs(it.id(), shard.number()))
        .reduce(heardAtMs, Math::max);
  }

  private void await(DeliveryProgress ahead, Runnable resume) {
    boolean waits = ahead.pending() && !ahead.stuck();
    shard.schedule(waits ? LOOK_AGAIN_MS : 0, waits ? () -> await(ahead, resume) : resume);
  }
}
