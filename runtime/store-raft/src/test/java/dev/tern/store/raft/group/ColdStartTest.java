package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group records a cold start whenever it may have gone back, and at no other time. */
@Execution(ExecutionMode.CONCURRENT)
class ColdStartTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPowerCutIsOne(int size) {
    try (LocalGroup group = new LocalGroup(root, size)) {
      group.start();
      group.write(5);
      group.cutPower();
      Node leader = group.start();
      assertThat(leader.ledger.heldAtColdStart()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restartsInTurnAreNone(int size) {
    try (LocalGroup group = new LocalGroup(root, size)) {
      group.start();
      group.assertNothingLost(group.nodes);
      for (Node node : group.nodes) {
        node.vanish();
        node.start();
        group.assertNothingLost(group.nodes);
      }
      assertThat(group.nodes).allMatch(it -> it.ledger.heldAtColdStart() <= 0);
    }
  }

  @Test
  void aMemberThatHasKeptRunningRecordsOneIfItNeedsTheVoteOfOneThatHasNot() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      group.write(5);
      group.others(leader).forEach(Node::vanish);
      CompletableFuture<ReplicaResult> pending = leader.propose(group.freshNumber(), 100);
      // Its log is the longest, and the others stand for nothing.
      group.arrives = (_, it) -> it.kind() != Kind.VOTE || it.sender().equals(leader.address);
      group.others(leader).forEach(Node::start);

      assertThat(pending.join()).isNotInstanceOf(ReplicaResult.Done.class);
      group.await(() -> leader.ledger.heldAtColdStart() >= 5);
      group.assertNothingLost(group.nodes);
    }
  }

  /** The long timeout keeps it in office while the others are away. */
  @Test
  void aSittingLeaderConfirmsNothingMoreBeforeOneIfBothOthersHaveRestarted() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = it -> it.withElectionTimeoutMs(2500);
      Node leader = group.start();
      group.write(5);
      group.assertNothingLost(group.nodes);
      List<Node> others = group.others(leader);
      others.forEach(Node::vanish);
      // To the leader it is all one whether they did more, and were put back, in this time.
      others.forEach(Node::start);

      group.write(1);
      Ledger ledger = group.awaitLeader(group.nodes).ledger;
      assertThat(ledger.heldAtColdStart())
          .isBetween(6, ledger.numbers().indexOf(group.confirmed.getLast()));
    }
  }

  @Test
  void itIsNotForgottenIfTheMembersRestartInTurnBeforeItIsRecorded() {
    try (LocalGroup group = new LocalGroup(root, 2)) {
      group.start();
      group.write(5);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      group.arrives = (_, it) -> it.kind() != Kind.VOTE;
      group.nodes.forEach(Node::start);
      awaitAdmitted(group);
      for (Node node : group.nodes) {
        node.vanish();
        node.start();
        awaitAdmitted(group);
      }
      group.arrives = (_, _) -> true;
      assertThat(group.awaitLeader(group.nodes).ledger.heldAtColdStart()).isEqualTo(6);
    }
  }

  private static void awaitAdmitted(LocalGroup group) {
    for (Node node : group.nodes) {
      group.await(() -> node.replica.health().phase() == ReplicaHealth.Phase.CATCHING_UP);
    }
  }
}
