package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks of three are empty. */
class EmptiedMajorityGapsTest {
  @TempDir Path root;

  /** The one damaged entry is in the snapshot too, so the survivor's disk still has everything. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupGivesUpNothingThatTheSurvivorCanSalvage(boolean ranSince) throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      damageOneAndEmptyTwo(group);

      if (ranSince) {
        group.nodes.forEach(Node::start);
        group.assertWaits("tern backup --stopped");
      }

      group.assertBackupLacksNothing(root);
    }
  }

  /** The note of what was committed lags by up to a second, so it is from before the jump. */
  @Test
  void aPowerCutJustAfterAMemberWasDeclaredGoneNeedsNoOperatorOnceItIsBack() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node gone = group.start();
      List<Node> two = group.others(gone);
      group.write(20);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      Path note = two.getFirst().folder.path().resolve("committed");
      byte[] lagging = Files.readAllBytes(note);
      two.forEach(Node::start);
      two.getFirst().tell(replica -> replica.declareGone(gone.address));
      two.forEach(Node::awaitCaughtUp);

      two.forEach(Node::stop);
      Files.write(note, lagging);
      group.nodes.forEach(Node::start);

      group.assertNothingLost(group.nodes);
    }
  }

  /** Their processes have run since the founding, so they still take their disks for first ones. */
  @Test
  void foundersWhoseFoldersVanishUnderThemCountAsEmptied() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node laggard = group.start();
      group.assertNothingLost(group.nodes);
      List<Node> two = group.others(laggard);
      group.isolate(laggard);
      group.write(20, two);

      two.forEach(group::isolate);
      for (Node node : two) {
        // The node may write a file at any moment, so the folder goes in one step.
        DurableFolders.delete(Files.move(node.folder.path(), root.resolve("vanished")));
        node.tell(replica -> replica.reportCorrupt("its files are gone"));
      }
      Await.ms(3_000);
      for (Node node : two) {
        assertThat(node.replica.health().lastLogIndex()).isZero();
      }
      group.heal();

      group.assertWaits("came back empty");
    }
  }

  private static void damageOneAndEmptyTwo(LocalGroup group) throws IOException {
    group.tuning = settings -> settings.withSnapshotLogBytes(128 << 10);
    Node survivor = group.start();
    Path snapshots = survivor.folder.path().resolve("snapshots");
    while (SnapshotManifest.newestIndex(snapshots) == 0) {
      group.write(1);
    }
    group.write(100);
    group.assertNothingLost(group.nodes);
    group.cutPower();
    // Entry 1 names the members, entry 2 is the cold start, and the numbers count from 0.
    survivor.folder.flipBitIn(Ledger.entry(SnapshotManifest.newestIndex(snapshots) - 3, 100));
    for (Node other : group.others(survivor)) {
      other.folder.wipe();
    }
  }
}
