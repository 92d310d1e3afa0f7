package dev.tern.store.raft.group;

import static dev.tern.store.raft.group.LocalGroup.carriesEntriesAfter;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A leader is elected in the middle of a move, and is deposed before it commits. Only one disk is
 * bad, and no operator says anything. The timeouts are the directory's.
 */
class InheritedMoveTest {
  @TempDir Path root;

  @Test
  void anEmptiedMemberWaitsForTheMemberThatIsBeingMovedAway() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = GroupSettings::wideArea;
      Node mover = group.start();
      List<Node> others = group.others(mover).stream().sorted(comparing(Node::toString)).toList();
      Node leaving = others.getFirst();
      Node emptied = others.getLast();
      group.assertNothingLost(group.nodes);
      Node newcomer = group.addNode();
      newcomer.start();
      Await.ms(1_000); // A replica's health is a tick old.

      // The first step of the move reaches only the mover's own log. It restarts, and is elected.
      long end = lastIndex(mover);
      group.arrives = (_, message) -> !carriesEntriesAfter(end, message);
      var _ =
          mover.ask(
              (replica, done) ->
                  replica.changeMembers(
                      LocalGroup.addresses(List.of(mover, emptied, newcomer)), done));
      group.await(() -> lastIndex(mover) == end + 1);
      part(group, leaving, emptied);
      mover.vanish();
      mover.start();
      group.await(() -> lastIndex(mover) == end + 2);
      assertThat(mover.replica.members()).contains(newcomer.address);

      // The two that know nothing of the move elect the one that was to leave, and confirm a write.
      group.heal();
      for (Node one : List.of(leaving, emptied)) {
        part(group, one, mover);
        part(group, one, newcomer);
      }
      group.arrives =
          (to, message) ->
              to == leaving
                  ? message.kind() != RaftEnvelope.Kind.QUESTION
                  : to != newcomer || !carriesEntriesAfter(end, message);
      group.write(1, List.of(leaving, emptied));
      long confirmed = group.confirmed.getLast();

      // The other comes back empty, before the mover has noticed anything.
      emptied.vanish();
      emptied.folder.wipe();
      group.heal();
      group.isolate(leaving);
      emptied.start();
      Await.ms(500);
      group.arrives = (_, _) -> true;
      Await.ms(5_000);

      for (Node node : List.of(mover, emptied, newcomer)) {
        CompletableFuture<ReplicaResult> outcome = node.propose(group.freshNumber(), 100);
        if (outcome.join() instanceof ReplicaResult.Done) {
          assertThat(node.ledger.numbers()).as("the history of %s", node).contains(confirmed);
        }
      }
    }
  }

  private static void part(LocalGroup group, Node one, Node other) {
    group.cut(one, other);
    group.cut(other, one);
  }

  private static long lastIndex(Node node) {
    return node.replica.health().lastLogIndex();
  }
}
