package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.ReplicaHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slow machine leads nothing. Every script also checks that no write is lost. */
final class SlowLeaderTest {
  @Test
  void itHandsOverItsGroupAndTheDirectory() {
    ScriptedStore.play(
        (cluster, _) -> {
          // Each takes its turn, so that whichever leads the directory has one.
          for (StoreMachine slow : ScriptedStore.leaderFirst(cluster)) {
            slow.lag(10_000);
            cluster.world.runForMs(10_000);

            assertThat(slow.health().values())
                .hasSize(2)
                .noneMatch(it -> it.phase() == ReplicaHealth.Phase.LEADING);
            assertThat(cluster.machines).anyMatch(ScriptedStore::leads);
          }
        });
  }

  @Test
  void itPassesOverAMemberThatIsDown() {
    ScriptedStore.play(
        (cluster, _) -> {
          List<StoreMachine> order = ScriptedStore.leaderFirst(cluster);
          order.getFirst().lag(20_000);
          order.get(1).crash(true, 15_000);

          assertThat(cluster.world.runUntil(() -> ScriptedStore.leads(order.getLast()), 10_000))
              .isTrue();
          cluster.world.runForMs(15_000);
        });
  }
}
