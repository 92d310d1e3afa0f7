package dev.tern.testkit.simulation;

import static java.util.function.UnaryOperator.identity;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.core.ActorId;
import dev.tern.core.port.Address;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Objects;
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
      return strand(seed, wiring, Ambush::read);
    }
  },

  /** The same, but the client at the old host writes. */
  STRANDED_WRITER {
    @Override
    SeedReport play(long seed, Wiring wiring) {
      return strand(seed, wiring, Ambush::append);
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

  private static final ProbedActor SUBJECT = new ProbedActor(Instances.SINGLE, "one");
  private static final long STORM_MS = 10_000;
  private static final long CALL_GAP_MS = 100;

  abstract SeedReport play(long seed, Wiring wiring);

  private static SeedReport strand(
      long seed, Wiring wiring, BiConsumer<Simulation, SimClient> call) {
    Simulation run = new Simulation(seed, wiring, _ -> oneRegion(3, Set.of()));
    return run.run(
        () -> {
          World world = run.cluster.world();
          SimRegion region = run.cluster.regions().getFirst();
          SimClient stranded = run.recorder.connect(region);
          SimClient free = run.recorder.connect(region);
          world.runForMs(3000);
          append(run, free);
          world.runForMs(1000);
          run.nemesis.strand(host(stranded), stranded.process(), true, STORM_MS);
          for (long ms = 0; ms < STORM_MS; ms += CALL_GAP_MS) {
            call.accept(run, stranded);
            append(run, free);
            world.runForMs(CALL_GAP_MS);
          }
          // A host that a bug has confused may never be ready again, which would hide its answers.
          run.nemesis.blackout();
        });
  }

  private static SimNode host(SimClient client) {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), SUBJECT.key()).shard();
    Address owner = Objects.requireNonNull(client.routes().owner(shard));
    return client.region().nodes().stream()
        .filter(it -> it.name().equals(owner.host()))
        .findFirst()
        .orElseThrow();
  }

  private static void read(Simulation run, SimClient client) {
    run.recorder.read(client, SUBJECT, View.LATEST, identity());
  }

  private static void append(Simulation run, SimClient client) {
    run.recorder.append(client, SUBJECT, Intent.Append.plain(run.workload.nextTag()), identity());
  }

  private static SeedPlan oneRegion(int nodes, Set<SimFault> faults) {
    RegionShape region = new RegionShape("virginia", nodes, 1, 1, 64 << 20);
    return new SeedPlan(List.of(region), region, faults, FaultRates.NONE, STORM_MS, 200, 1);
  }
}
