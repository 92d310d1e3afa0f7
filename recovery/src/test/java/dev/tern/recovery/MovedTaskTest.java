package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks whose actors move to another region while they are unfinished. */
final class MovedTaskTest {
  private final Drill drill = new Drill(3, "tern", 0, "east", "west", "south");

  @Test
  @ExpectedToFail("O4")
  void aTaskWhoseActorHasMovedDoesNotRepeatAnUpdateThatItsReceiverHasForgotten() {
    drill.confirm("east", look("bo"));
    drill.confirm("west", look("ana"));
    drill.confirm("west", look("bo"));
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 1, 0));
    Request task =
        SingleProbeRef.Requests.relay("ana", 10, "bo", "lobby").withIdempotencyKey("once");

    // Bo takes his update, and the east is cut off before it can say so.
    Links.Cut eastAway =
        (from, to) ->
            from.role() == SimProcess.Role.NODE
                && from.region().equals("east")
                && !to.region().equals("east");
    drill.cluster.links().add(eastAway);
    assertThat(drill.call("west", task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(drill.confirm("east", look("bo"))).containsExactly(11L);

    // Ana retries every minute as she is told to, and moves south after twelve.
    String region = "west";
    for (int minute = 1; minute <= 24; minute++) {
      drill.world.runForMs(58_000);
      if (minute == 12) {
        region = "south";
        drill.confirm(region, look("ana").withMoveHere());
      }
      assertThat(drill.call(region, task)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    }
    drill.cluster.links().remove(eastAway);
    drill.world.runForMs(5000);
    List<Answer> last = drill.call(region, task);
    drill.world.runForMs(5000);

    assertThat(drill.confirm("east", look("ana"))).containsExactly(10L);
    assertThat(drill.confirm("east", look("bo"))).as("after %s", last).containsExactly(11L);
  }

  /** There is no fault here, and the players have been sent elsewhere, as the documents ask. */
  @Test
  @ExpectedToFail("O2")
  void aLeaveLeavesNoTaskHalfDoneForGood() {
    drill.confirm("east", look("bo"));
    drill.confirm("east", MultiProbeRef.Requests.append("lobby", 1, 0));
    List<String> players =
        Stream.generate(drill.client("west").caller()::mintKey).limit(2000).toList();
    players.forEach(key -> drill.client("west").caller().call(look(key), _ -> {}));
    drill.world.runForMs(5000);

    drill.region("west").nodes().getFirst().requestLeave("south");
    List<Request> tasks = new ArrayList<>();
    while (!drill.region("west").is(Standing.LEFT)) {
      Request task =
          SingleProbeRef.Requests.relay(players.get(tasks.size()), 10, "bo", "lobby")
              .withIdempotencyKey("once");
      tasks.add(task);
      drill.client("east").caller().call(task, _ -> {});
      drill.world.runForMs(100);
    }
    drill.world.runForMs(10_000);

    List<String> halfDone = new ArrayList<>();
    for (Request task : tasks) {
      Answer answer = drill.call("east", task).getFirst();
      for (int retry = 0; retry < 3 && !(answer instanceof Answer.Confirmed); retry++) {
        answer = drill.call("east", task).getFirst();
      }
      if (!(answer instanceof Answer.Confirmed)
          && !drill.confirm("east", look(task.key())).isEmpty()) {
        halfDone.add(task.key());
      }
    }
    assertThat(halfDone).as("of %d tasks, charged and never finished", tasks.size()).isEmpty();
    assertThat(drill.confirm("east", MultiProbeRef.Requests.look("lobby").withView(View.LATEST)))
        .as("one update from each task, after the first")
        .hasSize(1 + tasks.size());
  }

  private static Request look(String key) {
    return SingleProbeRef.Requests.look(key);
  }
}
