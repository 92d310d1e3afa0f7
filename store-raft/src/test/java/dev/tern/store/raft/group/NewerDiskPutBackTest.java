package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group has gone on from two old disks and a laggard. Then a newer disk is put back. */
class NewerDiskPutBackTest {
  @TempDir Path root;

  @Test
  @ExpectedToFail("S8")
  void aSnapshotDoesNotReplaceTheLastCopyOfConfirmedEntries() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(16 << 10);
      Node laggard = group.start();
      long lostNumber = goOnFromOldDisks(group, laggard);
      Node returning = follower(group, laggard);
      returning.stop();
      for (int round = 0; round < 6; round++) {
        group.write(300, group.others(returning));
        Await.ms(300);
      }

      putNewerDiskBack(returning);
      returning.awaitCaughtUp();
      group.write(300);

      assertThat(returning.ledger.numbers()).doesNotContain(lostNumber);
      assertThat(KeptData.folders(root)).as("what only the newer disk held is kept").isNotEmpty();
    }
  }

  @Test
  @ExpectedToFail("S8")
  void aReplicaNeverServesAnotherHistoryThanItsLeader() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node laggard = group.start();
      goOnFromOldDisks(group, laggard);
      Node returning = follower(group, laggard);
      returning.stop();
      group.write(200, group.others(returning));

      putNewerDiskBack(returning);
      group.write(1, group.others(returning));
      Node leader = group.awaitLeader(group.nodes);
      long last = group.confirmed.getLast();
      group.await(() -> returning.replica.caughtUp() && returning.ledger.numbers().contains(last));

      assertThat(returning.ledger.numbers().subList(0, 12))
          .isEqualTo(leader.ledger.numbers().subList(0, 12));
    }
  }

  /** The leader is cut off, so the others write in the next term, which is then used again. */
  private long goOnFromOldDisks(LocalGroup group, Node leader) throws IOException {
    group.write(5);
    group.assertNothingLost(group.nodes);
    List<Node> two = group.others(leader);
    List<Path> old = List.of(two.get(0).folder.backUp(), two.get(1).folder.backUp());
    group.isolate(leader);
    group.write(20, two);
    long lostNumber = group.confirmed.getLast();
    Await.ms(500);
    group.cutPower();
    for (int i = 0; i < two.size(); i++) {
      Files.move(two.get(i).folder.path(), newerDiskOf(two.get(i)));
      two.get(i).folder.restore(old.get(i));
    }
    group.start();
    return lostNumber;
  }

  private static Node follower(LocalGroup group, Node laggard) {
    return group.others(laggard).stream().filter(it -> !it.leads()).findFirst().orElseThrow();
  }

  private void putNewerDiskBack(Node node) throws IOException {
    node.folder.restore(newerDiskOf(node));
    node.start();
  }

  private Path newerDiskOf(Node node) {
    return root.resolve(node.folder.path().getFileName() + "-newer");
  }
}
