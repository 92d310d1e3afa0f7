package dev.tern.core.cluster;

import dev.tern.core.Limits;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes shards off {@linkplain SlowNodes slow nodes}: the busy ones at once, and the rest if it
 * lasts, as far as sound hosts have room. They are only lent, so the {@link Balancer} sends them
 * home again at its own pace. See journal/slow-machines.md.
 */
final class Evacuation {
  /** A loop this busy makes some calls late, but far fewer than a slow machine does. */
  private static final int FULL_PERCENT = 70;

  /**
   * Up to here, a group's shards stay with its hosts and its replicas. Each further group costs a
   * loop a commit.
   */
  private static final int SPILL_PERCENT = 55;

  /** A host's word on how busy it is may be this many rounds old. */
  private static final int STALE_ROUNDS = 3;

  /** Twice that of a move by choice, since the calls that wait for their turn are late. */
  private static final int PACE = 2;

  /** Nodes whose lags are nearer than this are equally sound. */
  private static final int LAG_STEP_MICROS = 50;

  /**
   * A busy shard may be what makes its machine slow, so each move soon after another waits more.
   */
  private static final long BUSY_STAY_MS = 10_000;

  private static final long LONGEST_BUSY_STAY_MS = 320_000;

  private record Stay(long sinceMs, long leastMs) {}

  private final Map<Integer, Stay> stays = new HashMap<>();

  /** Makes one round's moves, and returns whether there were any. */
  boolean step(HostLoads scales, long nowMs) {
    List<Integer> stranded =
        IntStream.range(0, Limits.SHARDS)
            .filter(it -> scales.condition(scales.owner(it)).speed() == SlowNodes.State.SLOW)
            .filter(it -> scales.shunned(scales.owner(it)))
            .boxed()
            .toList();
    if (stranded.isEmpty()) {
      return false;
    }
    Round round = new Round(scales);
    stranded.stream().filter(scales::busy).forEach(shard -> moveBusy(round, shard, nowMs));
    stranded.stream()
        .filter(it -> !scales.busy(it) && scales.condition(scales.owner(it)).worthLeaving())
        .forEach(round::moveQuiet);
    return round.moved;
  }

  private void moveBusy(Round round, int shard, long nowMs) {
    Stay last = stays.get(shard);
    if ((last == null || nowMs - last.sinceMs() >= last.leastMs()) && round.moveBusy(shard)) {
      boolean soon = last != null && nowMs - last.sinceMs() < 2 * last.leastMs();
      long leastMs = soon ? Math.min(2 * last.leastMs(), LONGEST_BUSY_STAY_MS) : BUSY_STAY_MS;
      stays.put(shard, new Stay(nowMs, leastMs));
    }
  }

  /** The hosts that have room, and what each has taken of it. */
  private static final class Round {
    boolean moved;

    private final HostLoads scales;
    private final List<Integer> takers;
    private final double[] ceilingsPerS;
    private final BitSet hasBusyShard = new BitSet();

    Round(HostLoads scales) {
      this.scales = scales;
      takers = scales.poolLightestFirst().stream().filter(this::hasRoom).toList();
      ceilingsPerS = IntStream.range(0, scales.hosts()).mapToDouble(this::ceilingPerS).toArray();
      IntStream.range(0, Limits.SHARDS).forEach(this::count);
    }

    private boolean hasRoom(int host) {
      return scales.condition(host).headroom() != Headroom.NONE && busy(host) < FULL_PERCENT;
    }

    private int busy(int host) {
      return scales.condition(host).busyPercent();
    }

    private double ceilingPerS(int host) {
      double carriedPerS = scales.carriedPerS(host);
      double pacePerS = PACE * scales.condition(host).headroom().nextPerS(carriedPerS);
      if (busy(host) == 0 || carriedPerS < pacePerS) {
        return carriedPerS + pacePerS; // Too little to tell what its calls cost.
      }
      double roomPerS = carriedPerS * (FULL_PERCENT - busy(host)) / busy(host);
      return carriedPerS + Math.min(pacePerS, roomPerS / STALE_ROUNDS);
    }

    /** To the soundest node, where the balancer clears a loop for it if it must. */
    boolean moveBusy(int shard) {
      return move(
          shard,
          host -> !hasBusyShard.get(host),
          Comparator.<Integer>comparingInt(
                  host -> (int) (scales.condition(host).usualLagMicros() / LAG_STEP_MICROS))
              .thenComparing(scales::isEmpty) // It may have compiled nothing.
              .thenComparingInt(this::busy));
    }

    void moveQuiet(int shard) {
      boolean spills =
          takers.stream().noneMatch(it -> scales.isNear(shard, it) && busy(it) < SPILL_PERCENT);
      move(
          shard,
          host ->
              scales.carriedPerS(host) < ceilingsPerS[host]
                  && (spills || scales.isEmpty(host) || scales.isNear(shard, host)),
          Comparator.comparingDouble(host -> Balancer.costOfTaking(scales, shard, host)));
    }

    private boolean move(int shard, Predicate<Integer> may, Comparator<Integer> order) {
      Integer taker = takers.stream().filter(may).min(order).orElse(null);
      if (taker == null) {
        return false;
      }
      scales.lend(shard, taker);
      count(shard);
      moved = true;
      return true;
    }

    private void count(int shard) {
      if (scales.busy(shard)) {
        hasBusyShard.set(scales.owner(shard));
      }
    }
  }
}
