package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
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
