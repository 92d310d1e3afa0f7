package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the moves of a busy host that is stopping over several assignments. Moved all at once,
 * each shard would wait for the fences and first reads of all the others.
 */
final class DrainPacer {
  /** Leaves a second of what {@link Drain} allows, for a slow store or a change of coordinator. */
  private static final long SPREAD_MS = 1500;

  /** The time between a coordinator's plans. */
  private static final long STEP_MS = 100;

  /** So little work moves in one step. */
  private static final double LEAST_STEP_PER_S = 200;

  /** Where each shard that was held back is to go, so that its heir gets one run and not many. */
  private final @Nullable Address[] heirs = new Address[Limits.SHARDS];

  /** The heir that was chosen for a shard, if it can still take it. It is told only once. */
  @Nullable Address takeHeir(int shard, List<Address> takers) {
    Address heir = heirs[shard];
    heirs[shard] = null;
    return heir != null && takers.contains(heir) ? heir : null;
  }

  /** Undoes all but this step's part of the moves away from a host. */
  void holdBack(Layout layout, Member host, long drainingMs, IntToDoubleFunction workPerS) {
    int[] shards =
        IntStream.range(0, Limits.SHARDS).filter(it -> host.equals(layout.lastOwner(it))).toArray();
    long stepsLeft = (SPREAD_MS - drainingMs) / STEP_MS;
    if (stepsLeft <= 1) {
      return;
    }
    double leftPerS =
        Math.max(LEAST_STEP_PER_S, IntStream.of(shards).mapToDouble(workPerS).sum() / stepsLeft);
    for (int shard : shards) {
      if (leftPerS > 0) {
        leftPerS -= workPerS.applyAsDouble(shard);
      } else {
        heirs[shard] = layout.owner(shard);
        layout.setOwner(shard, host.address());
      }
    }
  }
}
