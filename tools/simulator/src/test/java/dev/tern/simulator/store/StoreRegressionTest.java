package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.identity.StampedNetwork;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Layout;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store's seeds have found, each played on purpose, under a few different timings. */
final class StoreRegressionTest {
  private static final int TIMINGS = 10;
  private static final String RETIRED = "store: a replica was retired";

  @Test
  void theWaitForReplicationCoversAnEntryThatNoHealthShowsYet() {
    String group = GroupView.nameOf(0);
    play(
        3,
        (cluster, episodes) -> {
          cluster.quiet = true;
          cluster.world.runForMs(3_000);
          StoreMachine lagging =
              cluster.machines.stream()
                  .filter(
                      it ->
                          it.health().values().stream()
                              .noneMatch(h -> h.phase() == ReplicaHealth.Phase.LEADING))
                  .findFirst()
                  .orElseThrow();
          long end = lagging.logEnd(group);
          SimLinks.Cut cut = episodes.nemesis.isolate(lagging);
          cluster.quiet = false;
          BooleanSupplier grown =
              () -> cluster.machines.stream().anyMatch(it -> it.logEnd(group) > end);
          assertThat(cluster.world.runUntil(grown, 10_000)).isTrue();
          cluster.world.after(2_000 * World.MS, () -> cluster.links.remove(cut));

          episodes.operator.awaitReplication();

          assertThat(lagging.logEnd(group)).isGreaterThan(end);
        });
  }

  /** No disk is old, so no loss is accepted, and every answer to every client binds. */
  @Test
  void aMemberThatRanOnAfterItWasDeclaredGoneSetsItsLogAside() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine restarted = cluster.machines.get(0);
          StoreMachine living = cluster.machines.get(1);
          SimLinks.Cut lag = episodes.nemesis.isolate(cluster.machines.get(2));
          cluster.world.runForMs(4_000);
          restarted.halt(true);
          episodes.nemesis.isolate(living);
          cluster.links.remove(lag);
          restarted.start();
          episodes.operator.require(
              "the two did not go on",
              () -> episodes.operator.declareGone(living),
              restarted::isReady);

          episodes.operator.heal();

          assertThat(living).matches(StoreRegressionTest::hasJumped);
          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");
        });
  }

  /**
   * That is two bad disks, so the group grants again the epochs that it has lost. The clients that
   * outlive the loss take no epoch in the time that is lost.
   */
  @Test
  void aMemberThatRanOnBesideAnOldDiskSetsAsideWhatTheGroupGaveUp() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(0);
          StoreMachine living = cluster.machines.get(1);
          StoreMachine lagging = cluster.machines.get(2);
          cluster.quietMachines.add(living.self.name());
          cluster.world.runForMs(1_000);
          SimDisk copy = old.disk.copy();
          SimLinks.Cut lag = episodes.nemesis.isolate(lagging);
          long sinceNanos = cluster.world.nanos();
          cluster.world.runForMs(4_000);
          episodes.operator.require(
              "there was nothing to lose", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
          old.halt(false);
          old.disk = copy.copy();
          episodes.nemesis.isolate(living);
          cluster.quietMachines.clear();
          cluster.links.remove(lag);
          old.start();
          long nowNanos = cluster.world.nanos();
          cluster.history.accept(new StoreHistory.AcceptedLoss(0, nowNanos, nowNanos));
          episodes.operator.require(
              "the two did not go on", () -> episodes.operator.declareGone(living), old::isReady);

          episodes.operator.heal();

          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");
        });
  }

  /** The same, with an owner of a lost epoch that outlives the loss (T9601). */
  @Test
  void anOwnerOfALostEpochHasNothingConfirmed() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(0);
          StoreMachine living = cluster.machines.get(1);
          StoreMachine lagging = cluster.machines.get(2);
          SimDisk copy = old.disk.copy();
          SimLinks.Cut lag = episodes.nemesis.isolate(lagging);
          cluster.world.runForMs(4_000);
          old.halt(false);
          old.disk = copy.copy();
          episodes.nemesis.isolate(living);
          cluster.links.remove(lag);
          old.start();
          long nowNanos = cluster.world.nanos();
          cluster.history.accept(new StoreHistory.AcceptedLoss(0, nowNanos, nowNanos));
          episodes.operator.require(
              "the two did not go on", () -> episodes.operator.declareGone(living), old::isReady);

          episodes.operator.heal();

          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");
        });
  }

  @Test
  void membersThatWereAdmittedBeforeAJumpGoOnInTheTermAfterIt() {
    String group = GroupView.nameOf(0);
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine holder = haltAllWithTheLeaderAhead(cluster);
          List<StoreMachine> survivors = followers(cluster, holder);
          holder.start();
          survivors.getFirst().start();
          cluster.world.runForMs(3_000);
          // Both are admitted to catch up from the holder, which is lost before it can lead.
          holder.diskNanos = 5_000 * World.MS;
          survivors.getLast().start();
          BooleanSupplier admitted =
              () ->
                  survivors.stream()
                      .allMatch(
                          it ->
                              it.health().get(group) instanceof ReplicaHealth health
                                  && health.phase() == ReplicaHealth.Phase.CATCHING_UP);
          assertThat(cluster.world.runUntil(admitted, 10_000)).isTrue();
          holder.halt(false);
          cluster.machines.remove(holder);
          cluster.addMachine().start();

          episodes.operator.heal(() -> episodes.operator.declareGone(holder));

          assertThat(survivors).allMatch(StoreRegressionTest::hasJumped);
        });
  }

  @Test
  void aMemberThatWasAdmittedPastAJumpSetsItsLogAsideIfAShorterOneWins() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine living = haltAllWithTheLeaderAhead(cluster);
          StoreMachine old = followers(cluster, living).getFirst();
          StoreMachine lagging = followers(cluster, living).getLast();
          SimDisk copy = old.disk.copy();
          old.start();
          living.start();
          cluster.world.runForMs(3_000);
          // The survivor is admitted, but cut off before it can win a vote.
          long usualNanos = old.diskNanos;
          old.diskNanos = 1_000 * World.MS;
          for (int ms = 0; !hasJumped(living); ms++) {
            assertThat(ms).isLessThan(10_000);
            episodes.operator.declareGone(lagging);
            cluster.world.runForMs(1);
          }
          episodes.nemesis.isolate(living);
          old.halt(false);
          old.diskNanos = usualNanos;
          old.disk = copy.copy();
          old.start();
          lagging.start();
          episodes.operator.require(
              "the two did not go on", () -> episodes.operator.declareGone(living), old::isReady);

          episodes.operator.heal();

          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");
        });
  }

  @Test
  void noGroupGoesOnOverTheHeadOfAMemberThatTheLaggardNeverHeardOf() {
    String group = GroupView.nameOf(0);
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine emptied = cluster.machines.get(0);
          StoreMachine living = cluster.machines.get(1);
          StoreMachine lagging = cluster.machines.get(2);
          SimLinks.Cut lag = episodes.nemesis.isolate(lagging);
          StoreMachine newcomer = cluster.addMachine();
          newcomer.start();
          cluster.world.runForMs(25_000);
          assertThat(newcomer.logEnd(group)).isGreaterThan(lagging.logEnd(group));
          emptied.halt(false);
          emptied.disk = new SimDisk();
          episodes.nemesis.isolate(living);
          cluster.links.remove(lag);
          emptied.start();
          cluster.world.runForMs(3_000);
          Runnable giveUp = () -> episodes.operator.declareGone(living);

          // The laggard answers first, and names only the members from before the move.
          SimLinks.Cut late = oneWay(newcomer, emptied);
          cluster.links.add(late);
          giveUp.run();
          cluster.world.runForMs(1_000);
          cluster.links.remove(late);
          giveUp.run();
          cluster.world.runForMs(20_000);

          assertThat(List.of(emptied, lagging, newcomer)).noneMatch(ScriptedStore::leads);
          episodes.operator.heal();
        });
  }

  /** Returns the leader, whose log ends in entries that were never committed. */
  private static StoreMachine haltAllWithTheLeaderAhead(StoreCluster cluster) {
    StoreMachine leader = leaderOfFirstGroup(cluster);
    String group = GroupView.nameOf(0);
    followers(cluster, leader).forEach(it -> it.halt(false));
    long end = leader.logEnd(group);
    leader.askAdapters(it -> it.store().fence(2, 1, _ -> {}));
    cluster.world.runForMs(200);
    assertThat(leader.logEnd(group)).isGreaterThan(end);
    leader.halt(false);
    return leader;
  }

  private static boolean hasJumped(StoreMachine machine) {
    return machine.health().values().stream()
        .anyMatch(it -> RejoinGuard.jumpsBefore(it.term()) > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 800, 1_000, 1_500})
  void anEmptiedFounderDoesNotLeadAloneOnWhatItSalvagedAsItWasAdmitted(int diskMs) {
    play(
        1,
        (cluster, episodes) -> {
          cluster.quiet = true;
          cluster.world.runForMs(3_000);
          episodes.operator.awaitReplication();
          cluster.machines.forEach(it -> it.halt(false));
          StoreMachine founder = cluster.machines.getFirst();
          founder.disk = new SimDisk();
          // One log breaks off while the founder is the only member, and the other near its end.
          for (StoreMachine other : followers(cluster, founder)) {
            String log =
                other.disk.files().keySet().stream()
                    .filter(it -> it.contains(GroupView.nameOf(0)) && it.endsWith(".log"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            int usedBytes = DiskFaults.usedBytes(other.disk.files().get(log));
            other.disk.flip(log, 8 * (other == cluster.machines.get(1) ? 300 : usedBytes - 300));
          }
          cluster.quiet = false;
          for (StoreMachine machine : cluster.machines) {
            machine.start();
            machine.diskNanos = diskMs * World.MS;
          }
          cluster.world.runForMs(30_000);
          cluster.machines.forEach(StoreMachine::calmDisk);

          episodes.operator.heal();
        });
  }

  @Test
  void nobodyIsAdvisedToRestoreAfterALossThatASalvageThenAverts() {
    play(
        3,
        (cluster, episodes) -> {
          cluster.world.runForMs(3_000);
          cluster.quiet = true;
          cluster.world.runForMs(3_000);
          episodes.operator.awaitReplication();
          for (StoreMachine machine : cluster.machines) {
            machine.halt(false);
            String log =
                machine.disk.files().keySet().stream()
                    .filter(it -> it.contains(GroupView.nameOf(0)) && it.endsWith(".log"))
                    .findFirst()
                    .orElseThrow();
            int usedBytes = DiskFaults.usedBytes(machine.disk.files().get(log));
            machine.disk.flip(log, 8 * (usedBytes / 4 * (1 + cluster.machines.indexOf(machine))));
          }
          cluster.quiet = false;
          cluster.machines.forEach(StoreMachine::start);
          StringBuilder said = new StringBuilder();

          episodes.operator.heal(() -> said.append(cluster.status()));

          assertThat(said).doesNotContain("restore").contains("are salvaging");
        });
  }

  @Test
  void aMemberThatWasDeclaredGoneBesideAnOldDiskKeepsWhatOnlyItHeld() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(0);
          StoreMachine given = cluster.machines.get(1);
          SimDisk copy = old.disk.copy();
          SimLinks.Cut lag = episodes.nemesis.isolate(cluster.machines.get(2));
          cluster.world.runForMs(4_000);
          List.of(old, given).forEach(it -> it.halt(false));
          long nowNanos = cluster.world.nanos();
          List<Long> written =
              Arrays.stream(cluster.history.writesBy(cluster.subject(0), nowNanos))
                  .boxed()
                  .filter(cluster.writesOnDisks()::contains)
                  .toList();
          old.disk = copy;
          cluster.links.remove(lag);
          old.start();
          cluster.history.accept(new StoreHistory.AcceptedLoss(0, nowNanos, nowNanos));
          episodes.operator.require(
              "the two did not go on", () -> episodes.operator.declareGone(given), old::isReady);

          given.start();
          episodes.operator.heal();
          assertThat(cluster.writesOnDisks()).containsAll(written);
          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");
        });
  }

  @Test
  void anEmptiedNodeThatIsReadyWarnsUntilItsReplicaOfTheDirectoryIsBack() {
    play(
        3,
        (cluster, episodes) -> {
          String directory = GroupView.nameOf(GroupView.DIRECTORY);
          StoreMachine emptied =
              cluster.machines.stream()
                  .filter(it -> it.health().containsKey(directory))
                  .findFirst()
                  .orElseThrow();
          cluster.foreign.forEach(episodes.nemesis::isolate);
          cluster.world.runForMs(4_000);
          emptied.halt(false);
          emptied.disk = new SimDisk();
          emptied.start();
          assertThat(cluster.world.runUntil(emptied::isReady, 30_000)).isTrue();

          assertThat(warningsOf(cluster, emptied)).singleElement().asString().contains(directory);
          episodes.operator.heal();
          cluster.world.runForMs(2_000);
          assertThat(warningsOf(cluster, emptied)).isEmpty();
        });
  }

  @Test
  void declaringADeadMemberGoneSetsNoSoundReplicaAside() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine dead = cluster.machines.getLast();
          dead.halt(false);
          cluster.world.runForMs(2_000);
          cluster.quiet = true;
          cluster.world.runForMs(1_000);
          StoreMachine restarted = cluster.machines.getFirst();
          restarted.crash(false, 100);
          cluster.world.runForMs(3_000);
          cluster.quiet = false;
          long sinceNanos = cluster.world.nanos();
          episodes.operator.require(
              "the two did not go on",
              () -> episodes.operator.declareGone(dead),
              () -> cluster.hasConfirmed(sinceNanos));

          assertThat(cluster.world.counters())
              .doesNotContainKey("store: damaged data was set aside");
          dead.start();
          episodes.operator.heal();
        });
  }

  /** Else one more damaged disk would look like two, and the group would wait for an operator. */
  @Test
  void damageThatWasMadeGoodDoesNotComeBackAfterAPowerCut() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine victim = followers(cluster, leaderOfFirstGroup(cluster)).getFirst();
          cluster.world.runForMs(2_000);
          victim.halt(false);
          victim.disk.files().keySet().stream()
              .filter(path -> path.endsWith(".log"))
              .forEach(path -> victim.disk.flip(path, 0));
          victim.start();
          episodes.operator.heal();
          assertThat(cluster.world.counters()).containsKey("store: damaged data was set aside");

          victim.halt(true);

          assertThat(victim.disk.files().keySet()).noneMatch(path -> path.contains("/damaged/"));
        });
  }

  @Test
  void aLoneFounderGrowsOnlyOntoANodeThatItsConfigurationNames() {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.operator.found(() -> {});
          StoreMachine founder = cluster.machines.getFirst();
          cluster.tellsSeeds = false;
          cluster.addMachine().start();
          cluster.addMachine().start();
          cluster.world.runForMs(20_000);

          assertThat(warningsOf(cluster, founder))
              .singleElement()
              .asString()
              .contains("store.seeds");
          assertThat(cluster.machines.subList(1, 3))
              .noneMatch(
                  it ->
                      it.health().get(GroupView.nameOf(0)) instanceof ReplicaHealth h
                          && h.serves());

          founder.crash(false, 100);
          episodes.operator.heal();
        });
  }

  /** That a seed has no replica of a group does not show that the group has not grown. */
  @Test
  void aLoneReplicaWouldWaitForMembersThatOnlyItsSeedsKnowOf() {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.begin();
          StoreMachine bystander =
              cluster.machines.stream()
                  .filter(it -> !it.health().containsKey(GroupView.nameOf(GroupView.DIRECTORY)))
                  .findFirst()
                  .orElseThrow();
          bystander.crash(false, 100);
          cluster.foreign.forEach(episodes.nemesis::isolate);
          cluster.world.runForMs(1_000);

          List<Address> awaited = new ArrayList<>();
          bystander.ask(node -> awaited.addAll(node.identity().mayHold(GroupView.DIRECTORY)));
          cluster.world.runForMs(100);
          assertThat(awaited)
              .containsAll(cluster.foreign.stream().map(it -> it.self.address()).toList());
          episodes.operator.heal();
        });
  }

  @Test
  void aGroupRestartsThoughItsLastEntryIsOnlyOnTheLeaderThatRemovedItself() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          cluster.addMachine().start();
          leader.ask(StoreNode::drain);
          runToStep(cluster, leader, 2);
          cluster.machines.forEach(episodes.nemesis::isolate);
          cluster.world.runForMs(20);
          cluster.machines.forEach(it -> it.crash(true, 100));

          episodes.operator.heal();
        });
  }

  @Test
  void aLoneFounderThatCrashesAsItsGroupLeavesItFindsTheGroupAgain() {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.operator.found(() -> {});
          StoreMachine founder = cluster.machines.getFirst();
          founder.knowsSeeds = false;
          cluster.addMachine().start();
          founder.ask(StoreNode::drain);
          runToStep(cluster, founder, 2);
          cluster.world.runForMs(100);
          founder.crash(false, 100);
          cluster.addMachine().start();

          episodes.operator.heal();
        });
  }

  @Test
  void aReplicaStopsWaitingForAGoneMemberThatItsLogHasOnlyAsAFormerOne() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          StoreMachine lost = followers(cluster, leader).getLast();
          lost.halt(true);
          cluster.machines.remove(lost);
          cluster.addMachine().start();
          runToStep(cluster, leader, 2);
          cluster.machines.forEach(it -> it.crash(false, 100));

          episodes.operator.heal(() -> episodes.operator.declareGone(lost));
        });
  }

  @Test
  void aNewcomerThatCrashedAndOneEmptiedDiskAreNoLossToAccept() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          List<StoreMachine> followers = followers(cluster, leader);
          StoreMachine newcomer = cluster.addMachine();
          newcomer.start();
          followers.getLast().ask(StoreNode::drain);
          runToStep(cluster, leader, 1);
          newcomer.halt(false);
          followers.getFirst().halt(false);
          followers.getFirst().disk = new SimDisk();
          cluster.world.runForMs(20);
          leader.halt(false);
          followers.getLast().halt(false);
          cluster.machines.forEach(StoreMachine::start);

          episodes.operator.heal();
        });
  }

  @Test
  void twoOldDisksDoNotReviveTheGroupAsItWasBeforeItMoved() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine newcomer = moveAndRollBackThoseWhoStayed(cluster);
          cluster.world.runForMs(120_000);
          newcomer.start();

          // The newcomer cannot know that it missed nothing, but a backup gives nothing up.
          assertThat(episodes.operator.heals(20_000, () -> {})).isFalse();
          episodes.operator.backUpStopped(cluster.world.nanos());
        });
  }

  @Test
  void twoOldDisksFromBeforeAMoveDoNotGoOnAlone() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine newcomer = moveAndRollBackThoseWhoStayed(cluster);
          cluster.machines.remove(newcomer);
          Runnable giveUp = () -> episodes.operator.declareGone(newcomer);
          assertThat(episodes.operator.heals(40_000, giveUp)).isFalse();
          assertThat(cluster.status()).contains("tern backup --stopped");
        });
  }

  /** Returns the one member that has every write, which is down. */
  private static StoreMachine moveAndRollBackThoseWhoStayed(StoreCluster cluster) {
    List<StoreMachine> stayers = List.copyOf(cluster.machines.subList(0, 2));
    List<SimDisk> old = stayers.stream().map(it -> it.disk.copy()).toList();
    StoreMachine leaver = cluster.machines.getLast();
    StoreMachine newcomer = cluster.addMachine();
    newcomer.start();
    leaver.ask(StoreNode::drain);
    cluster.world.runForMs(20_000);
    assertThat(leaver.health()).isEmpty();
    cluster.machines.forEach(machine -> machine.halt(machine == leaver));
    stayers.forEach(machine -> machine.disk = old.get(stayers.indexOf(machine)));
    Stream.concat(stayers.stream(), Stream.of(leaver)).forEach(StoreMachine::start);
    return newcomer;
  }

  @Test
  void aNodeWhoseOldDiskKnowsTheGroupElsewhereStillTakesTheReplicaThatItIsNeededFor() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine returner = cluster.machines.getLast();
          StoreMachine standIn = cluster.addMachine();
          standIn.start();
          returner.ask(StoreNode::drain);
          cluster.world.runForMs(20_000);
          assertThat(returner.health()).isEmpty();
          SimDisk old = returner.disk.copy();
          returner.crash(false, 0);
          standIn.ask(StoreNode::drain);
          cluster.world.runForMs(20_000);
          assertThat(standIn.health()).isEmpty();
          cluster.machines.forEach(machine -> machine.halt(false));
          cluster.machines.remove(standIn);
          returner.disk = old;
          cluster.machines.forEach(StoreMachine::start);

          episodes.operator.heal();
        });
  }

  @Test
  void aStoppingMemberWithAPlanFromBeforeItJoinedDoesNotHideItsLogFromAnOldDisk() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          StoreMachine stopping = followers(cluster, leader).getFirst();
          StoreMachine lagging = followers(cluster, leader).getLast();
          Address leaderAt = leader.self.address();
          List<Address> before = List.of(leaderAt, lagging.self.address());
          PlacementPlan late =
              new PlacementPlan(new GroupView(0, 1, leaderAt, before, 1), true, before, null);
          SimProcess relay =
              new SimProcess(cluster.world, leaderAt.region(), "relay", SimProcess.Role.NODE);
          Network network =
              cluster.internet.bind(relay, new Address(leaderAt.region(), "relay", 7000, 0));
          SimDisk old = leader.disk.copy();
          SimLinks.Cut lag = episodes.nemesis.isolate(lagging);
          cluster.world.runForMs(4_000);

          leader.ask(
              node ->
                  new StampedNetwork(network, node.identity()::store, _ -> {})
                      .peer(stopping.self.address())
                      .send(new Layout(1, List.of(late))));
          cluster.world.runForMs(20);
          stopping.ask(StoreNode::stop);
          leader.halt(false);
          leader.disk = old;
          cluster.links.remove(lag);
          leader.start();
          cluster.world.runForMs(5_000);
          stopping.crash(false, 100);

          episodes.operator.heal();
        });
  }

  @Test
  void aMemberThatHearsFromItsLeaderIsNotRetiredByPlansFromBeforeItJoined() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          StoreMachine member = followers(cluster, leader).getFirst();
          Address leaderAt = leader.self.address();
          List<Address> before = List.of(leaderAt);
          PlacementPlan late =
              new PlacementPlan(new GroupView(0, 1, leaderAt, before), true, before, null);
          SimProcess relay =
              new SimProcess(cluster.world, leaderAt.region(), "relay", SimProcess.Role.NODE);
          Network network =
              cluster.internet.bind(relay, new Address(leaderAt.region(), "relay", 7000, 0));
          cluster.world.runForMs(10_000);
          long retired = cluster.world.counters().getOrDefault(RETIRED, 0L);

          leader.ask(
              node -> {
                Network stamped = new StampedNetwork(network, node.identity()::store, _ -> {});
                for (int version = 1; version <= 8; version++) {
                  stamped.peer(member.self.address()).send(new Layout(version, List.of(late)));
                }
              });
          cluster.world.runForMs(500);

          assertThat(cluster.world.counters().getOrDefault(RETIRED, 0L)).isEqualTo(retired);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneMemberIsReplacedThoughOnlyItHasTheLastStepOfTheMove(boolean powerCut) {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.operator.found(() -> {});
          StoreMachine founder = cluster.machines.getFirst();
          cluster.addMachine().start();
          founder.ask(StoreNode::drain);
          runToStep(cluster, founder, 2);
          cluster.machines.forEach(episodes.nemesis::isolate);
          cluster.world.runForMs(powerCut ? 20 : 5_000);
          if (powerCut) {
            cluster.machines.forEach(it -> it.crash(true, 100));
          }
          episodes.nemesis.calm();
          long healedNanos = cluster.world.nanos();

          episodes.operator.require(
              "the group did not move",
              () -> {},
              () ->
                  cluster.hasConfirmed(healedNanos)
                      && !founder.health().containsKey(GroupView.nameOf(0)));
        });
  }

  @Test
  void aLoneMemberThatRestartsDuringItsHeirsElectionAppliesNothingThatTheHeirLacks() {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.operator.found(() -> {});
          String group = GroupView.nameOf(0);
          StoreMachine founder = cluster.machines.getFirst();
          StoreMachine heir = cluster.addMachine();
          heir.diskNanos = 200 * World.MS;
          heir.start();
          founder.ask(StoreNode::drain);
          runToStep(cluster, founder, 1);
          long firstStep = founder.logEnd(group);
          assertThat(cluster.world.runUntil(() -> heir.logEnd(group) >= firstStep, 3)).isTrue();
          cluster.links.add(oneWay(founder, heir));
          runToStep(cluster, founder, 1);
          episodes.nemesis.isolate(founder);
          heir.crash(true, 100);
          cluster.world.runForMs(5_000);
          long term = founder.health().get(group).term();
          cluster.links.remove(oneWay(founder, heir));
          episodes.nemesis.calm();
          heir.diskNanos = 200 * World.MS;
          BooleanSupplier electing = () -> founder.health().get(group).term() > term;
          assertThat(cluster.world.runUntil(electing, 30_000)).isTrue();
          cluster.links.add(oneWay(heir, founder));
          cluster.world.runForMs(100);
          founder.crash(false, 100);
          cluster.world.runForMs(2_000);
          cluster.links.remove(oneWay(heir, founder));
          episodes.nemesis.calm();
          founder.ask(StoreNode::drain);
          long healedNanos = cluster.world.nanos();

          episodes.operator.require(
              "the group did not move",
              () -> {},
              () -> cluster.hasConfirmed(healedNanos) && !founder.health().containsKey(group));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aGroupThatLostAMemberGetsTheVoteOfTheLeaderThatWasRemovingItself(int restarted) {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine leader = leaderOfFirstGroup(cluster);
          List<StoreMachine> followers = followers(cluster, leader);
          StoreMachine newcomer = cluster.addMachine();
          newcomer.start();
          leader.ask(StoreNode::drain);
          runToStep(cluster, leader, 2);
          episodes.nemesis.isolate(leader);
          StoreMachine lost = followers.getLast();
          lost.halt(true);
          cluster.machines.remove(lost);
          cluster.world.runForMs(20);
          Stream.of(leader, newcomer, followers.getFirst())
              .limit(restarted)
              .forEach(it -> it.crash(true, 100));
          cluster.world.runForMs(5_000);
          cluster.addMachine().start();

          episodes.operator.heal(() -> episodes.operator.declareGone(lost));
        });
  }

  @Test
  void aNodeStartsThoughItsLayoutListsNoMembersForAGroupThatItHolds() {
    play(
        3,
        (cluster, episodes) -> {
          StoreMachine machine = cluster.machines.getFirst();
          machine.halt(false);
          List<PlacementPlan> plans =
              List.of(PlacementPlan.hint(GroupView.leaderless(0, List.of())));
          byte[] body = new Output().writeList(plans, PlacementPlan::write).toBytes();
          CRC32C checksum = new CRC32C();
          checksum.update(body);
          byte[] layout =
              new Output().writeBytes(body).writeInt((int) checksum.getValue()).toBytes();
          assertThatNoException()
              .isThrownBy(() -> Files.write(machine.disk.mount().resolve("store/layout"), layout));
          machine.disk.unmount();
          machine.start();

          episodes.operator.heal();
        });
  }

  @Test
  void aReplicaThatLearnsNoMembersIsOpenedAgainWithThoseOfThePlan() {
    play(
        3,
        (cluster, episodes) -> {
          List<StoreMachine> followers = followers(cluster, leaderOfFirstGroup(cluster));
          List<String> apart = followers.stream().map(it -> it.self.name()).toList();
          StoreMachine emptied = followers.getFirst();
          emptied.halt(false);
          emptied.disk = new SimDisk();
          SimLinks.Cut cut =
              (from, to) ->
                  apart.containsAll(List.of(from.name(), to.name()))
                      && !from.name().equals(to.name());
          cluster.links.add(cut);
          emptied.start();
          cluster.world.runForMs(15_000);
          cluster.links.remove(cut);

          episodes.operator.heal();

          assertThat(cluster.world.counters())
              .containsKey("store: a replica that knew no member was reopened");
        });
  }

  private static SimLinks.Cut oneWay(StoreMachine sender, StoreMachine receiver) {
    record OneWay(String sender, String receiver) implements SimLinks.Cut {
      @Override
      public boolean blocks(SimProcess from, SimProcess to) {
        return from.name().equals(sender) && to.name().equals(receiver);
      }
    }
    return new OneWay(sender.self.name(), receiver.self.name());
  }

  /** Runs until a leader appends the joint list of members (1), or the new one alone (2). */
  private static void runToStep(StoreCluster cluster, StoreMachine leader, int step) {
    int[] steps = {0};
    cluster.onDelicateStep = stepping -> steps[0] += stepping == leader ? 1 : 0;
    assertThat(cluster.world.runUntil(() -> steps[0] >= step, 30_000)).isTrue();
  }

  private static List<StoreMachine> followers(StoreCluster cluster, StoreMachine leader) {
    return cluster.machines.stream().filter(machine -> machine != leader).toList();
  }

  private static List<String> warningsOf(StoreCluster cluster, StoreMachine machine) {
    List<String> warnings = new ArrayList<>();
    machine.ask(node -> warnings.addAll(node.warnings()));
    cluster.world.runForMs(100);
    return warnings;
  }

  private static StoreMachine leaderOfFirstGroup(StoreCluster cluster) {
    return cluster.machines.stream()
        .filter(
            machine ->
                machine.health().get(GroupView.nameOf(0)) instanceof ReplicaHealth health
                    && health.phase() == ReplicaHealth.Phase.LEADING)
        .findFirst()
        .orElseThrow();
  }

  private static void play(int founders, BiConsumer<StoreCluster, StoreEpisodes> script) {
    run(
        founders,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.begin();
          script.accept(cluster, episodes);
        });
  }

  /** With other regions, so that the directory's changes of members are led from elsewhere. */
  private static void run(int founders, Consumer<StoreCluster> script) {
    StoreSeedPlan shape =
        new StoreSeedPlan(
            founders,
            1,
            true,
            List.of(0, 1),
            12_000,
            1 << 20,
            ScrubSettings.DEFAULT.intervalMs(),
            FaultRates.NONE);
    for (long seed = 1; seed <= TIMINGS; seed++) {
      SeedReport report = StoreSimulation.run(seed, new World(seed), shape, script);
      assertThat(report.failure()).as("seed %d", seed).isNull();
    }
  }
}
