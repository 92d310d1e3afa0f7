package dev.tern.core.effects;

import dev.tern.core.activation.Activation;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostContext;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * One actor's share of the memory in which a host keeps actors whose letters or trades wait for
 * others. What they wait with is in their headers, so beyond that memory they rest, and take turns.
 */
final class WaitingRoom {
  /** An actor that was saved since then is in use, or its letters are getting through. */
  private static final int BUSY_MS = 1000;

  /**
   * Time for an answer over the slowest link, and a turn goes on until all receivers have been
   * tried.
   */
  private static final int TURN_MS = 3000;

  /** The next is not woken until the last has had time to rest. */
  private static final int LEAVING_MS = 300;

  private final Loop loop;
  private final ByteBudget budget;

  /** The part of that for those whose turn it is, so that no others can keep them from it. */
  private final ByteBudget turns;

  private final BooleanSupplier triedAll;
  private final Activation activation;
  private final LongSupplier scales;

  private long takenBytes;
  private long weighedBytes;
  private long busyUntilMs = Long.MIN_VALUE;
  private boolean hasTurn;
  private long turnEndsMs;

  /** {@code scales} weighs the actor's objects, which is too slow for every letter. */
  WaitingRoom(
      HostContext host, Activation activation, LongSupplier scales, BooleanSupplier triedAll) {
    this.turns = host.budgets().retrying();
    this.triedAll = triedAll;
    this.loop = host.loop();
    this.budget = host.budgets().waiting();
    this.activation = activation;
    this.scales = scales;
  }

  void reweigh(boolean waits) {
    if (hasTurn && waits && !isBusy() && !triedAll.getAsBoolean()) {
      turnEndsMs = Math.max(turnEndsMs, loop.millis());
    } else if (hasTurn && (!waits || loop.millis() >= turnEndsMs + LEAVING_MS)) {
      take(0);
      hasTurn = false;
    }
    take(waits ? Math.max(activation.awakeBytes(0), weighedBytes) : 0);
  }

  private void take(long bytes) {
    (hasTurn ? turns : budget).take(bytes - takenBytes);
    takenBytes = bytes;
  }

  private boolean isBusy() {
    return loop.millis() < busyUntilMs;
  }

  void saved() {
    busyUntilMs = loop.millis() + BUSY_MS;
  }

  void beginTurn() {
    take(0);
    hasTurn = true;
    turnEndsMs = loop.millis() + TURN_MS;
  }

  /** Whether the actor should rest. */
  boolean isWantedBack() {
    boolean busy = isBusy();
    if (!busy) {
      weighedBytes = scales.getAsLong();
    }
    return (!hasTurn || (loop.millis() >= turnEndsMs && triedAll.getAsBoolean()))
        && budget.excessBytes() > (busy ? budget.limitBytes() : 0);
  }
}
