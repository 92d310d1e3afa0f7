package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One disk of a group is read with no help from the others. */
class StoppedReplicaTest {
  @TempDir Path root;

  @Test
  void itGivesTheSnapshotAndTheLogThoughItsTablesAreDamaged() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(128 << 10);
      Node survivor = group.start();
      Path snapshots = survivor.folder.path().resolve("snapshots");
      while (Snapshot.newestIndex(snapshots) == 0) {
        group.write(10);
      }
      group.write(100);
      group.assertNothingLost(group.nodes);
      List<Long> history = survivor.ledger.numbers();
      group.cutPower();
      Folder.flipBit(survivor.folder.path().resolve("machine/ledger"), 20);
      List<Path> before = Folders.list(survivor.folder.path());

      assertThat(read(survivor)).isEqualTo(history);
      assertThat(Folders.list(survivor.folder.path())).isEqualTo(before);
      assertThat(root.resolve("copy")).doesNotExist();
    }
  }

  private List<Long> read(Node node) throws IOException {
    try (StoppedReplica replica =
        new StoppedReplica(
            node.folder.path(),
            root.resolve("copy"),
            node.address,
            folder -> new Ledger(folder, () -> false))) {
      return ((Ledger) replica.replay()).numbers();
    }
  }
}
