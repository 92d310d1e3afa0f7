package dev.tern.core.sequencer;

import dev.tern.core.state.LiveState;
import org.jspecify.annotations.Nullable;

/**
 * A running state as it stood between two batches. Whichever thread has the state takes it.
 *
 * @param state null if it could not be encoded
 * @param change from the saved state, as {@link SaveCosts#change} gives it
 * @param hasEffects whether the running state has letters or reminders, to be saved along with it
 */
record StateCheckpoint(
    long version, byte @Nullable [] state, byte @Nullable [] change, boolean hasEffects)
    implements OffloadedOrdering.Outcome {
  static StateCheckpoint take(LiveState live, byte[] saved, SaveCosts costs, long updateBytes) {
    byte[] state = live.encode();
    byte[] change = state == null ? null : costs.change(saved, state, updateBytes);
    return new StateCheckpoint(live.version(), state, change, live.hasEffects());
  }
}
