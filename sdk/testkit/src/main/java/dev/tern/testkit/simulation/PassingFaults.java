package dev.tern.testkit.simulation;

import dev.tern.testkit.cluster.SimCluster;
import java.util.EnumSet;

/** The {@link Nemesis}, for a scenario that changes the topology by itself. */
public final class PassingFaults {
  private PassingFaults() {}

  /**
   * Starts a storm of crashes, pauses, cuts and mishaps, drawn as for any other seed, and returns
   * for how many milliseconds it lasts.
   */
  public static long unleash(SimCluster cluster) {
    SeedPlan shape = SeedPlan.draw(cluster.world().random());
    shape.faults().retainAll(EnumSet.range(SimFault.CRASH, SimFault.FLAP));
    new Nemesis(cluster, shape, _ -> {}).unleash();
    return shape.stormMs();
  }
}
