package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * Spaces the stops of all the sequencers of one loop. Each poisoned update costs one, and nobody
 * can be banned for it, so the backlogs of many actors would otherwise fill the loop.
 */
public final class StopQueue {
  /** Leaves the loop's other actors time to finish their calls between two stops. */
  private static final long GAP_MS = 50;

  private final Loop loop;
  private long lastTurnMs = Long.MIN_VALUE;
  private boolean stopInTurn;

  public StopQueue(Loop loop) {
    this.loop = loop;
  }

  /** Notes a stop, and returns how long its sequencer waits behind those that came before. */
  public long join() {
    stopInTurn = true;
    loop.schedule(0, () -> stopInTurn = false);
    long nowMs = loop.millis();
    lastTurnMs = Math.max(lastTurnMs, nowMs) + GAP_MS;
    return lastTurnMs - nowMs;
  }

  /** Whether this turn of the loop has had its stop, so that no sequencer may risk another. */
  public boolean stopInTurn() {
    return stopInTurn;
  }
}
