package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.Stats;
import dev.tern.core.shard.Thresholds;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.SimProcess;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a leaving region still holds after its actors have gone. */
final class LateBequestTest {
  private final Drill drill = new Drill(3, "tern", 0, "east", "west", "south", "north");

  @TempDir Path folder;

  @Test
  @ExpectedToFail("O5")
  void anOldOutcomeDoesNotReplaceThatOfAKeyWhichWasUsedAgain() {
    Request daily = SingleProbeRef.Requests.appendIfEven("ana", 7, 0).withIdempotencyKey("daily");
    drill.confirm("south", SingleProbeRef.Requests.append("ana", 1, 0));
    assertThat(drill.call("south", daily)).hasExactlyElementsOfTypes(Answer.Rejected.class);
    Links.Cut obstacle = beginLongLeave("south", "west");
    drill.world.runForMs(35 * 60_000);

    // The key has been forgotten, so this is a new call.
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 2, 0));
    assertThat(drill.confirm("west", daily)).containsExactly(1L, 2L, 7L);
    // A shard's new owner bequeaths everything again.
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.cluster.links().remove(obstacle);
    assertThat(drill.world.runUntil(() -> drill.region("south").is(Standing.LEFT), 60_000))
        .isTrue();

    assertThat(drill.call("west", daily)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void aRegionThatWasGivenABusySequencerByARestoreCanLeaveThroughARestart() {
    String lobby =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "lobby-" + i)
            .filter(key -> ActorId.of(MultiProbeType.INSTANCE.id(), key).shard() == 0)
            .findFirst()
            .orElseThrow();
    // With small pages, a few updates take the path that only thousands take on a real node.
    drill.cluster.useThresholds(new Thresholds(4 << 20, 16, 60 << 10, 512, 128 << 10));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    // A large state is saved only now and then, so full pages of verdicts go ahead of it.
    drill.confirm("west", MultiProbeRef.Requests.append(lobby, 0, 0));
    BackupFolder backup = new BackupFolder(folder);
    CompletableFuture<Manifest> taking = drill.beginBackup(backup, "west");
    drill.world.runForMs(1);
    for (long tag = 1; tag < 400; tag++) {
      Request update = MultiProbeRef.Requests.append(lobby, tag, 200_000);
      drill.client("west").caller().call(update, _ -> {});
      drill.world.runForMs(3);
    }
    drill.await(taking);
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("south", backup);

    Links.Cut obstacle = beginLongLeave("south", "north");
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.cluster.links().remove(obstacle);

    boolean left = drill.world.runUntil(() -> drill.region("south").is(Standing.LEFT), 300_000);
    assertThat(left)
        .as("left, after %d crashes of shards", drill.cluster.count(Stats.Event.SHARD_CRASHED))
        .isTrue();
  }

  /** An update that waits for its verdict holds the leave up, until the cut is removed. */
  private Links.Cut beginLongLeave(String leaver, String heir) {
    String hall = "hall";
    drill.confirm("east", MultiProbeRef.Requests.append(hall, 1, 0));
    drill.confirm(leaver, MultiProbeRef.Requests.append(hall, 2, 0));
    Links.Cut cut =
        (from, to) ->
            from.role() == SimProcess.Role.NODE
                && from.region().equals(leaver)
                && to.role() == SimProcess.Role.NODE
                && to.region().equals("east");
    drill.cluster.links().add(cut);
    drill.call(leaver, MultiProbeRef.Requests.append(hall, 3, 0));
    drill.region(leaver).nodes().getFirst().requestLeave(heir);
    drill.world.runForMs(5000);
    assertThat(drill.region(leaver).is(Standing.LEAVING)).isTrue();
    return cut;
  }
}
