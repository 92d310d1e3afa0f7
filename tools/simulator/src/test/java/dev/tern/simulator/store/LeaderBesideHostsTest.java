package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The script also checks that no write is lost. */
final class LeaderBesideHostsTest {
  /** A host may agree to lead, and die while that answer is on its way. No leader can know. */
  private static final int IN_FLIGHT_MS = 10;

  @Test
  void leadershipFollowsMostOfAGroupsShards() {
    ScriptedStore.play(
        (cluster, _) -> {
          for (StoreMachine host : ScriptedStore.leaderFirst(cluster).reversed()) {
            host(host, Limits.SHARDS / 2);
            cluster.world.runForMs(8000);
            assertThat(ScriptedStore.leads(host)).isFalse();

            host(host, Limits.SHARDS * 3 / 4);
            assertThat(cluster.world.runUntil(() -> ScriptedStore.leads(host), 8000)).isTrue();
            host(host, 0);
          }
        });
  }

  @Test
  void aHostThatHasJustDiedIsNotHandedTheGroup() {
    List<StoreMachine> judged = new ArrayList<>();
    ScriptedStore.play(
        (cluster, _) -> {
          cluster.world.runForMs(8000);
          StoreMachine host = ScriptedStore.leaderFirst(cluster).getLast();
          host(host, Limits.SHARDS);
          cluster.world.runForMs(cluster.world.random().nextInt(2000));
          StoreMachine leader = ScriptedStore.leaderFirst(cluster).getFirst();
          if (leader != host) {
            host.halt(true);
            cluster.world.runForMs(IN_FLIGHT_MS);
            if (ScriptedStore.leads(leader)) {
              judged.add(host);
              assertThat(cluster.world.runUntil(() -> !ScriptedStore.leads(leader), 5000))
                  .isFalse();
            }
            host.start();
          }
        });
    assertThat(judged).hasSizeGreaterThan(ScriptedStore.TIMINGS / 2);
  }

  private static void host(StoreMachine machine, int count) {
    BitSet shards = new BitSet();
    shards.set(0, count);
    machine.askAdapters(it -> it.store().hostedHere(shards));
  }
}
