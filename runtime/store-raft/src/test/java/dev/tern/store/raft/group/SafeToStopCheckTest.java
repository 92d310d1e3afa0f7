package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SafeToStopCheckTest {
  private static final long NO_LIMIT_MS = 3_600_000;

  @TempDir Path root;

  @Test
  void aReplicaOfABusyGroupStaysUntilTheOneThatStoppedBeforeItIsBack() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      Node first = group.others(leader).getFirst();
      first.stop();
      group.write(1000);

      CompletableFuture<Void> spared = awaitSpared(leader, NO_LIMIT_MS);
      keepWriting(group, awaitSpared(group.others(leader).getLast(), 1000));
      assertThat(spared).isNotDone();

      first.start();
      keepWriting(group, spared);
      leader.stop();
      group.assertNothingLost(group.others(leader));
    }
  }

  @Test
  void aReplicaOfAnIdleGroupDoesNotWait() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      group.others(leader).getFirst().stop();

      group.await(awaitSpared(leader, NO_LIMIT_MS)::isDone);
    }
  }

  private static CompletableFuture<Void> awaitSpared(Node node, long limitMs) {
    CompletableFuture<CompletableFuture<Void>> asked = new CompletableFuture<>();
    node.tell(replica -> asked.complete(replica.awaitSpared(limitMs)));
    return asked.join();
  }

  private static void keepWriting(LocalGroup group, CompletableFuture<Void> until) {
    group.await(
        () -> {
          group.writeWithoutWaiting(1);
          return until.isDone();
        });
  }
}
