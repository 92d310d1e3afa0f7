package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is left of the directory, just as a region is promoted, restored or leaving. */
final class RebuiltDirectoryTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
  @TempDir Path folder;

  RebuiltDirectoryTest() {
    drill.confirm("west", append("ana", 1));
  }

  @Test
  void aRegionThatWasDestroyedWithItIsPromoted() {
    drill.turnStandbysOn();
    drill.world.runForMs(2000);
    drill.region("west").destroy();
    drill.cluster.directory().loseAll();

    drill.promote("west");

    requireNames(drill);
  }

  @Test
  void orIsLostAndRestored() {
    BackupFolder backup = drill.backUp(folder);
    drill.region("west").destroy();
    drill.cluster.directory().loseAll();
    drill.declareLost("west");
    assertThat(drill.call("east", append("ana", 9)).getLast()).isInstanceOf(Answer.Refused.class);

    drill.restore("south", backup);

    requireNames(drill);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void aLeaveEnds(int afterMs) {
    drill.region("west").nodes().getFirst().requestLeave("south");
    assertThat(
            drill.world.runUntil(() -> drill.region("west").is(Topology.Standing.LEAVING), 10_000))
        .isTrue();
    drill.world.runForMs(afterMs);

    drill.cluster.directory().loseAll();

    assertThat(
            drill.world.runUntil(
                () ->
                    drill.cluster.directory().topology().regions().stream()
                        .anyMatch(it -> it.standing().gone()),
                60_000))
        .isTrue();
    drill.region("west").destroy();
    requireNames(drill);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1500})
  void aRestoreBesideSurvivorsEnds(int afterMs) {
    BackupFolder backup = drill.backUp(folder);
    drill.region("west").destroy();
    drill.declareLost("west");
    CompletableFuture<Restore.Tally> restore = drill.beginRestore("south", backup);
    drill.world.runForMs(afterMs);

    drill.cluster.directory().loseAll();

    drill.await(restore);
    requireNames(drill);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 5000})
  void aRestoreIntoANewClusterEnds(int afterMs) {
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    CompletableFuture<Restore.Tally> restore = next.beginRestore("east", drill.backUp(folder));
    next.world.runForMs(afterMs);

    next.cluster.directory().loseAll();

    next.await(restore);
    requireNames(next);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 5000})
  void andOneIntoOtherRegions(int afterMs) {
    Drill next = new Drill(2, "tern-2", 3, "east", "south");
    CompletableFuture<Restore.Tally> restore = next.beginRestore("east", drill.backUp(folder));
    next.world.runForMs(afterMs);

    next.cluster.directory().loseAll();

    next.await(restore);
    requireNames(next);
  }

  @Test
  void aLogFromBeforeThatRestoreGrantsNoNameThatIsAskedForAtOnce() {
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    long waitingNanos = next.world.nanos();
    next.restore("east", drill.backUp(folder));

    next.cluster.directory().goBackTo(waitingNanos);
    next.call("south", SingleProbeRef.Requests.look("ana").withMoveHere());

    requireNames(next);
  }

  @Test
  void norDoesItShowThatAnActorIsAbsent() {
    List<String> keys = IntStream.range(0, 40).mapToObj(it -> "m" + it).toList();
    keys.forEach(it -> drill.confirm("west", MultiProbeRef.Requests.append(it, 1, 0)));
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    long waitingNanos = next.world.nanos();
    next.restore("east", drill.backUp(folder));
    next.region("west").nodes().forEach(SimNode::crash);
    next.region("west").nodes().forEach(SimNode::start);
    next.world.runForMs(10_000);
    SimProcess store = next.region("west").store().process();
    next.cluster.links().add((from, to) -> from == store || to == store);

    next.cluster.directory().goBackTo(waitingNanos);
    List<Answer> answers = new ArrayList<>();
    for (String key : keys) {
      next.client("south").caller().callOnce(MultiProbeRef.Requests.look(key), false, answers::add);
      next.world.runForMs(40);
    }
    next.world.runForMs(2000);

    assertThat(answers)
        .hasSameSizeAs(keys)
        .noneMatch(it -> it instanceof Answer.Confirmed seen && seen.version() == 0);
  }

  @Test
  void andItAwaitsARegionThatHasBeenLostSince() {
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    long waitingNanos = next.world.nanos();
    next.restore("east", drill.backUp(folder.resolve("whole")));
    next.confirm("west", append("cy", 1));
    BackupFolder backup = next.backUp(folder.resolve("later"));
    next.region("west").destroy();
    next.declareLost("west");

    next.cluster.directory().goBackTo(waitingNanos);
    next.world.runForMs(10_000);

    assertThat(next.call("east", append("cy", 9)).getLast()).isInstanceOf(Answer.Refused.class);
    next.restore("south", backup);
    assertThat(next.confirm("east", append("cy", 2))).containsExactly(1L, 2L);
    requireNames(next);
  }

  private static void requireNames(Drill in) {
    in.world.runForMs(10_000);
    assertThat(in.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
    assertThat(in.confirm("south", append("ana", 3))).containsExactly(1L, 2L, 3L);
    assertThat(in.confirm("south", append("bo", 1))).containsExactly(1L);
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }
}
