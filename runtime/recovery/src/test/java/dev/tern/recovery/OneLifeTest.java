package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimProcess.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which a restore could leave an actor with two lives, or none. */
final class OneLifeTest {
  private final Drill drill = new Drill(3, "tern", 0, "east", "west", "south", "north");

  @TempDir Path folder;

  @Test
  void aNewClusterNeverGivesAwayANameOfWhichItsBackupHasOnlyAPointer() {
    drill.confirm("south", append("bo", 1));
    drill.confirm("north", append("bo", 2).withMoveHere());
    drill.world.runForMs(2000);
    BackupFolder backup = drill.backUp(folder, "south");

    Drill next = new Drill(4, "tern-2", 4, "east", "west", "south");
    next.giveUp("east", "west", "north");
    assertThat(next.restore("south", backup)).isEqualTo(new Restore.Tally(0, 0, 1));

    assertOneLife(next, "bo", List.of(), "west", "south", "east", "west");
  }

  @Test
  void aBackupThatANewClusterWentWithoutCannotBeUsedInALaterRestore() {
    drill.confirm("west", append("bo", 1));
    BackupFolder ofWest = drill.backUp(folder.resolve("west"), "west");
    BackupFolder ofEast = drill.backUp(folder.resolve("east"), "east");
    Drill next = new Drill(4, "tern-2", 4, "east", "west", "south");
    next.giveUp("west", "south", "north");
    next.restore("south", ofEast);
    next.confirm("east", append("bo", 2));
    next.region("south").destroy();
    next.declareLost("south");

    assertThatThrownBy(() -> next.restore("west", ofEast, ofWest))
        .hasMessageStartingWith(ofWest.path().toString())
        .hasMessageContaining("Leave it out");

    next.restore("west", ofEast);
    assertOneLife(next, "bo", List.of(2L), "west", "east");
  }

  @Test
  void aLeaveThatIsAskedOfTheHeirWaitsForTheRestoreAndThenTakesItsPointersAlong() {
    List<String> keys =
        Stream.generate(drill.client("west").caller()::mintKey)
            .filter(key -> ActorId.of(SingleProbeType.INSTANCE.id(), key).shard() > 700)
            .limit(5)
            .toList();
    keys.forEach(key -> drill.confirm("east", append(key, 1).withMoveHere()));
    // An actor of its own keeps the heir from having left before the restore is through.
    drill.confirm("north", append("anchor", 1));
    loseWest();

    CompletableFuture<Restore.Tally> restore = drill.beginRestore("north");
    drill.world.runForMs(1000);
    drill.region("north").nodes().getLast().requestLeave("south");
    assertThat(drill.world.runUntil(() -> drill.region("north").is(Standing.LEAVING), 2000))
        .isTrue();
    assertThat(restore).isNotDone();
    drill.await(restore);
    assertThat(drill.world.runUntil(() -> drill.region("north").is(Standing.LEFT), 60_000))
        .isTrue();
    drill.world.runForMs(3000);
    drill.region("north").destroy();

    keys.forEach(key -> assertOneLife(drill, key, List.of(1L), "south", "east"));
  }

  @Test
  void theHeirsOfTwoLossesDoNotBothCreateAnActorThatPassedThroughBoth() {
    String key = drill.client("south").caller().mintKey();
    drill.confirm("west", append(key, 1).withMoveHere());
    loseWest();
    drill.restore("north");
    drill.region("south").destroy();
    drill.declareLost("south");
    drill.restore("east");

    assertOneLife(drill, key, List.of(), "east", "north", "east");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirThatHasItselfHeardOfAHandoverThatNeverCameCreatesTheActor(boolean minted) {
    String key = minted ? drill.client("west").caller().mintKey() : "bo";
    drill.confirm("west", append(key, 1));
    drill.client("south").caller().call(append(key, 2).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    drill.silence("west", "south");
    drill.call("east", append(key, 3));
    loseWest();
    drill.restore("east");

    assertOneLife(drill, key, List.of(), "east", "south", "north");
  }

  /** The pull names the heir as the first owner, and so hides that the trail passes a loss. */
  @Test
  void anActorThatAPullMakesTheHeirCreateOutranksTheHintsOfItsFormerLife() {
    drill.rejoin("abroad");
    drill.confirm("west", append("bo", 1));
    drill.confirm("east", append("bo", 2));
    drill.client("south").caller().call(look("bo").withMoveHere(), _ -> {});
    awaitHandover();
    drill.silence("west", "south");
    drill.call("abroad", look("bo"));
    loseWest();
    drill.restore("north");

    assertThat(drill.confirm("east", append("bo", 3).withMoveHere())).containsExactly(3L);
    assertOneLife(drill, "bo", List.of(3L), "north", "south", "abroad", "east");
  }

  @Test
  void orphansThatALeaversJournalsWaitForAreCreatedAtItsHeir() {
    List<String> keys = Stream.generate(drill.client("west").caller()::mintKey).limit(40).toList();
    keys.forEach(key -> drill.confirm("west", MultiProbeRef.Requests.append(key, 1, 0)));
    loseWest();
    List<List<Answer>> calls =
        keys.stream()
            .map(it -> drill.call("north", MultiProbeRef.Requests.append(it, 2, 0)))
            .toList();
    CompletableFuture<Restore.Tally> restore = drill.beginRestore("north");
    drill.world.runForMs(1000);
    drill.region("north").nodes().getLast().requestLeave("south");
    // The heir hears of the orphans before it has been given their pointers.
    drill.cluster.internet().loseIf(it -> it instanceof ShardEnvelope sent && bearsPointers(sent));
    drill.await(restore);
    drill.world.runForMs(5000);
    drill.cluster.internet().loseIf(_ -> false);

    assertThat(drill.world.runUntil(() -> drill.region("north").is(Standing.LEFT), 60_000))
        .isTrue();
    assertThat(calls).allMatch(it -> it.getLast() instanceof Answer.Confirmed);
  }

  @Test
  void anHeirThatCrashesWhileItCreatesAnOrphanCreatesItAgain() {
    drill.confirm("west", append("bo", 1));
    loseWest();
    drill.restore("north");
    drill.commitsVanish = true;
    drill.call("north", look("bo"));
    drill.region("north").nodes().forEach(SimNode::crash);
    drill.commitsVanish = false;
    drill.region("north").nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);

    assertOneLife(drill, "bo", List.of(), "north", "east", "south");
  }

  /** Had it arrived in between, neither survey would show the actor. */
  @Test
  void aHandoverBetweenSurvivorsIsSeenThoughItsReceiverIsSurveyedBeforeItsSender() {
    ActorId actor = ActorId.of(SingleProbeType.INSTANCE.id(), "bo");
    drill.confirm("south", append("bo", 1));
    drill.world.runForMs(1000);
    drill.client("north").caller().call(look("bo").withMoveHere(), _ -> {});
    awaitHandover();
    SimLinks.Cut handoverHeld =
        (from, to) ->
            from.role() == SimProcess.Role.NODE
                && from.region().equals("south")
                && to.region().equals("north");
    drill.cluster.links().add(handoverHeld);
    loseWest();
    List<Runnable> survey = new ArrayList<>();
    drill.slowScan = new Drill.SlowRead(actor, survey);
    CompletableFuture<Restore.Tally> restore = drill.beginRestore("east");
    assertThat(drill.world.runUntil(() -> !survey.isEmpty(), 60_000)).isTrue();
    drill.slowScan = null;

    drill.world.runForMs(1000);
    drill.cluster.links().remove(handoverHeld);
    drill.world.runForMs(4000);
    survey.forEach(Runnable::run);
    drill.await(restore);
    drill.world.runForMs(5000);

    assertOneLife(drill, "bo", List.of(1L), "east", "north", "south");
  }

  /** Were the first to end, actors would move and be created while the second still installs. */
  @Test
  void anActorOnItsWayToALeaverWhoseHeirIsLostIsNotCreatedAfresh() {
    SimLinks.Cut cut = holdBoOnHisWayToALeaverWhoseHeirIsLost();

    drill.call("east", SingleProbeRef.Requests.look("bo"));
    drill.cluster.links().remove(cut);
    drill.world.runForMs(10_000);

    assertOneLife(drill, "bo", List.of(1L), "east", "west");
  }

  @Test
  void andComesFromABackupIfItsSenderIsLostToo() {
    holdBoOnHisWayToALeaverWhoseHeirIsLost();
    BackupFolder backup = drill.backUp(folder, "west");
    loseWest();

    drill.restore("east", backup);

    assertOneLife(drill, "bo", List.of(1L), "east");
  }

  @Test
  void ofTwoRestoresIntoOneHeirOnlyTheLaterCanEnd() {
    loseWest();
    CompletableFuture<Restore.Tally> first = drill.beginRestore("south");
    drill.world.runForMs(2000);
    drill.restore("south");

    assertThat(first).isCompletedExceptionally();
    assertThatThrownBy(() -> drill.await(first)).hasMessageContaining("nother restore");
  }

  @Test
  void anActorThatTheEarlierOfTwoRestoresWasStillLoadingIsNotPutBackByBoth() {
    drill.confirm("west", append("bo", 1));
    BackupFolder backup = drill.backUp(folder, "west");
    loseWest();
    List<Runnable> held = new ArrayList<>();
    drill.slowRead = new Drill.SlowRead(ActorId.of(SingleProbeType.INSTANCE.id(), "bo"), held);
    var _ = drill.beginRestore("east", backup);
    assertThat(drill.world.runUntil(() -> !held.isEmpty(), 60_000)).isTrue();
    drill.slowRead = null;

    drill.restore("south", backup);
    held.forEach(Runnable::run);
    drill.world.runForMs(2000);

    assertOneLife(drill, "bo", List.of(1L), "south", "east", "south");
  }

  @Test
  void aBackupListsARegionThatJoinedBetweenItsStartAndItsCut() {
    CompletableFuture<BackupManifest> backup = drill.beginBackup(new BackupFolder(folder), "west");
    assertThat(drill.world.runUntil(() -> !drill.backupProgress.isEmpty(), 5000)).isTrue();
    SimLinks.Cut operatorAlone = (from, _) -> from.name().endsWith("operator");
    drill.cluster.links().add(operatorAlone);
    drill.rejoin("abroad");
    assertThat(backup).isNotDone();
    drill.cluster.links().remove(operatorAlone);

    assertThat(drill.await(backup).topology().regions()).hasSize(5);
  }

  @Test
  void ofTwoBackupsTheOneNamedAsNewerWinsWhateverTheirClocksSay() {
    drill.confirm("west", append("bo", 1));
    BackupFolder earlier = drill.backUp(folder.resolve("earlier"), "west");
    drill.confirm("west", append("bo", 2));
    drill.operator.stepWallClock(-3_600_000);
    BackupFolder later = drill.backUp(folder.resolve("later"), "west");
    loseWest();
    assertThatThrownBy(() -> drill.restore("east", earlier, later))
        .hasMessageContaining("--ignore-dates");
    drill.choices = Restore::ignoringDates;
    drill.restore("east", earlier, later);

    assertOneLife(drill, "bo", List.of(1L, 2L), "south", "east");
  }

  @Test
  void aBackupOfAllRegionsIsNotTakenOnTheWordOfAHostThatKnowsOfFewer() {
    Drill small = new Drill(5, "tern", 0, "east");
    small.staleTopology = small.cluster.directory().topology();
    SimLinks.Cut hostsApart =
        (from, to) -> !from.region().equals(to.region()) && !from.name().endsWith("-store");
    small.cluster.links().add(hostsApart);
    small.cluster.start(Drill.shape("west"));
    assertThat(
            small.world.runUntil(
                () -> small.cluster.directory().topology().regions().size() == 2, 20_000))
        .isTrue();
    small.silence("west", "east");

    assertThatThrownBy(() -> small.backUp(folder)).hasMessageContaining("which regions there are");
  }

  private static boolean bearsPointers(ShardEnvelope sent) {
    return sent.body() instanceof ShardMessage.Bequest it && !it.pointers().isEmpty();
  }

  /** He goes from the west to the south, which leaves to the north. The east takes that over. */
  private SimLinks.Cut holdBoOnHisWayToALeaverWhoseHeirIsLost() {
    drill.confirm("west", append("bo", 1));
    drill.confirm("south", append("anchor", 1));
    drill.client("south").caller().call(SingleProbeRef.Requests.look("bo").withMoveHere(), _ -> {});
    awaitHandover();
    SimLinks.Cut cut =
        (from, to) ->
            from.region().equals("west") && !to.region().equals("west") && to.role() == Role.NODE;
    drill.cluster.links().add(cut);
    drill.region("south").nodes().getFirst().requestLeave("north");
    drill.world.runUntil(() -> drill.region("south").is(Standing.LEAVING), 5000);
    drill.region("north").destroy();
    drill.declareLost("north");
    drill.restore("east");
    assertThat(drill.world.runUntil(() -> drill.region("south").is(Standing.LEFT), 120_000))
        .isTrue();
    drill.world.runForMs(3000);
    return cut;
  }

  private void awaitHandover() {
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
  }

  private void loseWest() {
    drill.world.runForMs(2000);
    drill.region("west").destroy();
    drill.declareLost("west");
  }

  /** Each region appends in turn, so a second life would show as a gap. */
  private static void assertOneLife(Drill in, String key, List<Long> survived, String... regions) {
    List<Long> expected = new ArrayList<>(survived);
    for (String region : regions) {
      expected.add(100L + expected.size());
      assertThat(in.confirm(region, append(key, expected.getLast()))).as(key).isEqualTo(expected);
    }
  }

  private static Request look(String key) {
    return SingleProbeRef.Requests.look(key);
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }
}
