package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both copies of a disk's identity are damaged, and its replicas are not. */
final class LostIdentityTest {
  private static final String KEPT = "/store/unidentified.kept";

  static IntStream changes() {
    return IntStream.rangeClosed(0, 40);
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aNodeThatIsToldOfNoStoreKeepsEveryFileWhereverThePowerFails(int change) {
    run(
        change,
        3,
        (cluster, operator) -> {
          StoreMachine victim = cluster.machines.getFirst();
          cluster.machines.forEach(it -> it.halt(false));
          loseIdentity(victim);
          Map<String, byte[]> before = victim.disk.copy().files();
          victim.crashAtChange(change, true, 10);
          victim.start();
          cluster.world.runForMs(1_000);
          victim.start();
          cluster.world.runForMs(1_000);

          assertKeeps(victim, before);
          assertThat(kept(cluster, victim)).containsExactly(KEPT);
          cluster.machines.forEach(StoreMachine::start);
          operator.heal();
        });
  }

  @ParameterizedTest
  @MethodSource("changes")
  void anOldDiskAndALaggardCatchUpFromItsReplicasWhereverThePowerFails(int change) {
    run(
        change,
        3,
        (cluster, operator) -> {
          StoreMachine victim = cluster.machines.getFirst();
          StoreMachine old = cluster.machines.get(1);
          cluster.world.runForMs(2_000);
          SimDisk copy = old.disk.copy();
          cluster.machines.getLast().halt(false);
          cluster.world.runForMs(4_000);
          old.halt(false);
          old.disk = copy;
          loseIdentity(victim);
          victim.start();
          cluster.world.runForMs(500);
          victim.crashAtChange(change, change % 3 != 0, 10);
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(5_000);
          operator.heal();

          cluster.world.runForMs(2_000);
          assertThat(kept(cluster, victim)).isEmpty();
        });
  }

  @ParameterizedTest
  @MethodSource("changes")
  void theDirectoryIsTakenBackFromBesideUnmarkedReplicasWhereverThePowerFails(int change) {
    run(
        change,
        3,
        (cluster, operator) -> {
          StoreMachine victim = cluster.machines.getFirst();
          cluster.world.runForMs(2_000);
          loseIdentity(victim);
          String directory = "/" + GroupView.nameOf(GroupView.DIRECTORY) + "/";
          Path root = victim.disk.mount();
          try {
            for (String file : List.copyOf(victim.disk.files().keySet())) {
              if (file.contains("/group@") && !file.contains(directory)) {
                Files.delete(root.resolve(file.substring(1)));
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          victim.crashAtChange(change, false, 10);
          victim.start();
          cluster.world.runForMs(5_000);
          operator.heal();

          assertThat(victim.disk.files().keySet())
              .filteredOn(file -> file.startsWith(KEPT))
              .anyMatch(file -> file.contains("/" + GroupView.nameOf(0) + "/"))
              .noneMatch(file -> file.contains(directory));
        });
  }

  @Test
  void replicasOfAnotherStoreStayAside() {
    List<SimDisk> strangers = new ArrayList<>();
    run(
        1,
        3,
        (cluster, _) -> {
          cluster.world.runForMs(2_000);
          strangers.add(cluster.machines.getFirst().disk.copy());
        });
    run(
        2,
        3,
        (cluster, operator) -> {
          StoreMachine victim = cluster.machines.getFirst();
          victim.halt(false);
          victim.disk = strangers.getFirst();
          loseIdentity(victim);
          Map<String, byte[]> before = victim.disk.copy().files();
          victim.start();
          operator.heal();

          assertKeeps(victim, before);
          assertThat(kept(cluster, victim)).containsExactly(KEPT);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void noStoreIsFoundedInThePlaceOfOneThatWasSetAside(int founders) {
    run(
        1,
        founders,
        (cluster, _) -> {
          cluster.machines.forEach(it -> it.halt(false));
          StoreMachine keeper = cluster.machines.getLast();
          loseIdentity(keeper);
          cluster.machines.stream()
              .filter(it -> it != keeper)
              .forEach(it -> it.disk = new SimDisk());
          cluster.machines.forEach(StoreMachine::start);
          for (int times = 0; times < 20; times++) {
            cluster.machines.getFirst().ask(node -> node.identity().found());
            cluster.world.runForMs(250);
          }

          assertThat(cluster.machines).allMatch(it -> it.store() == null);
          assertThat(keeper.status()).contains(KEPT);
          assertThat(kept(cluster, keeper)).containsExactly(KEPT);
        });
  }

  /** The second half is what the runbook advises. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void twoSuchDisksAndALaggardWaitUntilTheReplicasArePutBack(long seed) {
    run(
        seed,
        3,
        (cluster, operator) -> {
          StoreMachine laggard = cluster.machines.getLast();
          laggard.halt(false);
          cluster.world.runForMs(4_000);
          List<StoreMachine> victims = cluster.machines.subList(0, 2);
          victims.forEach(LostIdentityTest::loseIdentity);
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(30_000);
          assertThat(cluster.machines).noneMatch(StoreMachine::isReady);

          byte[] identity = laggard.disk.files().get("/store/identity");
          victims.forEach(it -> putBack(it, identity));
          operator.heal();
        });
  }

  /** The second copy stays blank after a crash between the two writes, if mending it fails. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aBlankCopyThatOutlivesTheOtherDoesNotMakeAFounderAgain(long seed) {
    runUnfounded(
        seed,
        3,
        cluster -> {
          cluster.configureRegion();
          StoreMachine founder = cluster.machines.getFirst();
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(500);
          byte[] blank = founder.disk.files().get("/store/identity.copy").clone();
          StoreOperator operator = new StoreEpisodes(cluster).operator;
          operator.heal(() -> founder.ask(node -> node.identity().found()));
          loseIdentity(founder);
          try {
            Files.write(founder.disk.mount().resolve("store/identity.copy"), blank);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          founder.start();
          operator.heal();

          List<Boolean> founds = new ArrayList<>();
          founder.ask(
              node ->
                  founds.add(
                      node.identity().known().resultNow().foundsStore(founder.self.address())));
          cluster.world.runForMs(100);
          assertThat(founds).containsExactly(false);
        });
  }

  private static void assertKeeps(StoreMachine machine, Map<String, byte[]> before) {
    Map<String, byte[]> after = machine.disk.files();
    before.forEach(
        (path, bytes) ->
            assertThat(after.get(path.replace("/store", KEPT + "/0"))).as(path).isEqualTo(bytes));
  }

  private static void loseIdentity(StoreMachine machine) {
    machine.halt(false);
    machine.disk.flip("/store/identity", 20);
    machine.disk.flip("/store/identity.copy", 20);
  }

  private static void putBack(StoreMachine machine, byte[] identity) {
    machine.halt(false);
    Path root = machine.disk.mount();
    try {
      Path aside = Files.move(root.resolve("store"), root.resolve("aside"));
      Path store = Files.move(aside.resolve("unidentified.kept/0"), root.resolve("store"));
      Files.write(store.resolve("identity"), identity);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machine.start();
  }

  private static List<String> kept(StoreCluster cluster, StoreMachine machine) {
    List<String> kept = new ArrayList<>();
    machine.ask(node -> kept.addAll(node.disk().kept()));
    cluster.world.runForMs(100);
    return kept;
  }

  private static void run(long seed, int founders, BiConsumer<StoreCluster, StoreOperator> script) {
    runUnfounded(
        seed,
        founders,
        cluster -> {
          StoreOperator operator = new StoreEpisodes(cluster).operator;
          cluster.configureRegion();
          cluster.machines.forEach(StoreMachine::start);
          operator.heal(() -> cluster.machines.getFirst().ask(node -> node.identity().found()));
          script.accept(cluster, operator);
        });
  }

  private static void runUnfounded(long seed, int founders, Consumer<StoreCluster> script) {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            founders,
            1,
            false,
            List.of(0, 1),
            12_000,
            1 << 20,
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);
    assertThat(StoreSimulation.run(seed, new World(seed), shape, script).failure()).isNull();
  }
}
