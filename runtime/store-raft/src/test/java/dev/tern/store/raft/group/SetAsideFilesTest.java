package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group may wait, or go on without what a disk holds. Neither is a reason to delete anything. */
@Execution(ExecutionMode.CONCURRENT)
class SetAsideFilesTest {
  @TempDir Path root;

  @Test
  void damagedLogsOutliveTheWaitAndABackupOfWhatComesBeforeTheDamage() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.start();
      group.write(20);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      byte[] givenUp = Ledger.entry(group.confirmed.getLast(), 100);
      for (Node node : group.nodes) {
        node.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
        node.start();
      }
      group.assertWaits("tern backup --stopped");

      group.confirmed.subList(5, group.confirmed.size()).clear();
      group.assertBackupLacksNothing(root);

      assertThat(group.nodes).allMatch(it -> Folder.holds(it.folder.path(), givenUp));
    }
  }

  /** Its folder is named after an entry that the group has, and yet it holds one more. */
  @Test
  void soDoesADamagedLogThatCannotTellHowFarItWent() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.start();
      group.write(20);
      group.write(1);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      byte[] givenUp = Ledger.entry(group.confirmed.removeLast(), 100);
      Folder unsure = group.nodes.getFirst().folder;
      unsure.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      Files.delete(unsure.path().resolve("log/synced"));
      for (Node node : group.nodes) {
        node.folder.flipBitBefore(givenUp);
        node.start();
      }
      group.assertWaits("tern backup --stopped");

      group.assertBackupLacksNothing(root);

      assertThat(Folder.holds(unsure.path(), givenUp)).isTrue();
    }
  }

  /** Its folder is named after an entry that the group has, and yet it holds later ones. */
  @Test
  void andOneWhoseGroupWentOnWithoutIt() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node gone = group.start();
      List<Node> two = group.others(gone);
      group.write(20);
      group.write(1);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      byte[] last = Ledger.entry(group.confirmed.getLast(), 100);
      gone.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      Files.delete(gone.folder.path().resolve("log/synced"));
      gone.folder.flipBitBefore(last);
      two.forEach(Node::start);
      two.getFirst().tell(replica -> replica.declareGone(gone.address));
      two.forEach(Node::awaitCaughtUp);

      gone.start();
      group.assertNothingLost(group.nodes);

      group.await(() -> !Files.exists(gone.folder.path().resolve("damaged")));
      assertThat(SetAsideFiles.folderFor(gone.folder.path()))
          .isDirectory()
          .matches(it -> Folder.holds(it, last));
    }
  }

  /** Every disk goes back, which nobody can notice, and later one of the newer disks returns. */
  @ParameterizedTest
  @ValueSource(strings = {"its log", "its snapshot", "its machine alone"})
  void aDiskThatHasConfirmedOtherEntriesThanItsLeaderIsKeptAndCopiedAfresh(String witness)
      throws IOException {
    try (LocalGroup group = new LocalGroup(root.resolve("store"), 3)) {
      group.start();
      group.write(5);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      int shared = group.confirmed.size();
      List<Path> older = new ArrayList<>();
      for (Node node : group.nodes) {
        older.add(Files.move(node.folder.backUp(), root.resolve("older" + older.size())));
      }
      Node returning = group.nodes.getFirst();
      Path snapshots = returning.folder.path().resolve("snapshots");
      boolean inSnapshot = witness.equals("its snapshot");
      if (inSnapshot) {
        group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
      }
      group.start();
      group.await(
          () -> {
            group.write(20);
            return !inSnapshot || hasSnapshot(snapshots);
          });
      group.assertNothingLost(group.nodes);
      group.cutPower();
      Path newer = returning.folder.backUp();
      if (witness.equals("its machine alone")) {
        Files.delete(newer.resolve("committed"));
      }
      byte[] forgotten = Ledger.entry(group.confirmed.getLast(), 100);
      group.confirmed.subList(shared, group.confirmed.size()).clear();

      group.tuning = settings -> settings;
      for (int i = 0; i < older.size(); i++) {
        Folder folder = group.nodes.get(i).folder;
        // A member that was admitted after each election has no ballot to keep.
        if (Files.notExists(folder.path().resolve("ballot"))) {
          folder.restore(older.get(i));
          continue;
        }
        Path ballot = Files.copy(folder.path().resolve("ballot"), root.resolve("ballot" + i));
        folder.restore(older.get(i));
        Files.move(ballot, folder.path().resolve("ballot"), StandardCopyOption.REPLACE_EXISTING);
      }
      group.start();
      group.write(10);
      returning.vanish();
      returning.folder.restore(newer);
      returning.start();

      group.assertNothingLost(group.nodes);
      assertThat(SetAsideFiles.folders(root.resolve("store")))
          .containsExactly(SetAsideFiles.folderFor(returning.folder.path()))
          .allMatch(it -> Folder.holds(it, forgotten));
    }
  }

  private static boolean hasSnapshot(Path snapshots) {
    try {
      return SnapshotManifest.newestIndex(snapshots) > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aReplicaThatIsRetiredIsKeptOnlyIfALossWasAcceptedAfterIt() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 1)) {
      Path replica = group.start().folder.path();
      group.write(5);
      group.cutPower();
      byte[] entry = Ledger.entry(group.confirmed.getLast(), 100);

      SetAsideFiles.keepLastCopies(replica, 50);
      assertThat(SetAsideFiles.folders(root)).isEmpty();

      SetAsideFiles.keepLastCopies(replica, 1_000_000_001);
      DurableFolders.delete(replica);
      List<Path> kept = SetAsideFiles.folders(root);
      assertThat(kept).singleElement().matches(it -> Folder.holds(it, entry));
    }
  }
}
