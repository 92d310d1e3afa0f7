package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task's log goes back with its actor, while the actors that it updated do not. */
final class ForgottenTaskTest {
  private static final long MINUTE_MS = 60_000;

  private final Drill drill = new Drill(11, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @BeforeEach
  void settleTheCalleesInTheEast() {
    drill.confirm("east", SingleProbeRef.Requests.look("bo").withMoveHere());
    drill.confirm("east", MultiProbeRef.Requests.append("lobby", 1, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"in the backup", "in no backup", "minted, and in no backup"})
  void aRepeatMakesNoCallWhereverItsActorGoes(String actor) {
    String key = actor.startsWith("minted") ? drill.client("west").caller().mintKey() : "ana";
    if (actor.equals("in the backup")) {
      drill.confirm("west", SingleProbeRef.Requests.look(key).withMoveHere());
    }
    BackupFolder backup = drill.backUp(folder, "west");
    Request task = relay(key, 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    loseTheWest();
    drill.restore("south", backup);

    assertForgotten(drill.call("east", task));
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.world.runForMs(14 * MINUTE_MS);
    assertForgotten(drill.call("south", task));
    assertThat(drill.confirm("east", SingleProbeRef.Requests.look(key).withMoveHere())).isEmpty();
    assertForgotten(drill.call("east", task));

    assertCalleesUpdatedOnce(drill);
  }

  /** G162. */
  @Test
  void norDoesOneWhoseActorOnlyALostDirectoryKnew() {
    BackupFolder backup = drill.backUp(folder, "west");
    Request task = relay("ana", 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    loseTheWest();
    drill.restore("south", backup);
    drill.world.runForMs(3000);
    drill.cluster.directory().loseAll();
    drill.world.runForMs(5000);

    assertForgotten(drill.call("east", task));
    assertCalleesUpdatedOnce(drill);
  }

  /** G162. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfOldDisksOfTheDirectoryLackOnlyThatName(boolean afterTheRestore) {
    BackupFolder backup = drill.backUp(folder, "west");
    drill.world.runForMs(3000);
    long copiedNanos = drill.world.nanos();
    Request task = relay("ana", 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    drill.region("west").destroy();
    if (!afterTheRestore) {
      drill.cluster.directory().goBackTo(copiedNanos);
      drill.world.runForMs(5000);
    }
    drill.declareLost("west");
    drill.restore("south", backup);
    drill.world.runForMs(3000);
    if (afterTheRestore) {
      drill.cluster.directory().goBackTo(copiedNanos);
    }
    drill.world.runForMs(5000);

    assertForgotten(drill.call("east", task));
    assertCalleesUpdatedOnce(drill);
  }

  @Test
  void norDoesOneWhoseActorStartsAfreshAtTheHeirOfALeavingHeir() {
    Request task = relay(drill.client("west").caller().mintKey(), 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    loseTheWest();
    drill.restore("south");
    drill.region("south").nodes().getFirst().requestLeave("east");
    drill.world.runForMs(500);

    assertForgotten(drill.call("south", task));

    assertCalleesUpdatedOnce(drill);
  }

  @Test
  void norOneWhoseActorStartsAfreshBecauseAnotherRegionAskedForIt() {
    Request task = relay("ana", 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    loseTheWest();
    drill.restore("south");
    drill.confirm("east", SingleProbeRef.Requests.look("ana").withMoveHere());

    assertForgotten(drill.call("east", task));

    assertCalleesUpdatedOnce(drill);
  }

  @Test
  void norDoesTheOwnRetryOfAPatientClient() {
    drill.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    drill.confirm("east", SingleProbeRef.Requests.look("ana"));
    drill.confirm("west", SingleProbeRef.Requests.look("bo"));
    SimClient patient =
        drill.region("east").connect(CallerSettings.defaults().withRetries(1500, 20, 5000, false));
    drill.world.runForMs(2000);
    List<Answer> answers = new ArrayList<>();
    patient.caller().call(relay("ana", 10), answers::add);
    while (drill.confirm("east", lookAtLobby()).size() < 2) {
      drill.world.runForMs(1);
    }
    loseTheWest();
    drill.restore("south");

    assertThat(drill.world.runUntil(() -> !answers.isEmpty(), 3 * MINUTE_MS)).isTrue();
    assertCalleesUpdatedOnce(drill);
    assertForgotten(answers);
  }

  @Test
  void norDoesAFirstAttemptThatWasHeldUpWhileItsRetryRan() {
    drill.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    drill.confirm("east", SingleProbeRef.Requests.look("ana"));
    drill.confirm("west", SingleProbeRef.Requests.look("bo"));
    // Routes date a call by their own process's monotonic clock.
    SimProcess sender = drill.client("east").process();
    Network network = drill.cluster.internet().bind(sender, new Address("east", "sender", 0, 0));
    List<Message> sent = new ArrayList<>();
    Network holding =
        new Network() {
          @Override
          public Peer peer(Address address) {
            return message -> {
              sent.add(message);
              return sent.size() == 1 || network.peer(address).send(message);
            };
          }

          @Override
          public void listen(Protocol protocol, Receiver receiver) {
            network.listen(protocol, receiver);
          }

          @Override
          public void onDisconnect(Consumer<Address> listener) {}
        };
    Routes routes = drill.client("east").routes();
    CallerSettings settings = CallerSettings.defaults().withRetries(500, 3, 10, false);
    new Caller(sender.newLoop(), holding, routes, settings).call(relay("ana", 10), _ -> {});
    drill.world.runForMs(5000);
    assertCalleesUpdatedOnce(drill);
    loseTheWest();
    drill.restore("south");

    CallMessage.Call first = (CallMessage.Call) sent.getFirst();
    network.peer(requireNonNull(routes.owner(first.actor().shard()))).send(first);
    drill.world.runForMs(5000);

    assertThat(drill.confirm("east", SingleProbeRef.Requests.look("ana"))).isEmpty();
    assertCalleesUpdatedOnce(drill);
  }

  @Test
  void norOneInANewClusterWhoseBackupsHoldTheUpdatesAndNotTheActor() {
    Request task = relay("ana", 10).withIdempotencyKey("once");
    assertConfirmed(drill.call("west", task));
    BackupFolder backup = drill.backUp(folder, "east");
    Drill next = new Drill(12, "tern-2", 3, "east", "west");
    next.giveUp("west", "south");
    next.restore("east", backup);

    next.rejoin("north");

    assertForgotten(next.call("north", task));
    next.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    assertForgotten(next.call("west", task));

    assertCalleesUpdatedOnce(next);
  }

  @Test
  void aTaskWithNoKeyRunsAtOnceAndOneWithAKeyWhenNoRepeatCanCome() {
    drill.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    loseTheWest();
    drill.restore("south");

    assertConfirmed(drill.call("south", relay("ana", 10)));
    drill.world.runForMs(15 * MINUTE_MS);
    assertConfirmed(drill.call("south", relay("ana", 20).withIdempotencyKey("new")));
  }

  /** The restore may have taken its log back, so the shard must not go on from there. */
  @Test
  void oneThatABackupCaughtHalfWayIsListedAndMakesNoCall() {
    drill.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    drill
        .cluster
        .links()
        .add(
            (from, to) ->
                from.region().equals("west")
                    && to.region().equals("east")
                    && to.role() == SimProcess.Role.NODE);
    assertThat(drill.call("west", relay("ana", 10))).first().isInstanceOf(Answer.InDoubt.class);
    BackupFolder backup = drill.backUp(folder, "west");
    loseTheWest();
    drill.restore("south", backup);
    drill.world.runForMs(MINUTE_MS);

    assertThat(drill.region("south").nodes().stream().flatMap(it -> it.stuckTasks().stream()))
        .extracting(StuckTask::reason)
        .singleElement()
        .asString()
        .contains("has been restored");
    assertThat(drill.confirm("south", SingleProbeRef.Requests.look("ana"))).containsExactly(10L);
    assertThat(drill.confirm("east", SingleProbeRef.Requests.look("bo"))).isEmpty();
  }

  private void loseTheWest() {
    drill.region("west").destroy();
    drill.declareLost("west");
  }

  private static void assertCalleesUpdatedOnce(Drill in) {
    assertThat(in.confirm("east", SingleProbeRef.Requests.look("bo"))).containsExactly(11L);
    assertThat(in.confirm("east", lookAtLobby())).containsExactly(1L, 12L);
  }

  private static void assertConfirmed(List<Answer> answers) {
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  private static void assertForgotten(List<Answer> answers) {
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Answer.InDoubt.class, it -> assertThat(it.reason()).contains("may have forgotten"));
  }

  private static Request lookAtLobby() {
    return MultiProbeRef.Requests.look("lobby").withView(View.LATEST);
  }

  private static Request relay(String key, long tag) {
    return SingleProbeRef.Requests.relay(key, tag, "bo", "lobby");
  }
}
