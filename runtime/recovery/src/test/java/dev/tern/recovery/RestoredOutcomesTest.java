package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.CallDates;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions that survive remember calls that a restore has undone. None may be confirmed on that. */
final class RestoredOutcomesTest {
  private final Drill drill = new Drill(7, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @Test
  void aKeyedUpdateThatTheBackupLacksIsAppliedAgainAndOneThatItHoldsIsNot() {
    drill.confirm("south", keyed(1));
    BackupFolder backup = drill.backUp(folder, "south");
    drill.confirm("south", keyed(2));
    loseBoInTheWest();
    drill.giveUp("west");
    drill.restore("east", backup);

    assertThat(drill.confirm("south", keyed(1))).containsExactly(1L);
    assertThat(drill.confirm("south", keyed(2))).containsExactly(1L, 2L);
    assertThat(drill.confirm("east", keyed(2).withMoveHere())).containsExactly(1L, 2L);
    assertThat(log()).containsExactly(1L, 2L);
  }

  @Test
  void norIsAHeldAttemptWhoseOutcomeWasForgottenBeforeTheBackup() {
    Request held = keyed(1).withBornMs(drill.client("west").dateMs());
    drill.confirm("west", held);
    drill.world.runForMs(35 * 60_000);
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("east", backup);

    assertThat(drill.call("south", held)).containsExactly(CallDates.TOO_OLD);
    assertThat(drill.cluster.count(HostStats.Event.CALL_OLD_BY_CLOCK)).isZero();
    assertThat(log()).containsExactly(1L);
  }

  @Test
  void anActorThatStartsAfreshFindsNoOutcomesWhereItOnceLived() {
    drill.confirm("south", keyed(1));
    loseBoInTheWest();
    drill.restore("east");
    drill.confirm("south", append(5).withMoveHere());

    drill.confirm("south", keyed(1));
    assertThat(log()).containsExactly(5L, 1L);
  }

  /** These hosts have room in an actor's header for two clients, and keep the others apart. */
  @Test
  void theSameGoesForAClientThatTheHeaderHadNoRoomFor() {
    List.of(1L, 2L, 3L).forEach(this::callAsClient);
    BackupFolder backup = drill.backUp(folder, "south");
    callAsClient(4);
    loseBoInTheWest();
    drill.giveUp("west");
    drill.restore("east", backup);

    List.of(3L, 4L).forEach(this::callAsClient);
    assertThat(log()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aCopyDoesNotVouchForAVerdictFromBeforeItsSequencerWentBack() {
    Request undone = MultiProbeRef.Requests.append("lobby", 2, 0).withIdempotencyKey("undone");
    Request safe = MultiProbeRef.Requests.append("hall", 3, 0).withIdempotencyKey("safe");
    Request since = MultiProbeRef.Requests.append("lobby", 4, 0).withIdempotencyKey("since");
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 1, 0));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.confirm("east", undone);
    drill.confirm("east", safe);
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("south", backup);

    assertThat(drill.call("east", undone)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(drill.confirm("east", safe)).containsExactly(3L);
    assertThat(drill.confirm("east", since)).containsExactly(1L, 4L);
    assertThat(drill.confirm("east", since)).containsExactly(1L, 4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForThatOfANumberedKeyAndNorDoesItsHeir(boolean pooled) {
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 1, 0));
    BackupFolder backup = drill.backUp(folder, "west");
    Request undone = sendInTheSouth("lobby", 2, pooled);
    Request safe = sendInTheSouth("hall", 3, pooled);
    drill.confirm("south", undone);
    drill.confirm("south", safe);
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("east", backup);

    assertThat(drill.call("south", undone)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(drill.confirm("south", safe)).containsExactly(3L);
    Request since = sendInTheSouth("lobby", 4, pooled);
    assertThat(drill.confirm("south", since)).containsExactly(1L, 4L);
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    assertThat(drill.confirm("south", since)).containsExactly(1L, 4L);
    assertThat(drill.call("south", undone)).hasExactlyElementsOfTypes(Answer.InDoubt.class);

    drill.region("south").nodes().getFirst().requestLeave("east");
    assertThat(drill.world.runUntil(() -> drill.region("south").is(Topology.Standing.LEFT), 60_000))
        .isTrue();
    drill.world.runForMs(5000);
    assertThat(drill.confirm("east", since)).containsExactly(1L, 4L);
    assertThat(drill.call("east", undone)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
  }

  /** Returns the update to be confirmed, which is a repeat if it has been pooled. */
  private Request sendInTheSouth(String actor, int number, boolean pooled) {
    SimClient gateway = drill.client("south");
    NumberedKey key = gateway.keyOfPlayer(7, number);
    Request request = MultiProbeRef.Requests.append(actor, number, 0);
    if (!pooled) {
      return request.withIdempotencyKey(new NumberedKey(key.region(), 7, number, 1).text());
    }
    gateway.callFresh(
        request.withIdempotencyKey(key.text()), gateway.caller().newStream(), _ -> {});
    drill.world.runForMs(1000);
    return request.withIdempotencyKey(key.text());
  }

  @Test
  void aVerdictFromAfterTheRestoreStillHoldsAtAnHeirAndAtANamesake() {
    Request since = MultiProbeRef.Requests.append("lobby", 2, 0).withIdempotencyKey("since");
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 1, 0));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("east", backup);
    drill.confirm("south", since);
    drill.region("south").nodes().getFirst().requestLeave("east");
    assertThat(drill.world.runUntil(() -> drill.region("south").is(Standing.LEFT), 60_000))
        .isTrue();
    drill.region("south").destroy();
    drill.rejoin("south");

    assertThat(drill.confirm("east", since)).containsExactly(1L, 2L);
    assertThat(drill.confirm("south", since)).containsExactly(1L, 2L);
  }

  @Test
  void aTaskIsNotConfirmedAgainOnceOneOfItsUpdatesMayHaveBeenUndone() {
    Request task =
        SingleProbeRef.Requests.relay("ana", 10, "bo", "lobby").withIdempotencyKey("old");
    Request later =
        SingleProbeRef.Requests.relay("ana", 20, "bo", "lobby").withIdempotencyKey("new");
    drill.confirm("west", append(1));
    BackupFolder backup = drill.backUp(folder, "west");
    assertThat(drill.call("east", task)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    loseBoInTheWest();
    drill.restore("east", backup);

    assertThat(drill.call("east", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(drill.call("east", later)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(drill.call("east", later)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(log()).containsExactly(1L, 21L);
  }

  @Test
  void norIsOneThatWaitedThroughTheRestoreForItsLastUpdate() {
    Request task =
        SingleProbeRef.Requests.relay("ana", 10, "bo", "lobby").withIdempotencyKey("slow");
    drill.confirm("west", append(1));
    drill.confirm("south", MultiProbeRef.Requests.append("lobby", 1, 0));
    drill.region("south").destroy();
    assertThat(drill.call("east", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(log()).containsExactly(1L, 11L);
    drill.region("west").destroy();
    drill.declareLost("south");
    drill.declareLost("west");

    var restore = drill.beginRestore("east");
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      drill.client("east").caller().call(task, answers::add);
      drill.world.runForMs(500);
    }

    assertThat(restore).isCompleted();
    assertThat(log()).isEmpty();
    assertThat(answers).isNotEmpty().hasOnlyElementsOfType(Answer.InDoubt.class);
  }

  private void loseBoInTheWest() {
    drill.confirm("west", append(99).withMoveHere());
    drill.world.runForMs(2000);
    drill.region("west").destroy();
    drill.declareLost("west");
  }

  private void callAsClient(long client) {
    List<Answer> answers = new ArrayList<>();
    drill
        .client("south")
        .caller()
        .call(append(client), CallId.numbered(client, 1), 0, answers::add);
    drill.world.runForMs(2000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  private List<Long> log() {
    return drill.confirm("east", SingleProbeRef.Requests.look("bo"));
  }

  private static Request keyed(long tag) {
    return append(tag).withIdempotencyKey("update-" + tag);
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("bo", tag, 0);
  }
}
