package dev.tern.testkit.simulation;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.FaultRates;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A run that goes straight to a situation which few seeds reach by chance. The seed still draws all
 * timing, and the run ends with the same checks as any other.
 */
enum Ambush {
  /**
   * A client keeps reading at a host that has been replaced, while another writes at the new one.
   */
  STRANDED_READER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return strand(seed, wiring, 3, 0, StrandedClient::read);
    }
  },

  /** The same, but the client at the old host writes. */
  STRANDED_WRITER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return strand(seed, wiring, 3, 0, StrandedClient::append);
    }
  },

  /**
   * A reader at a replaced host that still reaches three of its five witnesses, so that its commits
   * and checks wait for them, and only the store can say that it has been replaced.
   */
  WITNESSED_READER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return strand(seed, wiring, 9, 3, StrandedClient::read);
    }
  },

  /** The same, with a writer. */
  WITNESSED_WRITER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return strand(seed, wiring, 9, 3, StrandedClient::append);
    }
  },

  /** The seed's own calls go to a lone node, which dies again and again just as it has answered. */
  DEATH_AFTER_ANSWER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return new Simulation(seed, wiring, _ -> oneRegion(1, Set.of(SimFault.CRASH_AFTER_SEND)))
          .run();
    }
  };

  private static final long STORM_MS = 10_000;

  abstract SeedReport play(long seed, Wiring wiring);

  private static SeedReport strand(
      long seed, Wiring wiring, int nodes, int companions, BiConsumer<Simulation, SimClient> call) {
    Simulation run = new Simulation(seed, wiring, _ -> oneRegion(nodes, Set.of()));
    return run.run(
        () -> {
          SimRegion region = run.cluster.regions().getFirst();
          region.store().putOn(_ -> companions == 0);
          StrandedClient.play(run, region, companions, call);
          // A host that a bug has confused may never be ready again, which would hide its answers.
          run.nemesis.blackout();
        });
  }

  private static SeedPlan oneRegion(int nodes, Set<SimFault> faults) {
    RegionShape region = new RegionShape("virginia", nodes, 1, 1, 64 << 20);
    return new SeedPlan(List.of(region), region, faults, FaultRates.NONE, STORM_MS, 200, 1);
  }
}
