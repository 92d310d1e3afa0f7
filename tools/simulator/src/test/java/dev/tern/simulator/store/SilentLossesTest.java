package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.TIMINGS;
import static dev.tern.simulator.store.ScriptedStore.failuresOf;
import static dev.tern.simulator.store.ScriptedStore.leaderFirst;
import static dev.tern.simulator.store.ScriptedStore.play;
import static dev.tern.simulator.store.ScriptedStore.startWithAllListed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.ReplicaHealth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Two bad disks in one group. If any disk shows that, the group waits for an operator or loses
 * nothing. If none does, it goes on as after a power cut, which is rule 3 of the fault model.
 */
final class SilentLossesTest {
  /** Members look at each other once a second, and save what they saw a second later. */
  private static final int SEEN_SINCE_MS = 3_000;

  private static final int UNUSED_SHARD = 5;

  /** The damaged disk still shows how far its log went, which is further than any other does. */
  @Test
  void aDamagedDiskThatWasAheadStopsAnOldDiskAndALaggard() {
    playOldDiskBeside(0, SilentLossesTest::destroyLogsAndCommitMark);
  }

  private static void destroyLogsAndCommitMark(StoreCluster cluster, StoreMachine damaged) {
    new DiskFaults(cluster).destroyLogs(damaged);
    damaged.disk.flip("/store/" + GROUP + "/committed", 70);
  }

  /** Rule 3. These are the disks of a group that lost one disk, and its power, at the snapshot. */
  @Test
  void aRecentSnapshotBesideAnEmptyDiskAndALaggardPassesForAPowerCut() {
    assertLosesUnderANewColdStart(
        oldDiskBeside(0, SimDisk::copy, (_, emptied) -> emptied.disk = new SimDisk()));
  }

  /** However recent it is, a copy of the files is known for one. */
  @Test
  void anEmptyDiskStopsACopyOfTheFilesAndALaggard() {
    play(oldDiskBeside(0, SimDisk::copyOfFiles, (_, emptied) -> emptied.disk = new SimDisk()));
  }

  @Test
  void aCopyOfTheFilesBesideAGoneMemberAndALaggardLosesNothing() {
    play(goneBesideAnOldDisk(0, SimDisk::copyOfFiles));
  }

  @Test
  void twoCopiesOfTheFilesWaitForTheNodeThatTheGroupMovedToThoughNothingNamesIt() {
    play(
        (cluster, _) ->
            rollBackToBeforeAReplacement(
                cluster,
                machine -> {
                  machine.disk = machine.disk.copyOfFiles();
                  startWithNoneListed(machine);
                }));
  }

  /** As when the folders are moved to other file systems while the region is stopped. */
  @Test
  void aGroupThatStartsOnFreshCopiesSaysSoAndTheirBackupLacksNothing() {
    play(
        (cluster, episodes) -> {
          cluster.machines.forEach(machine -> machine.halt(false));
          cluster.machines.forEach(machine -> machine.disk = machine.disk.copyOfFiles());
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);
          assertThat(cluster.machines.getFirst().health().get(GROUP).detail())
              .contains("as copies", "tern backup --stopped");

          episodes.operator.backUpStopped(cluster.world.nanos());
        });
  }

  /** The laggard has seen that member hold more than the copy does. */
  @Test
  void aLaggardStopsADiskThatIsOlderThanItselfBesideAnEmptyOrDestroyedOne() {
    playOldDiskBeside(SEEN_SINCE_MS, (_, emptied) -> emptied.disk = new SimDisk());
    playOldDiskBeside(SEEN_SINCE_MS, SilentLossesTest::destroyLogsAndCommitMark);
  }

  @Test
  void aLaggardStopsADiskThatIsOlderThanItselfThoughTheThirdMemberIsDeclaredGone() {
    play(goneBesideAnOldDisk(SEEN_SINCE_MS, SimDisk::copy));
  }

  /** Rule 3. */
  @Test
  void aRecentSnapshotBesideAGoneMemberAndALaggardPassesForAPowerCut() {
    assertLosesUnderANewColdStart(goneBesideAnOldDisk(0, SimDisk::copy));
  }

  /**
   * The group serves again by itself, and lacks confirmed writes. But its new id has every shard
   * ask those who may have heard of them.
   */
  private static void assertLosesUnderANewColdStart(
      BiConsumer<StoreCluster, StoreEpisodes> script) {
    List<Long> ids = new ArrayList<>();
    List<String> failures =
        failuresOf(
            (cluster, episodes) -> {
              askForColdStart(cluster, ids);
              script.accept(cluster, episodes);
              askForColdStart(cluster, ids);
            });

    assertThat(failures)
        .hasSize(TIMINGS)
        .allMatch(it -> it.contains("NoFork") || it.contains("ConfirmedIsKept"));
    assertThat(ids).hasSize(2 * TIMINGS).doesNotHaveDuplicates();
  }

  private static void askForColdStart(StoreCluster cluster, List<Long> ids) {
    Consumer<Result<Store.Fence>> note =
        result -> {
          if (result instanceof Result.Ok<Store.Fence>(Store.Fence fence)) {
            ids.add(fence.coldStart());
          }
        };
    leaderFirst(cluster).getFirst().askAdapters(it -> it.store().fence(UNUSED_SHARD, 1, note));
    cluster.world.runForMs(1_000);
  }

  private static BiConsumer<StoreCluster, StoreEpisodes> goneBesideAnOldDisk(
      int ageMs, UnaryOperator<SimDisk> copier) {
    return (cluster, episodes) -> {
      List<StoreMachine> order = leaderFirst(cluster);
      StoreMachine old = order.get(1);
      SimDisk copy = copier.apply(old.disk);
      cluster.world.runForMs(ageMs);
      order.getLast().halt(true);
      cluster.world.runForMs(4_000);
      order.forEach(machine -> machine.halt(false));
      old.disk = copy;
      order.subList(1, 3).forEach(StoreMachine::start);

      episodes.operator.heals(20_000, () -> episodes.operator.declareGone(order.getFirst()));
    };
  }

  /** The laggard knows of confirmed entries that both others lack, so a disk has gone back. */
  @Test
  void aLaggardStopsTwoDisksThatAreOlderThanItself() {
    play(
        (cluster, _) -> {
          List<StoreMachine> two = leaderFirst(cluster).subList(0, 2);
          StoreMachine laggard = leaderFirst(cluster).getLast();
          List<SimDisk> copies = two.stream().map(it -> it.disk.copy()).toList();
          cluster.world.runForMs(3_000);
          laggard.halt(false);
          cluster.world.runForMs(3_000);
          two.forEach(machine -> machine.halt(false));
          two.forEach(machine -> machine.disk = copies.get(two.indexOf(machine)));
          cluster.machines.forEach(StoreMachine::start);
          cluster.world.runForMs(20_000);
        });
  }

  /** The copy is taken this long before the laggard is cut off. */
  private static void playOldDiskBeside(int ageMs, BiConsumer<StoreCluster, StoreMachine> spoil) {
    play(oldDiskBeside(ageMs, SimDisk::copy, spoil));
  }

  private static BiConsumer<StoreCluster, StoreEpisodes> oldDiskBeside(
      int ageMs, UnaryOperator<SimDisk> copier, BiConsumer<StoreCluster, StoreMachine> spoil) {
    return (cluster, episodes) -> {
      List<StoreMachine> order = leaderFirst(cluster);
      StoreMachine old = order.get(1);
      SimDisk copy = copier.apply(old.disk);
      cluster.world.runForMs(ageMs);
      episodes.nemesis.isolate(order.get(2));
      cluster.world.runForMs(4_000);
      order.forEach(machine -> machine.halt(false));
      SimDisk newer = old.disk;
      old.disk = copy;
      spoil.accept(cluster, order.getFirst());
      order.forEach(StoreMachine::start);

      if (!episodes.operator.heals(20_000, () -> {})) {
        old.halt(false);
        old.disk = newer;
        old.start();
        if (!episodes.operator.heals(20_000, () -> {})) {
          episodes.operator.backUpStopped(cluster.world.nanos()); // Which now lacks nothing.
        }
      }
    };
  }

  /** No operator says anything. The member that has every write is only started 2 s later. */
  @Test
  void twoOldDisksAndAReplacedMemberWaitForTheNodeThatReplacedIt() {
    play(
        (cluster, _) ->
            rollBackToBeforeAReplacement(cluster, it -> startWithAllListed(cluster, it)));
  }

  @Test
  void theyAllWaitForItThoughOnlyOneOfThemListsIt() {
    play(
        (cluster, _) -> {
          StoreMachine lister = leaderFirst(cluster).getFirst();
          rollBackToBeforeAReplacement(
              cluster,
              machine -> {
                if (machine.equals(lister)) {
                  startWithAllListed(cluster, machine);
                } else {
                  startWithNoneListed(machine);
                }
              });
        });
  }

  /** So a move always leaves a trace outside the disks. */
  @Test
  void noGroupMovesOntoANodeThatIsNotListed() {
    play(
        (cluster, episodes) -> {
          cluster.tellsSeeds = false;
          StoreMachine dead = leaderFirst(cluster).getLast();
          dead.halt(false);
          StoreMachine newcomer = cluster.addMachine();
          newcomer.start();
          cluster.world.runForMs(25_000);
          assertThat(newcomer.health().values()).noneMatch(ReplicaHealth::serves);

          cluster.tellsSeeds = true;
          cluster.retire(dead);
          episodes.operator.heal();
        });
  }

  /** Rule 3. Whole machines go back, their configurations too, while the newcomer is down. */
  @Test
  void theyGoOnWithoutItIfNoConfigurationNamesIt() {
    assertLosesUnderANewColdStart(
        (cluster, _) ->
            rollBackToBeforeAReplacement(cluster, SilentLossesTest::startWithNoneListed));
  }

  @Test
  void anEmptyDiskStopsARecentSnapshotOnAMachineThatRanOn() {
    playWithNoReboot(oldDiskBeside(0, SimDisk::copy, (_, emptied) -> emptied.disk = new SimDisk()));
  }

  @Test
  void declaringAMemberGoneBesideThatSnapshotLosesNothing() {
    playWithNoReboot(goneBesideAnOldDisk(0, SimDisk::copy));
  }

  @Test
  void machinesThatRanOnWaitThoughNoConfigurationNamesTheNewcomer() {
    playWithNoReboot(
        (cluster, _) ->
            rollBackToBeforeAReplacement(cluster, SilentLossesTest::startWithNoneListed));
  }

  private static void playWithNoReboot(BiConsumer<StoreCluster, StoreEpisodes> script) {
    play(
        (cluster, episodes) -> {
          cluster.machines.forEach(it -> it.remembersLastDisk = true);
          script.accept(cluster, episodes);
        });
  }

  private static void startWithNoneListed(StoreMachine machine) {
    machine.knowsSeeds = false;
    machine.start();
  }

  /** Nothing names the newcomer, so the group goes on. Tern must not delete the only copy. */
  @Test
  void thatNodesReplicaIsNotDeleted() {
    List<Long> deleted = new ArrayList<>();
    failuresOf(
        (cluster, _) -> {
          List<Long> written =
              new ArrayList<>(
                  rollBackToBeforeAReplacement(cluster, SilentLossesTest::startWithNoneListed));
          written.removeAll(cluster.writesOnDisks());
          deleted.addAll(written);
        });
    assertThat(deleted.size()).as("confirmed writes that are on no disk any more").isZero();
  }

  /** Returns the confirmed writes that are on a disk once two have gone back. */
  private static List<Long> rollBackToBeforeAReplacement(
      StoreCluster cluster, Consumer<StoreMachine> start) {
    List<StoreMachine> three = leaderFirst(cluster);
    List<StoreMachine> stayers = three.subList(0, 2);
    List<SimDisk> copies = stayers.stream().map(it -> it.disk.copy()).toList();
    StoreMachine newcomer = replace(cluster, three.getLast());
    cluster.machines.forEach(machine -> machine.halt(false));
    stayers.forEach(machine -> machine.disk = copies.get(stayers.indexOf(machine)));
    List<Long> written =
        Arrays.stream(cluster.history.writesBy(cluster.subject(0), cluster.world.nanos()))
            .boxed()
            .filter(cluster.writesOnDisks()::contains)
            .toList();
    three.forEach(start);
    cluster.world.runForMs(2_000);
    newcomer.start();
    cluster.world.runForMs(30_000);
    return written;
  }

  /** The survivor is only down, and nobody has declared it gone. */
  @Test
  void aGroupDoesNotGoOnFromAReplacedMemberWhileItsReplacementIsDown() {
    play(
        (cluster, episodes) -> {
          List<StoreMachine> three = leaderFirst(cluster);
          replace(cluster, three.getLast());
          cluster.quiet = true;
          cluster.world.runForMs(3_000);
          cluster.machines.forEach(machine -> machine.halt(false));
          three.subList(0, 2).forEach(machine -> machine.disk = new SimDisk());
          cluster.quiet = false;
          three.forEach(machine -> startWithAllListed(cluster, machine));

          assertThat(episodes.operator.heals(20_000, () -> {})).isFalse();
          episodes.operator.backUpStopped(cluster.world.nanos());
        });
  }

  /** Only one of the two members beyond the cut is declared gone. */
  @Test
  void aMemberThatWasDeclaredGoneLeadsNoSecondGroup() {
    play(
        (cluster, episodes) -> {
          StoreMachine given =
              splitAroundAnOldDisk(cluster, _ -> new SimDisk(), ScriptedStore::startWithAllListed);
          assertThat(declareGoneAndCountLeaders(cluster, episodes, given)).isLessThan(2);
        });
  }

  /** KN6. The command's fence cuts its power, and it then starts again behind the cut. */
  @Test
  void norDoesItOnceItIsFencedThoughNoConfigurationNamesItsFellow() {
    List<Long> leaders = new ArrayList<>();
    failuresOf(
        (cluster, episodes) -> {
          StoreMachine given =
              splitAroundAnOldDisk(cluster, SimDisk::copy, (_, it) -> startWithNoneListed(it));
          given.crash(true, 1_000);
          leaders.add(declareGoneAndCountLeaders(cluster, episodes, given));
        });

    assertThat(leaders).hasSize(TIMINGS).containsOnly(1L);
  }

  /** Returns the member that is beyond the cut, together with one that the old disks lack. */
  private static StoreMachine splitAroundAnOldDisk(
      StoreCluster cluster,
      UnaryOperator<SimDisk> putBack,
      BiConsumer<StoreCluster, StoreMachine> start) {
    List<StoreMachine> three = leaderFirst(cluster);
    StoreMachine given = three.get(0);
    StoreMachine emptied = three.get(1);
    StoreMachine replaced = three.get(2);
    SimDisk earlier = putBack.apply(emptied.disk);
    List<String> beyond = List.of(given.self.name(), replace(cluster, replaced).self.name());
    cluster.links.add((from, to) -> beyond.contains(from.name()) != beyond.contains(to.name()));
    emptied.halt(false);
    emptied.disk = earlier;
    start.accept(cluster, emptied);
    start.accept(cluster, replaced);
    return given;
  }

  private static long declareGoneAndCountLeaders(
      StoreCluster cluster, StoreEpisodes episodes, StoreMachine given) {
    for (int round = 0; round < 80; round++) {
      episodes.operator.declareGone(given);
      cluster.world.runForMs(250);
    }
    return cluster.machines.stream().filter(ScriptedStore::leads).count();
  }

  /** Stops a member until the planner has given its replica to a new node, which it returns. */
  private static StoreMachine replace(StoreCluster cluster, StoreMachine member) {
    member.halt(false);
    StoreMachine newcomer = cluster.addMachine();
    newcomer.start();
    cluster.world.runForMs(25_000);
    assertThat(newcomer.health().get(GROUP).serves()).isTrue();
    return newcomer;
  }
}
