package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each way in which the world can have moved on between a backup and a loss. */
final class RestoreTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @Test
  void aRegionGoesBackToItsBackupUnderItsOwnNameAndWhatMovedAwayLivesOnce() {
    String minted = drill.client("west").caller().mintKey();
    String unborn = drill.client("west").caller().mintKey();
    List.of("stays", "leaves", "returns", minted)
        .forEach(key -> drill.confirm("west", single(key, 1)));
    drill.confirm("west", single("keyed", 1).withIdempotencyKey("once"));
    drill.confirm("east", single("arrives", 1));
    BackupFolder backup = drill.backUp(folder, "west");
    List.of("stays", "newborn").forEach(key -> drill.confirm("west", single(key, 2)));
    List.of("leaves", "returns")
        .forEach(key -> drill.confirm("south", single(key, 2).withMoveHere()));
    List.of("arrives", "returns")
        .forEach(key -> drill.confirm("west", single(key, 3).withMoveHere()));
    drill.world.runForMs(1000);

    drill.region("west").destroy();
    drill.declareLost("west");
    assertThat(drill.call("east", single("stays", 7)).getLast()).isInstanceOf(Answer.Refused.class);
    drill.rejoin("west");

    assertThat(drill.restore("west", backup)).isEqualTo(new Restore.Tally(4, 1, 1));
    assertEverywhere("stays", 1);
    assertEverywhere(minted, 1);
    assertEverywhere("returns", 1);
    assertEverywhere("leaves", 1, 2);
    assertEverywhere("arrives");
    assertEverywhere("newborn");
    assertEverywhere(unborn);
    drill.confirm("south", single("keyed", 1).withIdempotencyKey("once"));
    assertEverywhere("keyed", 1);
  }

  @Test
  void anActorThatMovedToTheLostRegionLaterIsFoundInTheBackupOfWhereItWas() {
    drill.confirm("east", single("ana", 1));
    BackupFolder backup = drill.backUp(folder);
    drill.confirm("west", single("ana", 2).withMoveHere());
    drill.region("west").destroy();
    drill.declareLost("west");

    assertThat(drill.restore("south", backup)).isEqualTo(new Restore.Tally(1, 0, 0));

    assertThat(drill.confirm("south", single("ana", 3))).containsExactly(1L, 3L);
  }

  @Test
  void copiesGoBackWithTheirSequencerAndTheirWaitingUpdatesApplyOnce() {
    drill.confirm("west", multi("saved", 1));
    drill.confirm("east", multi("saved", 2));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.confirm("east", multi("saved", 3));
    drill.confirm("south", multi("saved", 4));
    drill.confirm("west", multi("unsaved", 1));
    drill.confirm("south", multi("unsaved", 2));
    drill.world.runForMs(1000);
    drill.region("west").destroy();
    List<Answer> waiting = drill.call("east", multi("saved", 5));
    drill.declareLost("west");

    drill.restore("east", backup);

    drill.world.runForMs(10_000);
    assertThat(waiting.getLast()).isInstanceOf(Answer.Confirmed.class);
    for (String region : List.of("south", "east")) {
      assertThat(drill.confirm(region, cached("saved"))).containsExactly(1L, 2L, 5L);
      assertThat(drill.confirm(region, cached("unsaved"))).isEmpty();
    }
    assertThat(drill.confirm("south", multi("saved", 6))).containsExactly(1L, 2L, 5L, 6L);
    assertThat(drill.confirm("south", multi("unsaved", 3))).containsExactly(3L);
  }

  @Test
  void aNewIncarnationsUpdatesAreNotTakenForRepeatsOfTheOldOnes() {
    drill.confirm("east", multi("lobby", 1));
    drill.confirm("west", multi("lobby", 2));
    BackupFolder backup = drill.backUp(folder, "west");
    List<Answer> late = drill.call("west", multi("lobby", 3));
    drill.world.runForMs(2000);
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.rejoin("west");

    drill.restore("west", backup);

    assertThat(drill.confirm("west", multi("lobby", 4))).containsExactly(1L, 2L, 3L, 4L);
    List<Answer> told = new ArrayList<>();
    drill
        .client("west")
        .caller()
        .inquire(requireNonNull(((Answer.Tentative) late.getFirst()).receipt()).token(), told::add);
    drill.world.runForMs(2000);
    assertThat(told).singleElement().isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void anActorOnItsWayToTheLostRegionLosesNothing() {
    drill.confirm("east", single("ana", 1));
    drill.client("west").caller().call(single("ana", 2).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    drill.region("west").destroy();
    drill.declareLost("west");

    assertThat(drill.restore("south")).isEqualTo(new Restore.Tally(1, 0, 0));

    assertThat(drill.confirm("east", single("ana", 3))).containsExactly(1L, 3L);
  }

  @Test
  void noActorMovesWhileARestoreIsUnfinished() {
    drill.confirm("east", single("ana", 1));
    drill.region("west").destroy();
    drill.declareLost("west");
    SimLinks.Cut cut = (from, to) -> from.name().equals("operator") && to.region().equals("south");
    drill.cluster.links().add(cut);
    assertThatThrownBy(() -> drill.restore("east")).hasMessageContaining("repeat the command");

    assertThat(drill.confirm("south", single("ana", 2).withMoveHere())).containsExactly(1L, 2L);
    assertThat(drill.cluster.count(HostStats.Event.HANDOVER_STARTED)).isZero();

    drill.cluster.links().remove(cut);
    drill.restore("east");
    drill.confirm("south", single("ana", 3).withMoveHere());
    assertThat(drill.cluster.count(HostStats.Event.HANDOVER_STARTED)).isOne();
  }

  @Test
  void aRegionThatWasOnlyCutOffCannotComeBackWithItsActors() {
    List.of("ana", "bo").forEach(key -> drill.confirm("west", single(key, 1)));
    drill.client("south").caller().call(single("ana", 2).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    SimLinks.Cut out = drill.silence("west", "east", "south");
    List<SimLinks.Cut> in = List.of(drill.silence("east", "west"), drill.silence("south", "west"));
    drill.declareLostUnfenced("west");
    drill.restore("east");
    assertThat(drill.confirm("west", single("bo", 2)))
        .as("it cannot know yet")
        .containsExactly(1L, 2L);

    // It is heard again, and repeats its handover, before it hears that it is lost.
    drill.cluster.links().remove(out);
    drill.world.runForMs(10_000);
    assertThat(drill.confirm("east", single("ana", 3))).containsExactly(3L);
    assertThat(drill.confirm("south", single("ana", 4))).containsExactly(3L, 4L);
    in.forEach(drill.cluster.links()::remove);
    drill.world.runForMs(10_000);

    assertThat(drill.call("west", single("bo", 3)).getLast()).isInstanceOf(Answer.Refused.class);
    drill.region("west").nodes().forEach(SimNode::crash);
    drill.region("west").nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    assertThat(drill.region("west").nodes()).noneMatch(SimNode::ready);
    assertThat(drill.confirm("south", single("bo", 4))).containsExactly(4L);
  }

  @Test
  void aHintAtAHandoverThatNeverCameDoesNotStrandTheActor() {
    drill.confirm("west", single("ana", 1));
    drill.confirm("east", single("ana", 2));
    drill.client("south").caller().call(single("ana", 3).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    drill.silence("west", "south");
    drill.call("east", single("ana", 4));
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.rejoin("north");

    drill.restore("north");

    assertThat(drill.confirm("east", single("ana", 5))).containsExactly(5L);
    assertThat(drill.confirm("south", single("ana", 6))).containsExactly(5L, 6L);
  }

  @Test
  void ofBackupsTakenAtDifferentTimesTheLaterGenerationWins() {
    drill.confirm("west", single("ana", 1));
    BackupFolder west = drill.backUp(folder.resolve("west"), "west");
    drill.confirm("south", single("ana", 2).withMoveHere());
    drill.confirm("south", single("bo", 1));
    BackupFolder south = drill.backUp(folder.resolve("south"), "south");
    Drill next = new Drill(2, "tern-2", 3, "west", "south");
    next.giveUp("east");
    assertThat(next.call("west", single("bo", 7)).getLast())
        .as("before the restore")
        .isInstanceOf(Answer.Refused.class);

    assertThat(next.restore("west", west, south)).isEqualTo(new Restore.Tally(2, 0, 0));

    assertThat(next.confirm("west", single("ana", 3))).containsExactly(1L, 2L, 3L);
    assertThat(next.confirm("west", single("bo", 2))).containsExactly(1L, 2L);
    next.silence("west", "south");
    next.world.runForMs(3000);
    assertThat(next.confirm("south", single("ana", 4)))
        .as("in the region of its own name")
        .hasSize(4);
  }

  @Test
  void aSurvivorWithNoDirectoryCanBeBackedUpAndLosesNothing() {
    drill.confirm("west", single("ana", 1));
    BackupFolder all = drill.backUp(folder.resolve("all"));
    drill.confirm("east", single("bo", 1));
    drill.silence("west", "east");
    drill.silence("south", "east");
    assertThatThrownBy(() -> drill.declareLost("west")).hasMessageContaining("directory");
    BackupFolder east = drill.backUp(folder.resolve("east"), "east");
    Drill next = new Drill(2, "tern-2", 3, "east");

    next.restore("east", all, east);

    assertThat(next.confirm("east", single("ana", 2))).containsExactly(1L, 2L);
    assertThat(next.confirm("east", single("bo", 2))).containsExactly(1L, 2L);
  }

  @Test
  void anHeirThatIsLostInTurnIsRestoredFromTheOlderBackup() {
    drill.confirm("west", single("ana", 1));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.rejoin("north");
    drill.restore("north", backup);
    drill.confirm("east", single("ana", 2));
    drill.region("north").destroy();
    drill.declareLost("north");

    drill.giveUp("north");
    drill.restore("south", backup);

    assertThat(drill.confirm("east", single("ana", 3))).containsExactly(1L, 3L);
  }

  @Test
  void ofTwoRestoresAtOnceNeitherForksAnActor() {
    List<String> keys = IntStream.range(0, 60).mapToObj(i -> "key-" + i).toList();
    keys.forEach(key -> drill.confirm("west", single(key, 1)));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.declareLost("west");

    CompletableFuture<Restore.Tally> first = drill.beginRestore("south", backup);
    drill.world.runForMs(1500);
    drill.restore("east", backup);

    assertThatThrownBy(() -> drill.await(first)).hasMessageContaining("nother restore");
    for (String key : keys) {
      drill.confirm("south", single(key, 2));
      assertThat(drill.confirm("east", single(key, 3))).containsExactly(1L, 2L, 3L);
    }
  }

  @Test
  void aNewClusterRefusesTheBackupsOfTwoClustersTogetherThoughTheyHaveOneName() {
    Drill other = new Drill(2, "tern", 0, "east", "west");
    drill.confirm("west", single("ana", 1));
    other.confirm("west", single("ana", 7));
    other.confirm("west", single("ana", 8));
    other.confirm("west", single("bo", 9));
    BackupFolder ours = drill.backUp(folder.resolve("ours"));
    BackupFolder theirs = other.backUp(folder.resolve("theirs"));
    Drill next = new Drill(3, "tern-2", 3, "east");

    assertThatThrownBy(() -> next.restore("east", ours, theirs))
        .hasMessageContainingAll("ours", "theirs", "different clusters");

    next.restore("east", ours);
    assertThat(next.confirm("east", single("ana", 2))).containsExactly(1L, 2L);
    assertThat(next.confirm("east", single("bo", 2))).containsExactly(2L);
  }

  @Test
  void aRestoreThatWasCutShortGoesOnOnlyFromBackupsOfTheSameCluster() {
    Drill other = new Drill(2, "tern", 0, "east", "west");
    drill.confirm("west", single("ana", 1));
    other.confirm("west", single("bo", 9));
    BackupFolder ours = drill.backUp(folder.resolve("ours"));
    BackupFolder oursAgain = drill.backUp(folder.resolve("ours-again"), "west");
    BackupFolder theirs = other.backUp(folder.resolve("theirs"));
    Drill next = new Drill(3, "tern-2", 3, "east", "west");

    // Each attempt overtakes the one before it. One with no backups must not clear the way.
    for (BackupFolder[] given : new BackupFolder[][] {{ours}, {}}) {
      CompletableFuture<Restore.Tally> cutShort = next.beginRestore("east", given);
      next.world.runForMs(1000);
      assertThat(cutShort).isNotDone();
      CompletableFuture<Restore.Tally> mixed = next.beginRestore("east", theirs);
      next.world.runForMs(1000);
      assertThat(mixed).isCompletedExceptionally();
      assertThat(mixed.exceptionNow()).hasMessageContainingAll("theirs", "another cluster");
    }
    next.giveUp("east", "south");
    next.restore("east", oursAgain);

    assertThat(next.confirm("east", single("ana", 2))).containsExactly(1L, 2L);
    assertThat(next.confirm("east", single("bo", 2))).containsExactly(2L);
  }

  @Test
  void whatCouldDoHarmIsRefused() throws IOException {
    BackupFolder backup = drill.backUp(folder, "west");
    assertThatThrownBy(() -> drill.backUp(folder)).hasMessageContaining("not empty");
    assertThatThrownBy(() -> drill.declareLost("west")).hasMessageContaining("west answers");
    assertThatThrownBy(() -> drill.restore("east", backup))
        .hasMessageContaining("declare it lost first");
    assertThatThrownBy(() -> new Drill(2, "tern", 3, "east").restore("east", backup))
        .hasMessageContaining("has the name of the old");
    assertThatThrownBy(() -> new Drill(2, "tern-2", 1, "east").restore("east", backup))
        .hasMessageContaining("former_regions = 3");
    drill.region("south").destroy();
    drill.declareLost("south");

    SimRegion atOldAddresses = drill.cluster.start(Drill.shape("south"));
    drill.world.runForMs(10_000);
    assertThat(atOldAddresses.nodes()).noneMatch(SimNode::ready);

    for (String name : List.of("shard-0517.gz", "manifest")) {
      byte[] whole = Files.readAllBytes(folder.resolve(name));
      byte[] flipped = whole.clone();
      flipped[whole.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1), new byte[0])) {
        Files.write(folder.resolve(name), damaged);
        assertThatThrownBy(backup::verify).hasMessageContaining(name + " is damaged");
      }
      Files.delete(folder.resolve(name));
      assertThatThrownBy(backup::verify).isInstanceOf(RecoveryFailed.class);
      Files.write(folder.resolve(name), whole);
    }
    assertThat(backup.verify().regionNames()).containsExactly("west");
  }

  /** Each region appends in turn, so a second life of the actor would show as a gap. */
  private void assertEverywhere(String key, long... survived) {
    List<Long> expected = new ArrayList<>(LongStream.of(survived).boxed().toList());
    for (String region : drill.regionNames()) {
      expected.add(100L + expected.size());
      assertThat(drill.confirm(region, single(key, expected.getLast())))
          .as(key)
          .isEqualTo(expected);
    }
  }

  private static Request single(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }

  private static Request multi(String key, long tag) {
    return MultiProbeRef.Requests.append(key, tag, 0);
  }

  private static Request cached(String key) {
    return MultiProbeRef.Requests.look(key).withView(View.CONFIRMED);
  }
}
