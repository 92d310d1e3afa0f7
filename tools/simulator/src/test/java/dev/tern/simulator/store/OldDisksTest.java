package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.simulator.store.StoreEpisodes.Episode;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two bad disks, of which at least one is an old copy and so looks sound. */
final class OldDisksTest {
  private static final int TIMINGS = 10;
  private static final String GROUP = GroupView.nameOf(0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldDiskAndALaggardDoNotOutvoteADamagedOne(boolean newerDiskIsFound) {
    play(
        (cluster, episodes) -> {
          List<StoreMachine> order = cluster.shuffled();
          StoreMachine old = order.get(0);
          StoreMachine damaged = order.get(1);
          long sinceNanos = cluster.world.nanos();
          episodes.operator.awaitReplication();
          SimDisk copy = old.disk.copy();
          episodes.nemesis.isolate(order.get(2));
          cluster.world.runForMs(6_000);
          order.forEach(machine -> machine.halt(true));
          SimDisk newer = old.disk;
          old.disk = copy;
          forgetSightings(cluster);
          new DiskFaults(cluster).destroyLogs(damaged);
          episodes.nemesis.calm();
          order.forEach(StoreMachine::start);

          assertThat(episodes.operator.heals(20_000, () -> {})).isFalse();
          assertThat(old.health().get(GROUP).detail()).contains("some disk is an old copy");

          if (newerDiskIsFound) {
            old.halt(false);
            old.disk = newer;
            old.start();
            episodes.operator.heal();
          } else {
            episodes.operator.backUpStopped(sinceNanos);
          }
        });
  }

  /** The one entry of the new term names the members, so no machine is ever given it. */
  @Test
  void aDamagedDiskKnowsOfATermInWhichNothingWasWritten() {
    play(
        (cluster, episodes) -> {
          cluster.quiet = true;
          cluster.world.runForMs(6_000);
          episodes.operator.awaitReplication();
          List<StoreMachine> order = leaderFirst(cluster);
          StoreMachine old = order.get(1);
          StoreMachine damaged = order.get(2);
          long end = damaged.logEnd(GROUP);
          SimDisk copy = old.disk.copy();
          order.getFirst().halt(true);
          cluster.world.runForMs(5_000);
          assertThat(damaged.logEnd(GROUP)).isEqualTo(end + 1);
          order.forEach(machine -> machine.halt(true));
          SimDisk newer = old.disk;
          old.disk = copy;
          forgetSightings(cluster);
          new DiskFaults(cluster).destroyLogs(damaged);
          order.forEach(StoreMachine::start);
          cluster.world.runForMs(10_000);

          assertThat(old.health().get(GROUP).detail()).contains("some disk is an old copy");

          old.halt(false);
          old.disk = newer;
          old.start();
          cluster.quiet = false;
          episodes.operator.heal();
        });
  }

  /** A flipped bit at the start of each segment leaves the batches after it to speak. */
  @Test
  void aDamagedLogKnowsWhatWasConfirmedSinceItsCommitMarkWasWritten() {
    play(
        (cluster, episodes) -> {
          List<StoreMachine> order = leaderFirst(cluster);
          StoreMachine damaged = order.get(0);
          StoreMachine old = order.get(1);
          StoreMachine laggard = order.get(2);
          laggard.halt(true);
          SimDisk copy = old.disk.copy();
          long end = damaged.logEnd(GROUP);
          String markFile = "/store/" + GROUP + "/committed";
          byte[] mark = damaged.disk.copy().files().get(markFile);
          assertThat(cluster.world.runUntil(() -> damaged.logEnd(GROUP) > end + 20, 30_000))
              .isTrue();
          order.forEach(machine -> machine.halt(true));
          SimDisk newer = old.disk;
          old.disk = copy;
          forgetSightings(cluster);
          // As if all of that had taken less than a second.
          try {
            Files.write(
                damaged.disk.mount().resolve(markFile.substring(1)),
                mark == null ? new byte[0] : mark);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          damaged.disk.files().keySet().stream()
              .filter(path -> path.contains(GROUP) && path.endsWith(".log"))
              .forEach(path -> damaged.disk.flip(path, 0));
          order.forEach(StoreMachine::start);

          // A salvage gets past the damage only if the others hold each entry that was hit.
          if (!episodes.operator.heals(20_000, () -> {})) {
            assertThat(old.health().get(GROUP).detail()).contains("some disk is an old copy");
            old.halt(false);
            old.disk = newer;
            old.start();
            episodes.operator.heal();
          }
        });
  }

  @Test
  void aDamagedDiskThatWasAheadOnlyByUnconfirmedEntriesNeedsNoOperator() {
    play(
        (cluster, episodes) -> {
          StoreMachine leader =
              cluster.machines.stream()
                  .filter(it -> it.health().get(GROUP).phase() == ReplicaHealth.Phase.LEADING)
                  .findFirst()
                  .orElseThrow();
          List<StoreMachine> others = cluster.machines.stream().filter(it -> it != leader).toList();
          cluster.quiet = true;
          cluster.world.runForMs(3_000);
          long end = leader.logEnd(GROUP);
          // They never sync another entry, so none can be confirmed.
          others.forEach(machine -> machine.disk.setCondition(SimDisk.Condition.DEAD));
          cluster.quiet = false;
          assertThat(cluster.world.runUntil(() -> leader.logEnd(GROUP) > end, 10_000)).isTrue();
          others.forEach(machine -> machine.halt(true));
          others.forEach(machine -> machine.disk.setCondition(SimDisk.Condition.SOUND));
          cluster.world.runForMs(2_000);
          leader.halt(false); // So that it knows how far its log went.
          new DiskFaults(cluster).destroyLogs(leader);
          cluster.machines.forEach(StoreMachine::start);

          episodes.operator.heal();
        });
  }

  /** Otherwise one bad disk beside a power cut could need an operator. */
  @Test
  void noStormMakesASoundDiskLookOld() {
    play(
        (cluster, episodes) -> {
          for (Episode episode : List.of(Episode.STORM, Episode.DRAIN_NODE, Episode.FULL_DISK)) {
            episodes.play(episode);
          }

          assertThat(cluster.world.counters())
              .doesNotContainKey("store: a disk was shown to be old");
        });
  }

  @Test
  void twoDisksFromBeforeTheThirdMemberWaitForIt() {
    run(
        1,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.operator.found(() -> {});
          cluster.addMachine().start();
          cluster.addMachine().start();
          assertThat(cluster.world.runUntil(() -> holders(cluster).size() == 2, 60_000)).isTrue();
          List<StoreMachine> two = holders(cluster);
          cluster.machines.stream()
              .filter(machine -> !two.contains(machine))
              .forEach(episodes.nemesis::isolate);
          cluster.world.runForMs(2_000);
          List<SimDisk> copies = two.stream().map(it -> it.disk.copy()).toList();
          episodes.operator.heal();
          cluster.world.runForMs(3_000);
          cluster.machines.forEach(machine -> machine.halt(false));
          for (int i = 0; i < two.size(); i++) {
            two.get(i).disk = copies.get(i);
            two.get(i).start();
          }
          cluster.world.runForMs(20_000);

          assertThat(two.getFirst().health().get(GROUP).detail()).contains("may have grown");
          cluster.machines.forEach(StoreMachine::start);
          // The third cannot know that it missed nothing, but a backup gives nothing up.
          assertThat(episodes.operator.heals(20_000, () -> {})).isFalse();
          episodes.operator.backUpStopped(cluster.world.nanos());
        });
  }

  /** Leaves it to what a damaged disk knows of commits to show that another disk is old. */
  private static void forgetSightings(StoreCluster cluster) {
    for (StoreMachine machine : cluster.machines) {
      machine
          .disk
          .files()
          .forEach(
              (path, file) -> {
                if (path.endsWith("/sightings") && file.length > 0) {
                  machine.disk.flip(path, 40);
                }
              });
    }
  }

  private static List<StoreMachine> leaderFirst(StoreCluster cluster) {
    return cluster.machines.stream()
        .sorted(
            Comparator.comparing(
                it -> it.health().get(GROUP).phase() != ReplicaHealth.Phase.LEADING))
        .toList();
  }

  private static List<StoreMachine> holders(StoreCluster cluster) {
    return cluster.machines.stream().filter(it -> it.logEnd(GROUP) > 0).toList();
  }

  private static void play(BiConsumer<StoreCluster, StoreEpisodes> script) {
    run(
        3,
        cluster -> {
          StoreEpisodes episodes = new StoreEpisodes(cluster);
          episodes.begin();
          script.accept(cluster, episodes);
        });
  }

  private static void run(int founders, Consumer<StoreCluster> script) {
    long scrubMs = ScrubSettings.DEFAULT.intervalMs();
    StoreSeedPlan shape =
        new StoreSeedPlan(
            founders, 1, false, List.of(0, 1), 12_000, 1 << 20, scrubMs, FaultRates.NONE);
    for (long seed = 1; seed <= TIMINGS; seed++) {
      SeedReport report = StoreSimulation.run(seed, new World(seed), shape, script);
      assertThat(report.failure()).as("seed %d", seed).isNull();
    }
  }
}
