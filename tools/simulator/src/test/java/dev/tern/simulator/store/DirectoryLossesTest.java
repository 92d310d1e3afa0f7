package dev.tern.simulator.store;

import static dev.tern.simulator.store.OldDirectoryTest.claims;
import static dev.tern.simulator.store.OldDirectoryTest.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.simulator.disk.SimDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The directory has a member in each of three regions, and some of their disks are bad. */
final class DirectoryLossesTest {
  private static final int TIMINGS = 4;
  private static final Location ASIA = new Location(2, 1);
  private static final Location AMERICA = new Location(3, 1);

  private record Members(StoreMachine europe, StoreMachine asia, StoreMachine america) {
    List<StoreMachine> all() {
      return List.of(europe, asia, america);
    }
  }

  @Test
  void aCopyOfTheFilesBesideAnEmptyDiskAndALaggardWaitsUntilTheNewerDiskIsBack() {
    play(
        (cluster, members) -> {
          SimDisk newer = claimAndGoBack(cluster, members, SimDisk::copyOfFiles);
          startEmpty(members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).isEmpty();

          OldDirectoryTest.putBack(List.of(members.asia()), List.of(newer));
          cluster.world.runForMs(20_000);
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  @Test
  void itWaitsBesideAMemberThatIsDeclaredGoneToo() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copyOfFiles);
          declareGone(cluster, members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).isEmpty();
        });
  }

  @Test
  @ExpectedToFail("G160")
  void soDoesASnapshotOfTheVolume() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copy);
          startEmpty(members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).doesNotContain(AMERICA);
        });
  }

  @Test
  void oneCopyBesideRestartsHealsByItself() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copyOfFiles);
          members.america().crash(true, 100);
          members.europe().start();
          cluster.world.runForMs(20_000);
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  /** As when the folders are moved to other file systems while the cluster is stopped. */
  @Test
  void freshCopiesWaitUntilAnOperatorTakesTheirMarksOff() {
    play(
        (cluster, members) -> {
          assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
          members.all().forEach(it -> it.halt(false));
          members.all().forEach(it -> it.disk = it.disk.copyOfFiles());
          members.all().forEach(StoreMachine::start);
          assertThat(claims(cluster, members.america(), AMERICA.region())).isEmpty();

          members.all().forEach(DirectoryLossesTest::restartWithoutMark);
          cluster.world.runForMs(20_000);
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  @Test
  void aNewNameGoesToWhoeverAsksAfterAMemberWasDeclaredGoneBesideSoundDisks() {
    play(
        (cluster, members) -> {
          assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
          members.all().forEach(it -> it.halt(true));
          members.europe().start();
          members.america().start();
          declareGone(cluster, members.asia());

          assertThat(claims(cluster, members.america(), ActorId.of(1, "bo"), AMERICA.region()))
              .containsOnly(AMERICA);
        });
  }

  /** Asia claims a name without America, and goes back to before. Returns the disk that it had. */
  private static SimDisk claimAndGoBack(
      StoreCluster cluster, Members members, UnaryOperator<SimDisk> copier) {
    members.america().halt(false);
    cluster.world.runForMs(10_000);
    SimDisk copy = copier.apply(members.asia().disk);
    assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
    members.europe().halt(false);
    SimDisk newer = members.asia().disk;
    OldDirectoryTest.putBack(List.of(members.asia()), List.of(copy));
    members.america().start();
    return newer;
  }

  private static void startEmpty(StoreMachine machine) {
    machine.disk = new SimDisk();
    machine.start();
  }

  private static void declareGone(StoreCluster cluster, StoreMachine dead) {
    for (int round = 0; round < 20; round++) {
      cluster.everyone().forEach(it -> it.ask(node -> node.declareGone(dead.self.address())));
      cluster.world.runForMs(1_000);
    }
  }

  private static void restartWithoutMark(StoreMachine machine) {
    machine.halt(false);
    try {
      Files.delete(machine.disk.mount().resolve("store/directory/emptied"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machine.disk.unmount();
    machine.start();
  }

  private static void play(BiConsumer<StoreCluster, Members> script) {
    List<String> failures =
        ScriptedStore.failuresOf(
            TIMINGS,
            (cluster, episodes) -> {
              cluster.quiet = true;
              StoreMachine asia = join(cluster, episodes, "as");
              StoreMachine america = join(cluster, episodes, "us");
              cluster.world.runForMs(30_000);
              List<StoreMachine> europe =
                  cluster.machines.stream()
                      .filter(it -> it.health().containsKey("directory"))
                      .toList();
              assertThat(europe).as(cluster.status()).hasSize(1);
              script.accept(cluster, new Members(europe.getFirst(), asia, america));
            });
    assertThat(failures).isEmpty();
  }
}
