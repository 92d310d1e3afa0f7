package dev.tern.simulator.store;

import dev.tern.core.Limits;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.testkit.world.FaultRates;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a seed draws before it begins.
 *
 * @param founders of the region under test; a lone one is later joined by two more nodes
 * @param otherRegions whether two regions of one node each share the directory with it
 * @param shards those that the clients use
 */
record StoreSeedPlan(
    int founders,
    int groups,
    boolean otherRegions,
    List<Integer> shards,
    long replaceAfterMs,
    long snapshotLogBytes,
    long scrubIntervalMs,
    FaultRates mishaps) {
  static StoreSeedPlan draw(RandomGenerator random) {
    double rate = random.nextBoolean() ? 0 : random.nextDouble(0.01);
    return new StoreSeedPlan(
        random.nextInt(3) == 0 ? 1 : 3,
        random.nextInt(1, 3),
        random.nextInt(4) == 0,
        List.of(random.nextInt(Limits.SHARDS / 4), Limits.SHARDS - 1),
        random.nextBoolean() ? 4_000 : 12_000,
        1L << random.nextInt(11, 17),
        random.nextBoolean() ? 3_000 : ScrubSettings.DEFAULT.intervalMs(),
        new FaultRates(rate, rate, rate / 4, rate / 8, 0, 0, 0));
  }
}
