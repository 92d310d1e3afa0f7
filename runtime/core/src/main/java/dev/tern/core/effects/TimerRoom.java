package dev.tern.core.effects;

import dev.tern.core.activation.Activation;
import dev.tern.core.shard.ByteBudget;

/**
 * One actor's share of the memory in which a host keeps actors for their ticks and timers. One that
 * gets none is woken by an alarm instead, and rests in between.
 */
final class TimerRoom {
  /** Heavier actors leave a quarter of the budget, so that a few cannot slow every other tick. */
  private static final long SMALL_BYTES = 64 << 10;

  private final ByteBudget budget;
  private final Activation activation;
  private long takenBytes;
  private int unsavedStateBytes;

  TimerRoom(ByteBudget budget, Activation activation) {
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
    long bytes = activation.awakeBytes(unsavedStateBytes);
    long limitBytes = bytes <= SMALL_BYTES ? budget.limitBytes() : budget.limitBytes() / 4 * 3;
    if (budget.usedBytes() + bytes > limitBytes) {
      return false;
    }
    takenBytes = bytes;
    budget.take(bytes);
    return true;
  }

  void release() {
    budget.take(-takenBytes);
    takenBytes = 0;
  }
}
