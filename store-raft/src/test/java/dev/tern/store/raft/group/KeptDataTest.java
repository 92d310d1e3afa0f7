package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator who accepts a loss lets the group go on. That is no reason to delete anything. */
@Execution(ExecutionMode.CONCURRENT)
class KeptDataTest {
  @TempDir Path root;

  @Test
  void damagedLogsOutliveTheAcceptedLossOfTheirEntries() throws IOException {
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
      group.assertWaits("accept-loss");

      group.nodes.forEach(node -> node.tell(replica -> replica.acceptLoss(60_000)));
      group.confirmed.subList(5, group.confirmed.size()).clear();
      group.assertNothingLost(group.nodes);

      group.await(
          () ->
              group.nodes.stream()
                  .noneMatch(it -> Files.exists(it.folder.path().resolve("damaged"))));
      assertThat(KeptData.folders(root)).hasSize(3).allMatch(it -> Folder.holds(it, givenUp));
    }
  }

  /** Its folder is named after an entry that the group has, and yet it holds one more. */
  @Test
  void aDamagedLogThatCannotTellHowFarItWentOutlivesAnAcceptedLoss() throws IOException {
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
      group.assertWaits("accept-loss");

      group.nodes.forEach(node -> node.tell(replica -> replica.acceptLoss(60_000)));
      group.assertNothingLost(group.nodes);

      group.await(() -> !Files.exists(unsure.path().resolve("damaged")));
      assertThat(KeptData.folderFor(unsure.path()))
          .isDirectory()
          .matches(it -> Folder.holds(it, givenUp));
    }
  }

  @Test
  void aReplicaThatIsRetiredIsKeptOnlyIfALossWasAcceptedAfterIt() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 1)) {
      Path replica = group.start().folder.path();
      group.write(5);
      group.cutPower();
      byte[] entry = Ledger.entry(group.confirmed.getLast(), 100);

      KeptData.keepLastCopies(replica, 50);
      assertThat(KeptData.folders(root)).isEmpty();

      KeptData.keepLastCopies(replica, 1_000_000_001);
      Folders.delete(replica);
      List<Path> kept = KeptData.folders(root);
      assertThat(kept).singleElement().matches(it -> Folder.holds(it, entry));
    }
  }
}
