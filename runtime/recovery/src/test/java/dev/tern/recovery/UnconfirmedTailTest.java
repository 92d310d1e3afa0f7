package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deposed leader's disk has a tail whose versions its region used again for other updates. */
final class UnconfirmedTailTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotReplaceWhatTheLastBackupHolds(boolean moves, @TempDir Path parent) {
    // A twin of the same seed stands in for that leader.
    Drill twin = new Drill(1, "tern", 0, "east", "west", "south");
    append(twin, "west", 1);
    if (moves) {
      for (String region : List.of("south", "west")) {
        twin.confirm(region, SingleProbeRef.Requests.append("stays", 7, 0).withMoveHere());
      }
    } else {
      List.of(7L, 8L).forEach(tag -> append(twin, "west", tag));
    }
    BackupFolder disk = new BackupFolder(parent.resolve("disk"));
    StoppedBackup.take(twin.region("west").store().asStopped(), "tern", Instant.EPOCH, disk);
    Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
    append(drill, "west", 1);
    // The tail's writer has gone, or it would have sent those batches again.
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    append(drill, "west", 2);
    BackupFolder last = drill.backUp(parent.resolve("last"));
    drill.region("west").destroy();
    drill.world.runForMs(5000);
    drill.declareLost("west");

    drill.restore("east", last, disk);

    assertThat(append(drill, "east", 9)).containsExactly(1L, 2L, 9L);
  }

  @Test
  void aDiskOfALaterEpochStillAddsToTheBackup(@TempDir Path parent) {
    Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
    append(drill, "west", 1);
    BackupFolder last = drill.backUp(parent.resolve("last"));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    append(drill, "west", 2);
    BackupFolder disk = new BackupFolder(parent.resolve("disk"));
    StoppedBackup.take(drill.region("west").store().asStopped(), "tern", Instant.EPOCH, disk);
    drill.region("west").destroy();
    drill.world.runForMs(5000);
    drill.declareLost("west");

    drill.restore("east", last, disk);

    assertThat(append(drill, "east", 9)).containsExactly(1L, 2L, 9L);
  }

  private static List<Long> append(Drill drill, String region, long tag) {
    return drill.confirm(region, SingleProbeRef.Requests.append("stays", tag, 0));
  }
}
