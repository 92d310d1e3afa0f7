package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tern.core.directory.Topology;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.identity.KnownRegions;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two disks of three are emptied and every node restarts, so no group can name the regions. */
final class KnownRegionsTest {
  @Test
  void everyNodeKnowsOfOneThatIsLeavingAndHasNoReplicaOfTheDirectory() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          joinAndBecome(Topology.Standing.LEAVING, cluster, episodes);
          assertThat(othersAfterTheLoss(cluster, cluster.any(cluster.machines)))
              .containsOnly(Optional.of(List.of("as")));
        });
  }

  @Test
  void oneThatHasLeftDoesNotCount() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          joinAndBecome(Topology.Standing.LEFT, cluster, episodes);
          assertThat(othersAfterTheLoss(cluster, cluster.any(cluster.machines)))
              .containsOnly(Optional.of(List.of()));
        });
  }

  @Test
  void withNoNoteOfTheRegionsNobodySaysThatThereIsNoOther() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          joinAndBecome(Topology.Standing.LEAVING, cluster, episodes);
          StoreMachine survivor = cluster.any(cluster.machines);
          survivor.halt(false);
          damageNote(survivor.disk);
          assertThat(othersAfterTheLoss(cluster, survivor)).doesNotContain(Optional.of(List.of()));
        });
  }

  @Test
  @ExpectedToFail("S123")
  void norIfTheOnlyDiskLeftWasDownWhileThatRegionJoined() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.world.runForMs(3_000);
          StoreMachine survivor = cluster.machines.getLast();
          survivor.halt(false);
          cluster.quiet = true;
          OldDirectoryTest.join(cluster, episodes, "as").halt(false);
          assertThat(othersAfterTheLoss(cluster, survivor)).doesNotContain(Optional.of(List.of()));
        });
  }

  private static void joinAndBecome(
      Topology.Standing standing, StoreCluster cluster, StoreEpisodes episodes) {
    cluster.quiet = true;
    StoreMachine asia = OldDirectoryTest.join(cluster, episodes, "as");
    cluster.world.runForMs(20_000);
    episodes.operator.setStanding("as", Topology.Standing.LEAVING);
    cluster.world.runForMs(30_000);
    episodes.operator.setStanding("as", standing);
    cluster.world.runForMs(1_000);
    asia.halt(false);
  }

  private static List<Optional<List<String>>> othersAfterTheLoss(
      StoreCluster cluster, StoreMachine survivor) {
    List<StoreMachine> order = cluster.shuffled();
    order.forEach(it -> it.halt(true));
    order.stream().filter(it -> it != survivor).forEach(it -> it.disk = new SimDisk());
    order.forEach(StoreMachine::start);
    cluster.world.runForMs(10_000);
    List<Optional<List<String>>> told = new ArrayList<>();
    order.forEach(it -> it.ask(node -> node.otherRegions(Topology.EMPTY).thenAccept(told::add)));
    cluster.world.runForMs(100);
    assertThat(told).hasSameSizeAs(order);
    return told;
  }

  private static void damageNote(SimDisk disk) {
    assertThatNoException()
        .isThrownBy(
            () -> Files.write(disk.mount().resolve("store/" + KnownRegions.FILE), new byte[9]));
    disk.unmount();
  }
}
