package dev.tern.simulator.store;

import static dev.tern.simulator.store.OldDirectoryTest.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Topology;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.world.SimLinks;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What keeps out a directory on old disks must not stop the only one. */
final class DirectorySpreadTest {
  @Test
  void aMemberThatMissedItsSpreadToAnotherRegionCatchesUp() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.runMs(3_000, 4_000);
          String laggard = cluster.any(cluster.machines).self.name();
          SimLinks.Cut alone =
              (from, to) -> from.name().equals(laggard) != to.name().equals(laggard);
          cluster.links.add(alone);
          join(cluster, episodes, "as");
          cluster.runMs(0, 8_000);
          cluster.links.remove(alone);

          assertWhole(cluster);
        });
  }

  @Test
  void itComesHomeAndRestartsThoughTheRegionThatLeftStillRuns() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = join(cluster, episodes, "as");
          cluster.world.runForMs(15_000);
          SimLinks.Cut apart = (from, to) -> !from.region().equals(to.region());
          cluster.links.add(apart);
          episodes.operator.setStanding("as", Topology.Standing.LOST);
          cluster.world.runForMs(15_000);
          cluster.machines.forEach(it -> it.halt(false));
          cluster.any(cluster.machines).disk = new SimDisk();
          cluster.links.remove(apart);
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);
          asia.halt(false);
          cluster.foreign.clear();

          assertWhole(cluster);
        });
  }

  @Test
  void aRegionWhoseOnlyNodeWasDrainedClaimsNamesOnceThatIsBack() {
    assertClaimsAfterADrain(cluster -> cluster.world.runForMs(20_000));
  }

  @Test
  void alsoIfItMissedTheMoveAndTheOtherRegionHasRestartedSince() {
    assertClaimsAfterADrain(
        cluster -> {
          cluster.world.runUntil(
              () -> cluster.machines.stream().allMatch(it -> it.health().containsKey("directory")),
              20_000);
          SimLinks.Cut apart = (from, to) -> !from.region().equals(to.region());
          cluster.links.add(apart);
          cluster.world.runForMs(10_000);
          restart(cluster);
          cluster.links.remove(apart);
        });
  }

  @Test
  void aRegionThatIsLeavingClaimsNamesThoughTheOtherHasRestarted() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.quiet = true;
          episodes.operator.setStanding(
              cluster.machines.getFirst().self.address().region(), Topology.Standing.ACTIVE);
          StoreMachine asia = join(cluster, episodes, "as");
          cluster.world.runForMs(20_000);
          episodes.operator.setStanding("as", Topology.Standing.LEAVING);
          cluster.world.runForMs(30_000);
          assertThat(asia.health()).doesNotContainKey("directory");

          restart(cluster);

          assertThat(OldDirectoryTest.claims(cluster, asia, 1)).as(cluster.status()).isNotEmpty();
        });
  }

  /** The directory comes home, since the other region has no node to put in that one's place. */
  private static void assertClaimsAfterADrain(Consumer<StoreCluster> meanwhile) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.quiet = true;
          restart(cluster);
          StoreMachine asia = join(cluster, episodes, "as");
          cluster.world.runForMs(20_000);
          assertThat(asia.health()).containsKey("directory");
          asia.ask(node -> node.drain());
          meanwhile.accept(cluster);
          asia.halt(false);
          asia.start();
          cluster.world.runForMs(60_000);

          assertThat(OldDirectoryTest.claims(cluster, asia, 2)).as(cluster.status()).isNotEmpty();
        });
  }

  private static void restart(StoreCluster cluster) {
    cluster.machines.forEach(it -> it.halt(false));
    cluster.machines.forEach(StoreMachine::start);
    cluster.world.runForMs(20_000);
  }

  private static void assertWhole(StoreCluster cluster) {
    long sinceNanos = cluster.world.nanos();
    assertThat(cluster.world.runUntil(() -> cluster.isWhole(sinceNanos), 60_000))
        .as(cluster.status())
        .isTrue();
    for (StoreMachine machine : cluster.machines) {
      assertThat(machine.disk.files().keySet()).noneMatch(it -> it.toString().contains(".kept"));
    }
  }
}
