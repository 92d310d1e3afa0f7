package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Plays a script on a whole store of three nodes and one group, in several timings. */
final class ScriptedStore {
  static final String GROUP = GroupView.nameOf(0);

  static final int TIMINGS = 10;

  private ScriptedStore() {}

  static boolean leads(StoreMachine machine) {
    return machine.health().get(GROUP) instanceof ReplicaHealth it
        && it.phase() == ReplicaHealth.Phase.LEADING;
  }

  static List<StoreMachine> leaderFirst(StoreCluster cluster) {
    return cluster.machines.stream().sorted(Comparator.comparing(it -> !leads(it))).toList();
  }

  /** Starts a machine whose store.seeds name every machine, whatever they were. */
  static void startWithAllListed(StoreCluster cluster, StoreMachine machine) {
    List<Address> all = cluster.machines.stream().map(it -> it.self.address()).toList();
    machine.start();
    assertThat(cluster.world.runUntil(() -> !machine.status().endsWith("is down"), 1_000)).isTrue();
    machine.ask(node -> node.identity().nameSeeds(all));
  }

  static void play(BiConsumer<StoreCluster, StoreEpisodes> script) {
    List<String> failures = failuresOf(script);
    assertThat(failures).as("%d of %d timings fail", failures.size(), TIMINGS).isEmpty();
  }

  /** The same, in a region of one node. */
  static void playOnOneNode(BiConsumer<StoreCluster, StoreEpisodes> script) {
    assertThat(failuresOf(TIMINGS, 1, episodes -> episodes.operator.found(() -> {}), script))
        .isEmpty();
  }

  static List<String> failuresOf(BiConsumer<StoreCluster, StoreEpisodes> script) {
    return failuresOf(TIMINGS, script);
  }

  static List<String> failuresOf(int timings, BiConsumer<StoreCluster, StoreEpisodes> script) {
    return failuresOf(timings, 3, StoreEpisodes::begin, script);
  }

  private static List<String> failuresOf(
      int timings,
      int nodes,
      Consumer<StoreEpisodes> begin,
      BiConsumer<StoreCluster, StoreEpisodes> script) {
    long scrubMs = ScrubSettings.DEFAULT.intervalMs();
    StoreSeedPlan shape =
        new StoreSeedPlan(
            nodes, 1, false, List.of(0, 1), 12_000, 1 << 20, scrubMs, FaultRates.NONE);
    List<String> failures = new ArrayList<>();
    for (long seed = 1; seed <= timings; seed++) {
      SeedReport report =
          StoreSimulation.run(
              seed,
              new World(seed),
              shape,
              cluster -> {
                StoreEpisodes episodes = new StoreEpisodes(cluster);
                begin.accept(episodes);
                script.accept(cluster, episodes);
              });
      if (report.failure() != null) {
        failures.add("seed " + seed + ": " + report.failure().getMessage());
      }
    }
    return failures;
  }
}
