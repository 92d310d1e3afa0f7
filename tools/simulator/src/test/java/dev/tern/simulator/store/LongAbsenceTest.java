package dev.tern.simulator.store;

import static dev.tern.simulator.store.OldDirectoryTest.join;
import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.failuresOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sound replica is away for more elections than its leader's list of terms holds. */
final class LongAbsenceTest {
  private static final String DIRECTORY = "directory";
  private static final int ELECTIONS = 260;

  @Test
  void itIsKeptAsideAndItsGroupLosesNothing() {
    List<String> failures =
        failuresOf(
            1,
            (cluster, episodes) -> {
              cluster.runMs(1_000, 3_000);
              StoreMachine away = cluster.machines.getFirst();
              away.halt(true);
              holdElections(cluster, episodes, GROUP);
              away.start();

              assertHeals(cluster);
              assertThat(cluster.machines).allMatch(it -> has(it, GROUP + ".kept") == (it == away));
            });
    assertThat(failures).isEmpty();
  }

  @Test
  void oneThatAlsoMissedTheDirectorysSpreadDoesNotStopItsRegion() {
    List<String> failures =
        failuresOf(
            1,
            (cluster, episodes) -> {
              cluster.runMs(3_000, 4_000);
              StoreMachine away = cluster.machines.getFirst();
              away.halt(true);
              join(cluster, episodes, "as");
              cluster.world.runForMs(10_000);
              holdElections(cluster, episodes, DIRECTORY);
              away.start();

              assertHeals(cluster);
              assertThat(cluster.machines).noneMatch(it -> has(it, ".ran-apart"));
            });
    assertThat(failures).isEmpty();
  }

  private static void holdElections(StoreCluster cluster, StoreEpisodes episodes, String group) {
    cluster.quiet = true;
    for (int i = 0; i < ELECTIONS; i++) {
      assertThat(cluster.world.runUntil(() -> !leaders(cluster, group).isEmpty(), 60_000)).isTrue();
      cluster.world.runForMs(500);
      for (StoreMachine leader : leaders(cluster, group)) {
        SimLinks.Cut alone = episodes.nemesis.isolate(leader);
        cluster.world.runUntil(() -> !leaders(cluster, group).contains(leader), 60_000);
        cluster.links.remove(alone);
      }
    }
    cluster.quiet = false;
    cluster.world.runForMs(10_000);
  }

  private static List<StoreMachine> leaders(StoreCluster cluster, String group) {
    return cluster.everyone().stream()
        .filter(
            it ->
                it.health().get(group) instanceof ReplicaHealth health
                    && health.phase() == ReplicaHealth.Phase.LEADING)
        .toList();
  }

  private static void assertHeals(StoreCluster cluster) {
    long sinceNanos = cluster.world.nanos();
    assertThat(cluster.world.runUntil(() -> cluster.isWhole(sinceNanos), 60_000))
        .as(cluster.status())
        .isTrue();
  }

  private static boolean has(StoreMachine machine, String name) {
    return machine.disk.files().keySet().stream().anyMatch(it -> it.contains(name));
  }
}
