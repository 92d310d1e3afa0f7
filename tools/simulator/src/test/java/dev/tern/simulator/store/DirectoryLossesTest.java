package dev.tern.simulator.store;

import static dev.tern.simulator.store.OldDirectoryTest.claims;
import static dev.tern.simulator.store.OldDirectoryTest.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Result;
import dev.tern.simulator.disk.SimDisk;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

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
  void aCopyOfTheFilesBesideAnEmptyDiskAndALaggardIsGivenItsNamesAgain() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copyOfFiles);
          startEmpty(members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  @Test
  void soIsOneBesideAMemberThatIsDeclaredGone() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copyOfFiles);
          declareGone(cluster, members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  @Test
  void soIsASnapshotOfTheVolume() {
    play(
        (cluster, members) -> {
          claimAndGoBack(cluster, members, SimDisk::copy);
          startEmpty(members.europe());
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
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
  void freshCopiesOfEveryMemberNeedNoOperator() {
    play(
        (cluster, members) -> {
          assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
          members.all().forEach(it -> it.halt(false));
          members.all().forEach(it -> it.disk = it.disk.copyOfFiles());
          members.all().forEach(StoreMachine::start);
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  @Test
  void aNewNameGoesToWhoeverAsksOnceTheRegionOfAGoneMemberIsRestored() {
    play(
        (cluster, members) -> {
          assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
          members.all().forEach(it -> it.halt(true));
          members.europe().start();
          members.america().start();
          declareGone(cluster, members.asia());
          ActorId bo = ActorId.of(1, "bo");
          assertThat(claims(cluster, members.america(), bo, AMERICA.region())).isEmpty();

          members.america().askAdapters(it -> setAsia(it.directory(), Standing.LOST, 0));
          assertThat(claims(cluster, members.america(), bo, AMERICA.region())).isEmpty();

          members
              .america()
              .askAdapters(it -> setAsia(it.directory(), Standing.RECOVERED, AMERICA.region()));
          assertThat(claims(cluster, members.america(), bo, AMERICA.region()))
              .containsOnly(AMERICA);
          assertThat(claims(cluster, members.america(), AMERICA.region())).containsOnly(ASIA);
        });
  }

  /** Asia claims a name without America, and goes back to before. */
  private static void claimAndGoBack(
      StoreCluster cluster, Members members, UnaryOperator<SimDisk> copier) {
    members.america().halt(false);
    cluster.world.runForMs(10_000);
    SimDisk copy = copier.apply(members.asia().disk);
    assertThat(claims(cluster, members.asia(), ASIA.region())).containsOnly(ASIA);
    members.europe().halt(false);
    OldDirectoryTest.putBack(List.of(members.asia()), List.of(copy));
    members.america().start();
  }

  private static void setAsia(Directory directory, Standing standing, int heir) {
    directory.topology(
        result -> {
          Topology now = ((Result.Ok<Topology>) result).value();
          Topology.Region asia = now.regions().get(ASIA.region() - 1).with(standing, heir);
          directory.propose(now.with(asia), _ -> {});
        });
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
