package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MendedDamageTest {
  /** A later sync of the replica's folder would hide a missing one, so the power goes at once. */
  @Test
  void damageDoesNotComeBackIfThePowerIsCutJustAsItIsForgotten() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine victim = ScriptedStore.leaderFirst(cluster).getLast();
          cluster.world.runForMs(2_000);
          victim.halt(false);
          victim.disk.files().keySet().stream()
              .filter(path -> path.contains(ScriptedStore.GROUP) && path.endsWith(".log"))
              .forEach(path -> victim.disk.flip(path, 0));
          victim.start();
          assertThat(cluster.world.runUntil(() -> holdsDamage(victim), 10_000)).isTrue();
          assertThat(cluster.world.runUntil(() -> !holdsDamage(victim), 60_000)).isTrue();

          victim.halt(true);

          assertThat(holdsDamage(victim)).isFalse();
          victim.start();
          episodes.operator.heal();
        });
  }

  private static boolean holdsDamage(StoreMachine machine) {
    return machine.disk.files().keySet().stream().anyMatch(path -> path.contains("/damaged/"));
  }
}
