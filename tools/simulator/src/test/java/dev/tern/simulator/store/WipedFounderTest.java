package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.simulator.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node grows to three, and the first returns on an empty disk. */
final class WipedFounderTest {
  /** That is how every blank node of a guest store starts. */
  @Test
  void itRejoinsThroughSeedsThatWereNamedAfterItsStart() {
    ScriptedStore.playOnOneNode(
        (cluster, _) -> {
          StoreMachine founder = growAndWipeFounder(cluster);
          founder.knowsSeeds = false;
          ScriptedStore.startWithAllListed(cluster, founder);

          boolean rejoined = cluster.world.runUntil(founder::isReady, 30_000);
          assertThat(rejoined).as(cluster.status()).isTrue();
          assertThat(founder.health()).containsKey(ScriptedStore.GROUP);
        });
  }

  /** If it did, it could found each guest store a second time, alone and empty. */
  @Test
  void itNeverTakesItselfForTheOnlyMember() {
    ScriptedStore.playOnOneNode(
        (cluster, _) -> {
          StoreMachine founder = cluster.machines.getFirst();
          List<Address> alone = List.of(founder.self.address());
          assertThat(watchFirstGroup(cluster, founder).getLast()).isEqualTo(alone);

          growAndWipeFounder(cluster).start();

          List<List<Address>> named = watchFirstGroup(cluster, founder);
          assertThat(named.stream().distinct()).doesNotContain(alone);
          assertThat(named.getLast()).hasSize(3);
        });
  }

  private static List<List<Address>> watchFirstGroup(StoreCluster cluster, StoreMachine machine) {
    List<List<Address>> named = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      machine.ask(
          node -> {
            var _ = node.guestFounders().thenAccept(it -> named.add(it.firstGroup()));
          });
      cluster.world.runForMs(5);
    }
    return named;
  }

  private static StoreMachine growAndWipeFounder(StoreCluster cluster) {
    cluster.quiet = true;
    cluster.addMachine().start();
    cluster.addMachine().start();
    cluster.world.runForMs(30_000);
    StoreMachine founder = cluster.machines.getFirst();
    founder.halt(true);
    founder.disk = new SimDisk();
    cluster.world.runForMs(5_000);
    return founder;
  }
}
