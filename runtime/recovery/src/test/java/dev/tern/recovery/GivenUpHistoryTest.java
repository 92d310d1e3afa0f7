package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss takes an actor's version back, so an earlier backup may hold a higher one. */
final class GivenUpHistoryTest {
  private final Drill drill = new Drill(11, "tern", 0, "east");

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreTakesWhatWasConfirmedSince(boolean ofStoppedDisks) {
    SimStore store = drill.region("east").store();
    append(1);
    SimStore.Copy older = store.copy();
    List.of(2, 3, 4).forEach(this::append);
    BackupFolder before = drill.backUp(parent.resolve("before"));
    drill.cluster.nodes().forEach(SimNode::crash);
    store.acceptLoss(ActorId.of(SingleProbeType.INSTANCE.id(), "ana").shard(), older);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    append(5);
    BackupFolder since = new BackupFolder(parent.resolve("since"));
    if (ofStoppedDisks) {
      StoppedBackup.take(store.asStopped(), "tern", Instant.EPOCH, since);
    } else {
      drill.backUp(since.path());
    }

    Drill next = new Drill(2, "tern-2", 1, "east");
    next.acceptsLoss = true;
    next.restore("east", before, since);

    assertThat(next.confirm("east", SingleProbeRef.Requests.look("ana"))).containsExactly(1L, 5L);
  }

  /** After ten seconds, nothing in the later backup shows that it is the later. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 60_000})
  void onlyTheOperatorSaysWhichOfTwoHistoriesGoesOn(long runsOnForMs) {
    BackupFolder[] both = backUpAroundAnUnnoticedLoss(runsOnForMs);
    Drill next = new Drill(2, "tern-2", 1, "east");

    assertThatThrownBy(() -> next.restoreUnordered("east", both))
        .hasMessageContaining("the later with --newer");
    next.restore("east", both);

    assertThat(next.confirm("east", SingleProbeRef.Requests.look("ana"))).containsExactly(1L, 5L);
  }

  private BackupFolder[] backUpAroundAnUnnoticedLoss(long runsOnForMs) {
    SimStore store = drill.region("east").store();
    append(1);
    SimStore.Copy older = store.copy();
    List.of(2, 3, 4).forEach(this::append);
    drill.world.runForMs(30_000);
    BackupFolder before = drill.backUp(parent.resolve("before"));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::forgetMarks);
    store.putBack(older);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(runsOnForMs);
    append(5);
    return new BackupFolder[] {before, drill.backUp(parent.resolve("since"))};
  }

  private void append(int tag) {
    drill.confirm("east", SingleProbeRef.Requests.append("ana", tag, 0));
  }
}
