package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.store.PinnedViews;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can befall a cut between its first view and its last page. */
final class BackupCutTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path parent;

  @Test
  void aBackupLeavesNoViewWhenItEndsOrSoonAfterItIsKilled() {
    drill.backUp(parent.resolve("whole"));
    drill.world.runForMs(1500);
    assertThat(views()).isZero();

    begin("killed");
    drill.operator.kill();
    assertThat(views()).isEqualTo(3);
    drill.world.runForMs(1000L * PinnedViews.LEASE_S + 1500);
    assertThat(views()).isZero();
  }

  @Test
  void oneThatCannotWriteItsFolderLeavesNoneEither() {
    BackupFolder used = drill.backUp(parent.resolve("used"));

    assertThatThrownBy(() -> drill.await(drill.beginBackup(used)))
        .isInstanceOf(RecoveryFailed.class);

    drill.world.runForMs(1500);
    assertThat(views()).isZero();
    used.verify();
  }

  /** Its groups pass the cut's number again, on their older rows. */
  @Test
  void aStoreThatGoesBackWhileItIsReadHasTheBackupBeginAgain() {
    SimStore.Copy old = drill.region("west").store().copy();
    CompletableFuture<BackupManifest> backup = begin("backup");
    drill.operator.pause(3000);

    drill.world.runForMs(1000);
    drill.region("west").store().putBack(old);
    drill.call("east", SingleProbeRef.Requests.look("ana"));

    assertThat(drill.world.runUntil(() -> backup.isDone() || beganAgain(), 120_000)).isTrue();
    assertThat(drill.backupProgress)
        .contains("Beginning again, because the store of west started again");
  }

  @Test
  void twoBackupsThatBeginTogetherAreBothWhole() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));

    CompletableFuture<BackupManifest> one =
        drill.beginBackup(new BackupFolder(parent.resolve("one")));
    CompletableFuture<BackupManifest> other =
        Backup.take(
            drill.envoyIn("south"),
            "tern",
            List.of(),
            new BackupFolder(parent.resolve("other")),
            _ -> {});

    assertThat(List.of(drill.await(one), drill.await(other)))
        .allMatch(it -> it.isWhole() && it.actors() == 1);
  }

  @Test
  void aRegionThatFallsSilentWhileItIsReadIsLeftOut() {
    CompletableFuture<BackupManifest> backup = begin("backup");

    drill.cutOff("south");

    assertThat(drill.await(backup).omitted()).containsExactly("south");
    new BackupFolder(parent.resolve("backup")).verify();
  }

  private CompletableFuture<BackupManifest> begin(String name) {
    CompletableFuture<BackupManifest> backup =
        drill.beginBackup(new BackupFolder(parent.resolve(name)));
    assertThat(drill.world.runUntil(() -> Files.exists(parent.resolve(name)), 5000)).isTrue();
    return backup;
  }

  private boolean beganAgain() {
    return drill.backupProgress.stream().anyMatch(it -> it.startsWith("Beginning again"));
  }

  private int views() {
    return drill.cluster.regions().stream().mapToInt(it -> it.store().pinnedViews()).sum();
  }
}
