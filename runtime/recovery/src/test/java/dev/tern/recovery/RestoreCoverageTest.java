package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore gives up no region's actors unless it is told that region's name. */
final class RestoreCoverageTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path parent;

  @BeforeEach
  void anaLivesInTheWest() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
  }

  @Test
  void aRegionThatRestartedInACutDoesNotVouchForItsBackup(@TempDir Path root) {
    Drill cut = new Drill(1, "tern", 0, "east", "west");
    cut.cutOff("east");
    assertThat(cut.backUp(root.resolve("before"), "east").describe().perhapsStale()).isEmpty();
    cut.region("east").nodes().forEach(SimNode::losePower);
    cut.region("east").nodes().forEach(SimNode::start);
    cut.world.runForMs(20_000);

    BackupManifest since = cut.backUp(root.resolve("since"), "east").describe();

    assertThat(since.perhapsStale()).containsExactly("east");
    assertThat(since.holds(since.regions().getFirst())).isFalse();
  }

  @Test
  void aBackupThatWasTakenAfterTheLossIsRefusedAndChangesNothing() {
    BackupFolder monday = drill.backUp(parent.resolve("monday"));
    lose("west");
    BackupFolder tuesday = drill.backUp(parent.resolve("tuesday"));
    assertThat(monday.verify().omitted()).isEmpty();
    assertThat(tuesday.verify().omitted()).containsExactly("west (lost)");
    Topology before = drill.cluster.directory().topology();

    assertRefused(drill, "west", tuesday);

    assertThat(drill.cluster.directory().topology()).isEqualTo(before);
    drill.restore("east", monday);
    assertThat(ana(drill)).containsExactly(1L);
  }

  @Test
  void eachRegionThatIsGivenUpMustBeNamed() {
    BackupFolder ofEast = drill.backUp(parent, "east");
    drill.region("south").destroy();
    lose("west");
    drill.declareLost("south");

    drill.giveUp("south");
    assertRefused(drill, "west", ofEast);

    drill.giveUp("west");
    drill.restore("east", ofEast);
    assertThat(ana(drill)).isEmpty();
  }

  @Test
  void aNewClusterNeedsEveryRegionOfTheOldByItsName() {
    BackupFolder ofOthers = drill.backUp(parent.resolve("others"), "east", "south");
    BackupFolder ofWest = drill.backUp(parent.resolve("west"), "west");
    Drill next = new Drill(2, "tern-2", 3, "east");

    assertRefused(next, "west", ofOthers);

    next.restore("east", ofOthers, ofWest);
    assertThat(ana(next)).containsExactly(1L);
  }

  @Test
  void anHeirsBackupHoldsALeaversActorsOnlyIfItWasTakenAfterTheLeave() {
    BackupFolder before = drill.backUp(parent.resolve("before"), "south");
    drill.region("west").nodes().getFirst().requestLeave("south");
    assertThat(drill.world.runUntil(() -> drill.region("west").is(Standing.LEFT), 60_000)).isTrue();
    drill.world.runForMs(3000);
    BackupFolder after = drill.backUp(parent.resolve("after"), "south");
    lose("south");

    assertRefused(drill, "west", before);

    drill.restore("east", after);
    assertThat(ana(drill)).containsExactly(1L);
  }

  @Test
  void aNamesakesBackupHoldsALostRegionsActorsOnlyIfItWasTakenAfterTheirRestore() {
    BackupFolder monday = drill.backUp(parent.resolve("monday"));
    lose("west");
    drill.rejoin("west");
    BackupFolder before = drill.backUp(parent.resolve("before"));
    drill.restore("east", monday);
    BackupFolder after = drill.backUp(parent.resolve("after"), "west");
    lose("west");

    assertRefused(drill, "west", before);

    drill.restore("east", after);
    assertThat(ana(drill)).containsExactly(1L);
  }

  @Test
  void aBackupThatWasCutBeforeARestoreEndedSaysThatItLacksTheLostRegion() {
    BackupFolder monday = drill.backUp(parent.resolve("monday"));
    lose("west");
    CompletableFuture<Restore.Tally> restore = drill.beginRestore("east", monday);
    drill.world.runForMs(3000);
    BackupFolder during = new BackupFolder(parent.resolve("during"));
    CompletableFuture<BackupManifest> backup = drill.beginBackup(during);
    assertThat(drill.world.runUntil(() -> Files.exists(during.path()), 5000)).isTrue();
    assertThat(restore).isNotDone();

    assertThat(drill.await(backup).omitted()).containsExactly("west (lost)");
    assertThat(restore).isCompleted();
    Drill next = new Drill(2, "tern-2", 3, "east");
    assertThatThrownBy(() -> next.restore("east", during)).hasMessageContaining("west");
    next.restore("east", drill.backUp(parent.resolve("after")));
    assertThat(ana(next)).containsExactly(1L);
  }

  private void lose(String region) {
    drill.region(region).destroy();
    drill.declareLost(region);
  }

  private static void assertRefused(Drill in, String lacking, BackupFolder backup) {
    assertThatThrownBy(() -> in.restore("east", backup))
        .hasMessageContaining("holds all the actors of " + lacking + ".");
  }

  private static List<Long> ana(Drill in) {
    return in.confirm("east", SingleProbeRef.Requests.look("ana"));
  }
}
