package dev.tern.core.host;

import dev.tern.core.budget.HostBudgets;
import dev.tern.core.cluster.NodeShards;
import dev.tern.core.port.Loop;

/**
 * Divides a node's memory among its loops by their shards, so that a spare loop wastes little. Each
 * loop works its own share out from the same assignment, and the shares add up to the whole.
 */
final class MemoryShare {
  /** In even shares: what a loop has before its shards count. One shard may be a hot actor's. */
  private static final double OF_AN_EMPTY_LOOP = 0.125;

  private static final double OF_A_LOOP_IN_USE = 0.5;

  /** A share falls in steps, so that no turn is spent on evicting a large part of the actors. */
  private static final double MOST_FALL = 1.0 / 512;

  private static final int FALL_EVERY_MS = 10;

  /** With less a loop could not work. The heap has room for this beside the budgets. */
  private static final long LEAST_WORK_BYTES = 16 << 20;

  private final Loop loop;
  private final HostSettings settings;
  private final HostBudgets budgets;
  private final Runnable makeRoom;
  private double evenShares = 1;
  private double wanted = 1;
  private boolean falling;

  MemoryShare(Loop loop, HostSettings settings, HostBudgets budgets, Runnable makeRoom) {
    this.loop = loop;
    this.settings = settings;
    this.budgets = budgets;
    this.makeRoom = makeRoom;
  }

  /** Scales what a loop would have if all had the same. */
  long scale(long evenBytes) {
    return (long) (evenBytes * evenShares);
  }

  void follow(NodeShards shards) {
    wanted = evenSharesOf(shards);
    if (wanted > evenShares) {
      resize(wanted);
    }
    fallLater();
  }

  static double evenSharesOf(NodeShards shards) {
    if (shards.ofNode() == 0) {
      return 1;
    }
    int empty = shards.loops() - shards.loopsInUse();
    double left =
        shards.loops() - empty * OF_AN_EMPTY_LOOP - shards.loopsInUse() * OF_A_LOOP_IN_USE;
    return shards.ofLoop() == 0
        ? OF_AN_EMPTY_LOOP
        : OF_A_LOOP_IN_USE + left * shards.ofLoop() / shards.ofNode();
  }

  private void fallLater() {
    if (!falling && wanted < evenShares) {
      falling = true;
      loop.scheduleMs(FALL_EVERY_MS, this::fall);
    }
  }

  private void fall() {
    falling = false;
    resize(Math.max(wanted, evenShares - MOST_FALL * Math.max(1, evenShares)));
    makeRoom.run();
    fallLater();
  }

  private void resize(double shares) {
    evenShares = shares;
    long leastBytes = Math.min(settings.workBytes(), LEAST_WORK_BYTES);
    budgets.resize(
        scale(settings.memoryBytes()), Math.max(leastBytes, scale(settings.workBytes())));
  }
}
