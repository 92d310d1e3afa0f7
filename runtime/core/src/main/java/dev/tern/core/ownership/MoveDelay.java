package dev.tern.core.ownership;

import dev.tern.core.shard.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts off an actor's handover for a moment while its tasks have updates that only this region can
 * repeat. It only spares them a retry, and the way back here.
 */
final class MoveDelay {
  /** It leaves the call that asked for the move time for the handover, and for its own work. */
  private static final long LONGEST_MS = 500;

  private final Shard shard;
  private final OwnershipRecord home;

  /** By region, the requests for the actor that were put off. */
  private final Map<Integer, Runnable> pulls = new LinkedHashMap<>(2);

  private int tasks;
  private long untilMs = Long.MAX_VALUE;

  MoveDelay(Shard shard, OwnershipRecord home) {
    this.shard = shard;
    this.home = home;
  }

  void add() {
    tasks++;
  }

  void remove() {
    if (--tasks > 0) {
      return;
    }
    if (pulls.isEmpty()) {
      untilMs = Long.MAX_VALUE;
    } else {
      untilMs = Long.MIN_VALUE;
      shard.schedule(0, home.pinned(this::resumePulls));
    }
  }

  /** Whether a move that is asked for now should be left for later. */
  boolean putsOff() {
    long nowMs = shard.host().loop().millis();
    if (tasks > 0) {
      untilMs = Math.min(untilMs, nowMs + LONGEST_MS);
    }
    return tasks > 0 && nowMs < untilMs;
  }

  /** Takes a request that {@link #putsOff} up again, as soon as the delay is over. */
  void resumeLater(int region, Runnable pull) {
    if (pulls.isEmpty()) {
      shard.schedule(untilMs - shard.host().loop().millis(), home.pinned(this::resumePulls));
    }
    pulls.put(region, pull);
  }

  private void resumePulls() {
    List<Runnable> due = List.copyOf(pulls.values());
    pulls.clear();
    due.forEach(Runnable::run);
    if (tasks == 0) {
      untilMs = Long.MAX_VALUE;
    }
  }
}
