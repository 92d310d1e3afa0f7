package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member restarts while another is away. Every script also checks that no write is lost. */
final class AbsentMemberTest {
  private static final int ROUNDS = 4;

  @Test
  void theOtherTwoGoOnThroughRestartsInTurn() {
    repeat(StoreEpisodes.Episode.RESTARTS_WITHOUT_A_ZONE);
  }

  @Test
  void aMemberThatMissedARunAdmitsNoOldDisk() {
    repeat(StoreEpisodes.Episode.OLD_DISK_AND_A_STALE_WITNESS);
  }

  private static void repeat(StoreEpisodes.Episode episode) {
    ScriptedStore.play(
        (_, episodes) -> {
          for (int round = 0; round < ROUNDS; round++) {
            episodes.play(episode);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskWaitsForTheOnlyMemberThatHasItsWrites(boolean led) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> order = ScriptedStore.leaderFirst(cluster);
          StoreMachine victim = order.get(led ? 0 : 1);
          StoreMachine partner = order.get(led ? 1 : 0);
          SimDisk old = victim.disk.copy();
          episodes.nemesis.isolate(order.get(2));
          cluster.world.runForMs(2_000);
          partner.halt(true);
          victim.halt(false);
          victim.disk = old;
          episodes.nemesis.calm();
          victim.start();
          long sinceNanos = cluster.world.nanos();

          assertThat(cluster.world.runUntil(() -> cluster.hasConfirmed(sinceNanos), 20_000))
              .isFalse();

          partner.start();
          episodes.operator.heal();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatWasLongCutOffGoesOnWithTheSurvivor(boolean survivorRestarted) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> order = cluster.shuffled();
          episodes.nemesis.isolate(order.get(2));
          cluster.world.runForMs(30_000);
          if (survivorRestarted) {
            order.get(1).crash(false, 0);
            cluster.world.runForMs(8_000);
          }
          order.getFirst().halt(true);
          episodes.nemesis.calm();
          long sinceNanos = cluster.world.nanos();

          episodes.operator.require(
              "the two did not go on", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
        });
  }
}
