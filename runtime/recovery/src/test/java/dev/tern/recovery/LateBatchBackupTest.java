package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store goes back after the roll call, and a witness mends it after the cut. */
final class LateBatchBackupTest {
  @Test
  void aBackupThatSaysItIsWholeHasNoLaterUpdateWithoutAnEarlier(@TempDir Path parent) {
    Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
    SimStore store = drill.region("west").store();
    SimStore first = drill.region("east").store();
    drill.confirm("west", SingleProbeRef.Requests.append("bo", 1, 0));
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "bo").shard();
    String owner = requireNonNull(drill.client("west").routes().owner(shard)).host();
    SimNode host =
        drill.region("west").nodes().stream()
            .filter(it -> it.name().equals(owner))
            .findAny()
            .orElseThrow();

    // A rehearsal tells when the survey is under way, and the command is held there.
    drill.backUp(parent.resolve("warm"));
    drill.world.runForMs(3000);
    long beganMs = drill.world.millis();
    var rehearsal = drill.beginBackup(new BackupFolder(parent.resolve("rehearsal")));
    drill.world.runUntil(() -> first.pinnedViews() > 0, 20_000);
    long untilPinMs = drill.world.millis() - beganMs;
    drill.await(rehearsal);
    drill.world.runForMs(3000);
    BackupFolder folder = new BackupFolder(parent.resolve("backup"));
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder);
    drill.world.runForMs(untilPinMs - 40);
    drill.operator.pause(300);

    SimStore.Copy old = store.copy();
    drill.confirm("west", SingleProbeRef.Requests.append("bo", 2, 0));
    host.losePower();
    store.putBack(old);
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 2, 0));
    assertThat(first.pinnedViews()).isZero();

    BackupManifest manifest = drill.await(backup);
    assertThat(drill.confirm("west", SingleProbeRef.Requests.look("bo"))).containsExactly(1L, 2L);
    Drill next = new Drill(2, "tern-2", 3, "east");
    next.restore("east", folder);
    assertThat(next.confirm("east", SingleProbeRef.Requests.look("ana"))).containsExactly(1L, 2L);
    List<Long> restored = next.confirm("east", SingleProbeRef.Requests.look("bo"));
    assertThat(restored.contains(2L) || !manifest.isWhole()).as("bo has " + restored).isTrue();
  }
}
