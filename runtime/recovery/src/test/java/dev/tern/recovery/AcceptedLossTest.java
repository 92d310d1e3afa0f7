package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A loss that an older release accepted has taken a task's log, and not the actor that the task
 * updated.
 */
final class AcceptedLossTest {
  private static final long MINUTE_MS = 60_000;

  private final Drill drill = new Drill(11, "tern", 0, "east");
  private final Request task = relay(10).withIdempotencyKey("once");

  @Test
  void itsRepeatMakesNoCall() {
    runTheTaskAndLoseItsLogAfter(0);
    assertThat(drill.call("east", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);

    assertThat(updatesOfBo("east")).containsExactly(11L);
  }

  @Test
  void norInARegionThatJoinsAndAsksForTheActor() {
    runTheTaskAndLoseItsLogAfter(0);
    drill.rejoin("west");

    drill.call("west", SingleProbeRef.Requests.look("ana").withMoveHere());
    drill.call("west", task);

    assertThat(updatesOfBo("west")).containsExactly(11L);
  }

  @Test
  void aLeaveWaitsUntilNoRepeatCanComeAndThenKeyedTasksRunAgain() {
    runTheTaskAndLoseItsLogAfter(0);
    drill.rejoin("west");
    drill.region("east").nodes().getFirst().requestLeave("west");
    drill.world.runForMs(MINUTE_MS);
    drill.call("west", task);
    assertThat(updatesOfBo("west")).containsExactly(11L);

    assertThat(drill.world.runUntil(() -> drill.region("east").is(Standing.LEFT), 17 * MINUTE_MS))
        .isTrue();
    drill.world.runForMs(3000);
    assertThat(drill.call("west", relay(20).withIdempotencyKey("another")))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  /** What it read after that step may have changed, and would lead it to other actors. */
  @Test
  void oneWhoseLogLostOnlyItsEndDoesNotRunOn() {
    runTheTaskAndLoseItsLogAfter(1);

    assertThat(drill.call("east", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
  }

  @Test
  void norOnceItsActorHasMoved() {
    runTheTaskAndLoseItsLogAfter(1);
    drill.world.runForMs(16 * MINUTE_MS);
    drill.rejoin("west");
    drill.confirm("west", SingleProbeRef.Requests.look("ana").withMoveHere());

    assertThat(drill.call("west", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
  }

  private void runTheTaskAndLoseItsLogAfter(int steps) {
    SimStore store = drill.region("east").store();
    ActorId ana = ActorId.of(SingleProbeType.INSTANCE.id(), "ana");
    drill.confirm("east", SingleProbeRef.Requests.look("ana").withMoveHere());
    List<Answer> answers = new ArrayList<>();
    drill.client("east").caller().call(task, answers::add);
    drill.world.runUntil(
        () -> store.keys(ana.shard(), StoreKeys.memories(ana)).size() >= steps, 2000);
    SimStore.Copy older = store.copy();
    assertThat(answers).isEmpty();
    drill.world.runForMs(2000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);

    drill.cluster.nodes().forEach(SimNode::crash);
    store.acceptLoss(ana.shard(), older);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
  }

  private List<Long> updatesOfBo(String region) {
    return drill.confirm(region, SingleProbeRef.Requests.look("bo"));
  }

  private static Request relay(long tag) {
    return SingleProbeRef.Requests.relay("ana", tag, "bo", "lobby");
  }
}
