package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the moves of a busy host that is stopping over several assignments. Moved all at once,
 * each shard would wait for the fences and first reads of all the others. It takes longer beside a
 * host that carries little, which in a rolling restart is one whose code is not yet compiled.
 */
final class DrainPacer {
  private static final long SPREAD_MS = 1500;

  /**
   * Leaves a second of what {@link HostDrain} allows, for a slow store or a change of coordinator.
   */
  private static final long LONGEST_SPREAD_MS = 8000;

  /** A step is at most one part in this many of what the lightest host does already. */
  private static final int LIGHTEST_PARTS = 16;

  /** The time between a coordinator's plans. */
  private static final long STEP_MS = 100;

  /** So little work moves in one step. */
  private static final double LEAST_STEP_PER_S = 200;

  /** Where each shard that was held back is to go, so that its heir gets one run and not many. */
  private final Map<Integer, @Nullable Address> heirs = new HashMap<>();

  /** The heir that was chosen for a shard, if it can still take it. It is told only once. */
  @Nullable Address takeHeir(int shard, List<Address> takers) {
    Address heir = heirs.remove(shard);
    return heir != null && takers.contains(heir) ? heir : null;
  }

  void forgetHeirs() {
    heirs.clear();
  }

  /** Undoes all but this step's part of the moves away from a host. */
  void holdBack(
      AssignmentDraft layout,
      Member host,
      long drainingMs,
      List<Address> takers,
      IntToDoubleFunction workPerS) {
    int[] shards =
        IntStream.range(0, Limits.SHARDS).filter(it -> host.equals(layout.lastOwner(it))).toArray();
    double allPerS = IntStream.of(shards).mapToDouble(workPerS).sum();
    if (allPerS <= LEAST_STEP_PER_S || stepsLeft(LONGEST_SPREAD_MS, drainingMs) == 1) {
      return;
    }
    double briskPerS = Math.max(LEAST_STEP_PER_S, allPerS / stepsLeft(SPREAD_MS, drainingMs));
    double leftPerS =
        Math.max(
            Math.min(briskPerS, lightestPerS(layout, takers, workPerS) / LIGHTEST_PARTS),
            allPerS / stepsLeft(LONGEST_SPREAD_MS, drainingMs));
    for (int shard : shards) {
      if (leftPerS > 0) {
        leftPerS -= workPerS.applyAsDouble(shard);
      } else {
        heirs.put(shard, layout.owner(shard));
        layout.setOwner(shard, host.address());
      }
    }
  }

  private static long stepsLeft(long spreadMs, long drainingMs) {
    return Math.max(1, (spreadMs - drainingMs) / STEP_MS);
  }

  private static double lightestPerS(
      AssignmentDraft layout, List<Address> takers, IntToDoubleFunction workPerS) {
    Map<Address, Double> carried = new HashMap<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (layout.lastOwner(shard) instanceof Member owner) {
        carried.merge(owner.address(), workPerS.applyAsDouble(shard), Double::sum);
      }
    }
    return takers.stream().mapToDouble(it -> carried.getOrDefault(it, 0.0)).min().orElse(0);
  }
}
