package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.StoreNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founders start on old disks, with no list of the nodes that replaced them (KN10). */
final class RetiredFoundersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rebootedMachinesHearFromTheNodesThatReplacedThem(int retired) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> founders = retireAndPutBack(cluster, episodes, retired);
          founders.forEach(it -> it.memory = new StoreMachine.Pages());
          founders.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);

          assertThat(cluster.machines.stream().filter(ScriptedStore::leads))
              .as(cluster.status())
              .hasSizeLessThan(2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 11})
  void soDoLaterMembersHoweverManyHaveComeAndGoneSince(int generations) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          retireAndPutBack(cluster, episodes, 3).forEach(cluster::retire);
          episodes.operator.heal();
          List<StoreMachine> second = retireAndPutBack(cluster, episodes, 3);
          second.forEach(cluster::retire);
          cluster.quiet = true;
          for (int i = 0; i < generations; i++) {
            retireAndPutBack(cluster, episodes, 3).forEach(cluster::retire);
          }
          cluster.quiet = false;
          cluster.machines.addAll(second);
          second.forEach(it -> it.memory = new StoreMachine.Pages());
          List<Address> own = second.stream().map(it -> it.self.address()).toList();
          second.forEach(it -> it.oldSeeds = own);
          second.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);

          assertThat(second).as(cluster.status()).noneMatch(ScriptedStore::leads);
        });
  }

  /**
   * Up to disk format 7 no node kept the file of retired addresses. With nobody to tell them, and
   * nobody to ask, the old disks are as after a power cut. That is the fault model's limit.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseWhoseAddressesNobodyKeptServeUnlessTheyListANodeThatCameSince(boolean listsOne) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          retireAndPutBack(cluster, episodes, 3).forEach(cluster::retire);
          episodes.operator.heal();
          List<StoreMachine> second = retireAndPutBack(cluster, episodes, 3);
          second.forEach(cluster::retire);
          List<StoreMachine> present = List.copyOf(cluster.machines);
          present.forEach(RetiredFoundersTest::forgetTheRetired);
          present.forEach(StoreMachine::start);
          episodes.operator.heal();

          cluster.quiet = true;
          cluster.machines.addAll(second);
          List<Address> listed =
              Stream.concat(second.stream(), present.stream().limit(listsOne ? 1 : 0))
                  .map(it -> it.self.address())
                  .toList();
          second.forEach(it -> it.memory = new StoreMachine.Pages());
          second.forEach(it -> it.oldSeeds = listed);
          second.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);

          assertThat(present).as(cluster.status()).anyMatch(ScriptedStore::leads);
          assertThat(second.stream().anyMatch(ScriptedStore::leads))
              .as(cluster.status())
              .isEqualTo(!listsOne);
        });
  }

  private static void forgetTheRetired(StoreMachine machine) {
    machine.halt(false);
    try {
      Files.delete(machine.disk.mount().resolve("store/retired"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void machinesThatRanOnKnowByThemselvesThoughTheyAreCutOff() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> founders = retireAndPutBack(cluster, episodes, 3);
          founders.forEach(it -> it.remembersLastDisk = true);
          List<String> names = founders.stream().map(it -> it.self.name()).toList();
          cluster.links.add((from, to) -> names.contains(from.name()) != names.contains(to.name()));
          founders.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);

          assertThat(founders.getFirst().health().get(GROUP).detail()).contains("as copies");
        });
  }

  /** As the runbook has it. The old disks have reached a later term than the newest ones. */
  @Test
  void thatMemoryDoesNotTurnAwayTheNewestDisksAfterOldOnesWereTried() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<SimDisk> old = cluster.machines.stream().map(it -> it.disk.copy()).toList();
          cluster.world.runForMs(3_000);
          cluster.quiet = true;
          cluster.world.runForMs(5_000);
          cluster.machines.forEach(it -> it.halt(false));
          List<SimDisk> newest = cluster.machines.stream().map(it -> it.disk).toList();
          OldDirectoryTest.putBack(cluster.machines, old);
          cluster.world.runForMs(10_000);
          assertThat(cluster.machines).anyMatch(ScriptedStore::leads);

          cluster.machines.forEach(it -> it.remembersLastDisk = true);
          OldDirectoryTest.putBack(cluster.machines, newest);
          cluster.world.runForMs(10_000);

          assertThat(cluster.machines).as(cluster.status()).anyMatch(ScriptedStore::leads);
        });
  }

  /** Returns all the founders, which are down. */
  private static List<StoreMachine> retireAndPutBack(
      StoreCluster cluster, StoreEpisodes episodes, int retired) {
    List<StoreMachine> founders = List.copyOf(cluster.machines);
    List<SimDisk> old = founders.stream().map(it -> it.disk.copy()).toList();
    for (StoreMachine founder : founders.subList(0, retired)) {
      cluster.addMachine().start();
      founder.ask(StoreNode::drain);
    }
    episodes.operator.require(
        "the founders were not drained",
        () -> {},
        () -> founders.stream().limit(retired).allMatch(it -> it.health().isEmpty()));
    founders.forEach(it -> it.halt(false));
    cluster.world.runForMs(3_000);
    for (StoreMachine founder : founders) {
      founder.disk = old.get(founders.indexOf(founder));
      founder.knowsSeeds = false;
    }
    return founders;
  }
}
