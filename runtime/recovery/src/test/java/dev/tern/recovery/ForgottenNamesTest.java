package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimDirectory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region dies, and the directory starts cold, perhaps without that region's names (G220). */
final class ForgottenNamesTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
  private final long beforeNanos = drill.world.nanos();
  private BackupFolder backup;

  @BeforeEach
  void backUp(@TempDir Path folder) {
    drill.confirm("west", append("ana", 1));
    backup = drill.backUp(folder);
  }

  @Test
  void anActorOfTheBackupIsNotCreatedAgainBeforeTheRestore() {
    loseWestAfter(() -> drill.cluster.directory().goBackTo(beforeNanos));
    askForAna();

    drill.restore("south", backup);
    assertThat(drill.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
    assertThat(drill.confirm("south", append("ana", 3))).containsExactly(1L, 2L, 3L);
    assertThat(drill.confirm("east", append("bo", 1))).containsExactly(1L);
  }

  @Test
  void norIfTheDirectoryRestartsMeanwhileAndTheRegionJoinsAgain() {
    loseWestAfter(() -> drill.cluster.directory().goBackTo(beforeNanos));
    drill.cluster.directory().coldStart();
    drill.rejoin("west");
    askForAna();

    drill.restore("south", backup);
    assertThat(drill.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
    assertThat(drill.confirm("west", append("ana", 3))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void norIfTheLossItselfWasForgotten() {
    loseWestAfter(() -> {});
    drill.cluster.directory().goBackTo(beforeNanos);
    askForAna();

    drill.restore("south", backup);
    assertThat(drill.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
  }

  @Test
  void newNamesWaitForTheRestoreAndTheStatusSaysSo() {
    loseWestAfter(drill.cluster.directory()::coldStart);
    drill.world.runForMs(7000);
    assertThat(drill.region("east").nodes().getFirst().status().directoryWait())
        .contains("waits for the restore of west");

    drill.restore("south", backup);
    assertThat(drill.confirm("east", append("bo", 1))).containsExactly(1L);

    drill.cluster.directory().coldStart();
    drill.world.runForMs(3000);
    assertThat(drill.confirm("east", append("cy", 1))).containsExactly(1L);
  }

  @Test
  void aRegionThatWasLostBeforeTheColdStartIsNotAwaited() {
    loseWestAfter(() -> {});
    drill.cluster.directory().coldStart();
    drill.world.runForMs(3000);

    assertThat(drill.confirm("east", append("bo", 1))).containsExactly(1L);
  }

  @Test
  void aRestoreIntoANewClusterOutlastsARegionThatNeverAnswered() {
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south").joined();
    next.region("west").destroy();
    next.cluster.directory().coldStart();
    next.declareLost("west");
    next.giveUp("west");

    next.restore("south", backup);
    assertThat(next.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
  }

  /** The operator's command may put the topology back before any region is asked for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andADirectoryThatGoesBackInTheMiddleOfIt(boolean proposedAgain) {
    Drill next = new Drill(2, "tern-2", 3, "east", "west");
    long emptyNanos = next.world.nanos();
    CompletableFuture<Restore.Tally> restore = next.beginRestore("west", backup);
    SimDirectory directory = next.cluster.directory();
    assertThat(next.world.runUntil(() -> directory.check().position().claims() > 0, 60_000))
        .isTrue();
    assertThat(restore).isNotDone();
    Topology begun = directory.topology();
    directory.goBackTo(emptyNanos);
    if (proposedAgain) {
      directory.install(begun);
    }
    next.await(restore);
    next.world.runForMs(3000);

    assertThat(next.confirm("east", append("ana", 2))).containsExactly(1L, 2L);
  }

  private void loseWestAfter(Runnable fault) {
    drill.region("west").destroy();
    fault.run();
    drill.declareLost("west");
  }

  private void askForAna() {
    for (int second = 0; second < 5; second++) {
      drill.world.runForMs(1000);
      assertThat(drill.call("east", SingleProbeRef.Requests.look("ana")).getLast())
          .isNotInstanceOf(Answer.Confirmed.class);
    }
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }
}
