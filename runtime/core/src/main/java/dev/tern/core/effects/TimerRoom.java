package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.core.activation.Activation;
import dev.tern.core.budget.ByteBudget;
import org.jspecify.annotations.Nullable;

/**
 * One actor's share of the memory in which a host keeps actors for their ticks and timers. One that
 * gets none is woken by an alarm instead, and rests in between.
 */
final class TimerRoom {
  /** Heavier actors leave a quarter of the budget, so that a few cannot slow every other tick. */
  private static final long SMALL_BYTES = 64 << 10;

  /** The objects of so few bytes fit in what is counted for any actor. */
  private static final int UNWEIGHED_BYTES = 32;

  private final ByteBudget budget;
  private final Activation activation;

  /** Null if this build lacks the type, and so makes no objects. */
  private final @Nullable ActorType<?> type;

  private final ActorEffects.Seat seat;

  /** The size of the state that was last weighed, and what it would take with its objects. */
  private int weighedStateBytes;

  private long weighedBytes;
  private long takenBytes;
  private int unsavedStateBytes;

  TimerRoom(
      ByteBudget budget,
      Activation activation,
      @Nullable ActorType<?> type,
      ActorEffects.Seat seat) {
    this.type = type;
    this.seat = seat;
    this.budget = budget;
    this.activation = activation;
  }

  /** Says how large the state is that is about to be saved. */
  void expect(int stateBytes) {
    unsavedStateBytes = stateBytes;
  }

  /** Takes room for the actor as it now is. If there is none, gives back what it had. */
  boolean claim() {
    release();
    long leastBytes = activation.awakeBytes(unsavedStateBytes);
    if (!fits(leastBytes) || !fits(weigh())) {
      return false;
    }
    takenBytes = Math.max(leastBytes, weighedBytes);
    budget.take(takenBytes);
    return true;
  }

  /** Counts what the state has grown to since the claim, so that no other actor is given that. */
  void reweigh() {
    if (takenBytes > 0 && weigh() > takenBytes) {
      budget.take(weighedBytes - takenBytes);
      takenBytes = weighedBytes;
    }
  }

  private boolean fits(long bytes) {
    long limitBytes = bytes <= SMALL_BYTES ? budget.limitBytes() : budget.limitBytes() / 4 * 3;
    return budget.usedBytes() + bytes <= limitBytes;
  }

  /** It reads the whole state, so it is done anew only if that has changed by an eighth in size. */
  long weigh() {
    byte[] state = seat.savedState();
    if (type != null
        && Math.abs(state.length - weighedStateBytes)
            > Math.max(UNWEIGHED_BYTES, weighedStateBytes / 8)) {
      weighedStateBytes = state.length;
      weighedBytes = 2L * state.length + ObjectWeight.of(type.state(), state);
    }
    return weighedBytes;
  }

  void release() {
    budget.take(-takenBytes);
    takenBytes = 0;
  }
}
