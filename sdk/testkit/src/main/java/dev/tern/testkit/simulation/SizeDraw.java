package dev.tern.testkit.simulation;

import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.world.ReadBehavior;
import java.util.random.RandomGenerator;

/** Draws, for a whole run, sizes and habits that are legal and seldom met. */
public final class SizeDraw {
  private SizeDraw() {}

  /** Call this before any node starts. */
  public static void applyTo(SimCluster cluster) {
    RandomGenerator random = cluster.world().random();
    HostThresholds usual = HostThresholds.DEFAULTS;
    cluster.useThresholds(
        new HostThresholds(
            tinyOr(usual.commitBytes(), 4096, random),
            tinyOr(usual.verdictPageBytes(), 512, random),
            tinyOr(usual.pushBytes(), 512, random),
            random.nextBoolean() ? random.nextInt(1, 4) : usual.offloadedUpdates(),
            tinyOr(usual.stagedPieceBytes(), 32, random)));
    cluster
        .links()
        .setReadBehavior(
            new ReadBehavior(random.nextInt(3) / 2.0, tinyOr(Integer.MAX_VALUE, 1024, random)));
  }

  private static int tinyOr(int usual, int most, RandomGenerator random) {
    return random.nextInt(3) == 0 ? random.nextInt(1, most + 1) : usual;
  }
}
