package dev.tern.testkit.simulation;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.world.FaultRates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * All that a seed decides before the run starts. Most seeds leave most kinds of trouble out
 * altogether: a bug that needs two of them to meet is seldom found when all the others keep getting
 * in the way.
 *
 * @param latecomer a region that may join during the storm
 * @param faultGapMs the mean time between two faults
 * @param magnitude multiplies the actors, the calls, and the nodes that one fault strikes
 */
record SeedPlan(
    List<RegionShape> regions,
    RegionShape latecomer,
    Set<SimFault> faults,
    FaultRates mishaps,
    long stormMs,
    long faultGapMs,
    int magnitude) {
  private static final List<String> NAMES =
      List.of("virginia", "frankfurt", "tokyo", "sydney", "saopaulo");
  private static final int[] REGION_COUNTS = {1, 1, 2, 2, 2, 3, 3, 3, 3, 4, 5};
  private static final long[] MEMORY_BYTES = {1 << 10, 8 << 10, 128 << 10, 64 << 20, 64 << 20};

  private static final int NODES_A_GROUP = 12;
  private static final int NODES_A_MAGNITUDE = 5;

  static SeedPlan draw(RandomGenerator random) {
    List<RegionShape> regions = new ArrayList<>();
    for (String name : NAMES.subList(0, REGION_COUNTS[random.nextInt(REGION_COUNTS.length)])) {
      regions.add(region(name, random));
    }
    Set<SimFault> faults = EnumSet.noneOf(SimFault.class);
    double share = random.nextDouble(0.1, 0.7);
    for (SimFault fault :
        EnumSet.complementOf(EnumSet.of(SimFault.MISS_ASSIGNMENTS, SimFault.DIRECTORY_GOES_BACK))) {
      if (random.nextDouble() < share) {
        faults.add(fault);
      }
    }
    // Leaving is the longest protocol, and a fault must strike in its middle to test it.
    if (random.nextInt(4) == 0) {
      faults.add(SimFault.LEAVE);
    }
    FaultRates mishaps =
        random.nextInt(5) < 2
            ? FaultRates.NONE
            : new FaultRates(
                rate(random),
                rate(random),
                rate(random) / 4,
                rate(random) / 4,
                rate(random),
                rate(random),
                rate(random));
    RegionShape latecomer = region("mumbai", random);
    long stormMs = random.nextLong(3_000, 15_000);
    // It ends the holding of messages behind cuts, so few seeds have it. It takes no draw of its
    // own, so that the other seeds, some of which tests name, run as they did without it.
    if (stormMs % 8 == 0) {
      faults.add(SimFault.MISS_ASSIGNMENTS);
    }
    if (stormMs % 7 == 0) {
      faults.add(SimFault.DIRECTORY_GOES_BACK);
    }
    return new SeedPlan(regions, latecomer, faults, mishaps, stormMs, 200L << random.nextInt(4), 1);
  }

  /** The same troubles, on so many one-loop nodes in five regions. */
  SeedPlan grownTo(int nodes) {
    int each = Math.ceilDiv(nodes, NAMES.size());
    long memoryBytes = regions.getFirst().memoryBytes();
    return new SeedPlan(
        NAMES.stream()
            .map(
                name ->
                    new RegionShape(name, each, 1, Math.ceilDiv(each, NODES_A_GROUP), memoryBytes))
            .toList(),
        latecomer,
        faults,
        mishaps,
        stormMs,
        faultGapMs,
        Math.ceilDiv(each, NODES_A_MAGNITUDE));
  }

  SeedPlan lasting(long otherStormMs) {
    return new SeedPlan(regions, latecomer, faults, mishaps, otherStormMs, faultGapMs, magnitude);
  }

  /** No fault but this one, so that it strikes often. */
  SeedPlan onlyWith(SimFault fault) {
    return new SeedPlan(regions, latecomer, EnumSet.of(fault), mishaps, stormMs, 200, magnitude);
  }

  /** So many regions of one node. */
  SeedPlan shrunkTo(int count) {
    long memoryBytes = regions.getFirst().memoryBytes();
    List<RegionShape> small =
        NAMES.stream().limit(count).map(it -> new RegionShape(it, 1, 1, 1, memoryBytes)).toList();
    return new SeedPlan(small, latecomer, faults, mishaps, stormMs, faultGapMs, magnitude);
  }

  private static RegionShape region(String name, RandomGenerator random) {
    int loops = random.nextInt(4) == 0 ? 2 : 1;
    return new RegionShape(
        name,
        random.nextInt(1, 5),
        loops,
        1 << random.nextInt(3),
        MEMORY_BYTES[random.nextInt(MEMORY_BYTES.length)]);
  }

  /** Zero half the time, and otherwise from one in a thousand to one in ten. */
  private static double rate(RandomGenerator random) {
    return random.nextBoolean() ? 0 : Math.pow(10, -random.nextDouble(1, 3));
  }
}
