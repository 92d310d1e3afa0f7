package dev.tern.core.ownership;

import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Paces the {@link ShardEvacuation}s of one host, so that callers here and at the heir hardly
 * notice. A few shards move at a time, and their actors leave in a trickle that would empty the
 * host in the time allowed. That is reckoned from the actors in memory, so a host that falls behind
 * hurries. But an actor serves no call while its handover waits for a link, so none is given up
 * faster than the links take them.
 */
public final class EvacuationPacer {
  private static final int SHARDS_AT_ONCE = 24;
  private static final int TICK_MS = 3;
  private static final int FEWEST_A_TICK = 6;
  private static final int MOST_A_TICK = 96;

  /** A link that has room may still make handovers wait for a moment. */
  private static final int LINK_FULL_AFTER_MS = 30;

  /** For each tick. A handover reaches its link only after a commit, so the pace rises slowly. */
  private static final double RISE = 0.1;

  private static final double FALL = 0.9;

  private final Loop loop;
  private final long allowedMs;
  private final LongSupplier linkHeldMs;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private final Set<ShardEvacuation> unfinished = new HashSet<>();
  private final Set<ShardEvacuation> moving = new HashSet<>();

  /** At most a page of actors for each shard that is moving. */
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  private long beganMs;
  private long shards;
  private long expectedActors;
  private boolean ticking;

  /** How many handovers a tick the links are thought to take. */
  private double linksTake = FEWEST_A_TICK;

  /**
   * @param linkHeldMs for how long some link has had more of the leave than it can take
   */
  public EvacuationPacer(Loop loop, long allowedMs, LongSupplier linkHeldMs) {
    this.linkHeldMs = linkHeldMs;
    this.loop = loop;
    this.allowedMs = allowedMs;
  }

  void enrol(ShardEvacuation departure, int actorsInMemory) {
    beganMs = shards++ == 0 ? loop.millis() : beganMs;
    expectedActors += actorsInMemory;
    unfinished.add(departure);
  }

  /** Whether the shard may move actors now. If not, {@code later} runs when it should ask again. */
  boolean take(ShardEvacuation departure, Runnable later) {
    if (moving.contains(departure) || moving.size() < SHARDS_AT_ONCE) {
      moving.add(departure);
      return true;
    }
    waiting.add(later);
    return false;
  }

  /** Says that the shard has no more actors to move, or is lost. */
  void finish(ShardEvacuation departure) {
    unfinished.remove(departure);
    moving.remove(departure);
    for (int free = SHARDS_AT_ONCE - moving.size(); free > 0 && !waiting.isEmpty(); free--) {
      waiting.remove().run();
    }
  }

  /** Whether no shard of this host has actors left to move. */
  boolean over() {
    return unfinished.isEmpty();
  }

  /** Runs the start of one handover in its turn. Steps run in the order given. */
  void pace(Runnable step) {
    steps.add(step);
    if (!ticking) {
      ticking = true;
      loop.schedule(0, this::tick);
    }
  }

  private void tick() {
    for (long left = withinLinks(quota()); left > 0 && !steps.isEmpty(); left--) {
      steps.remove().run();
    }
    ticking = !steps.isEmpty();
    if (ticking) {
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private long withinLinks(long wanted) {
    if (linkHeldMs.getAsLong() > LINK_FULL_AFTER_MS) {
      linksTake = Math.max(1, linksTake * FALL);
      return 0;
    }
    linksTake = Math.min((double) wanted, linksTake + RISE);
    return (long) linksTake;
  }

  private long quota() {
    long shardsBegun = shards - unfinished.size() + moving.size();
    boolean behind = (loop.millis() - beganMs) * shards > shardsBegun * allowedMs;
    long even = Math.ceilDiv(expectedActors * TICK_MS, allowedMs);
    return behind ? MOST_A_TICK : Math.clamp(even, FEWEST_A_TICK, MOST_A_TICK);
  }
}
