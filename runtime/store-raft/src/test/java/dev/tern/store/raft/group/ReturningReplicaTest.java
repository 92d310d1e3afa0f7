package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas that come back with old, empty or damaged disks. */
@Execution(ExecutionMode.CONCURRENT)
class ReturningReplicaTest {
  enum Return {
    EMPTY,
    OLD
  }

  /** Many times what an election takes. */
  private static final int WATCH_MS = 2500;

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource(Return.class)
  void withoutTheGuardAForgetfulAndALaggingReplicaLoseConfirmedEntries(Return disk)
      throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.guarded = false;
      Node down = strandEntriesOnAStoppedLeader(group, disk);
      Node usurper = group.awaitLeader(group.others(down));
      assertThat(usurper.ledger.numbers()).doesNotContain(group.confirmed.getLast());
    }
  }

  @ParameterizedTest
  @EnumSource(Return.class)
  void withTheGuardTheyWaitForTheLeader(Return disk) throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node down = strandEntriesOnAStoppedLeader(group, disk);
      assertLeaderless(group, down.address + "] to answer");
      down.start();
      group.assertNothingLost(group.nodes);
    }
  }

  /** Leaves the last entries on the leader alone, stops it, and lets the other two meet. */
  private static Node strandEntriesOnAStoppedLeader(LocalGroup group, Return disk)
      throws IOException {
    Node leader = group.start();
    group.write(20);
    Node forgetful = group.others(leader).getFirst();
    Node lagging = group.others(leader).getLast();
    forgetful.stop();
    Path backup = forgetful.folder.backUp();
    forgetful.start();
    group.assertNothingLost(group.nodes);
    group.isolate(lagging);
    group.write(20);
    leader.vanish();
    forgetful.vanish();
    switch (disk) {
      case EMPTY -> forgetful.folder.wipe();
      case OLD -> forgetful.folder.restore(backup);
    }
    group.heal();
    forgetful.start();
    return leader;
  }

  @Test
  void anOperatorsWordEndsTheWaitForAMemberThatIsGone() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node gone = group.start();
      group.write(20);
      List<Node> left = group.others(gone);
      group.nodes.forEach(group::isolate);
      group.nodes.forEach(Node::stop);
      group.heal();
      left.forEach(Node::start);
      assertLeaderless(group, "declare it gone");
      left.getFirst().tell(replica -> replica.declareGone(gone.address));
      group.assertNothingLost(left);
    }
  }

  /** The candidate may have been promised this vote before the disk was lost. */
  @Test
  void aReplicaThatHasNotCaughtUpRefusesItsVoteToALogThatLacksConfirmedEntries()
      throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      Node emptied = group.others(leader).getFirst();
      Node candidate = group.others(leader).getLast();
      group.write(20);
      emptied.vanish();
      emptied.folder.wipe();
      long id = 77;
      CompletableFuture<Kind> reply = new CompletableFuture<>();
      group.arrives =
          (to, envelope) -> {
            if (to == candidate && envelope.id() == id) {
              reply.complete(envelope.kind());
            }
            return to != emptied || envelope.kind() != Kind.APPEND;
          };
      emptied.start();
      group.await(() -> emptied.replica.health().phase() == ReplicaHealth.Phase.CATCHING_UP);
      long term = emptied.replica.health().term();
      RequestVoteRequest request =
          RequestVoteRequest.newBuilder()
              .setGroupId("test")
              .setServerId(PeerIds.peer(candidate.address).toString())
              .setPeerId(PeerIds.peer(emptied.address).toString())
              .setTerm(term + 1)
              .setLastLogTerm(1)
              .setLastLogIndex(1)
              .setPreVote(false)
              .build();

      candidate.forge(emptied, Kind.VOTE, id, TermHistoryFile.bodyOf(TermHistory.UNKNOWN, request));

      group.await(reply::isDone);
      assertThat(reply).isCompletedWithValue(Kind.ERROR);
    }
  }

  @Test
  void aLeaderRefillsAFollowerThatHasForgottenWhatItAcknowledged() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      group.write(20);
      follower.stop();
      Path backup = follower.folder.backUp();
      follower.start();
      group.write(500);
      group.assertNothingLost(group.nodes);
      follower.vanish();
      follower.folder.restore(backup);
      follower.start();
      follower.awaitCaughtUp(); // With no new entry to show the leader its mistake.
      assertThat(follower.ledger.numbers()).containsAll(group.confirmed);
    }
  }

  @Test
  void twoEmptyFoundersDoNotFoundTheGroupAgain() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node keeper = group.start();
      group.write(20);
      for (Node node : group.nodes) {
        node.vanish();
      }
      for (Node node : group.others(keeper)) {
        node.folder.wipe();
        node.start();
      }
      assertLeaderless(group, "waiting for a member of the group to answer");
      keeper.start();
      assertLeaderless(group, "came back empty");
      group.assertBackupLacksNothing(root);
    }
  }

  @ParameterizedTest
  @EnumSource(Return.class)
  void aFounderThatOnceStoodAloneRejoinsTheGroupThatGrew(Return disk) throws IOException {
    try (LocalGroup group = new LocalGroup(root, 1)) {
      group.tuning = GroupSettings::wideArea;
      Node founder = group.start();
      group.write(5);
      founder.stop();
      Path backup = founder.folder.backUp();
      founder.start();
      group.addNode().start();
      group.addNode().start();
      ReplicaTest.change(group, group.nodes);
      group.assertNothingLost(group.nodes);
      founder.vanish();
      switch (disk) {
        case EMPTY -> founder.folder.wipe();
        case OLD -> founder.folder.restore(backup);
      }
      founder.start();
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void eachKindOfDamageIsHealedFromTheOthers() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
      Node victim = group.others(group.start()).getFirst();
      Path folder = victim.folder.path();
      group.write(100);
      hurt(group, victim, () -> victim.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100)));
      hurt(group, victim, () -> Files.write(victim.folder.firstSegment(), new byte[7]));
      hurt(group, victim, () -> Files.write(folder.resolve("ballot"), new byte[3]));
      hurt(group, victim, () -> Folder.flipBit(folder.resolve("machine/ledger"), 20));
      Path marker = folder.resolve("snapshots");
      for (String file : List.of("manifest", "__raft_snapshot_meta", "machine/ledger")) {
        group.await(
            () -> {
              group.write(100);
              return marker.toFile().list((_, name) -> name.startsWith("snapshot_")).length > 0;
            });
        hurt(
            group,
            victim,
            () -> {
              Folder.flipBit(victim.folder.snapshot().resolve(file), 20);
              Folder.flipBit(folder.resolve("machine/ledger"), 20);
            });
      }
      // Those were mended from its own parity. Without that, only the others can help.
      for (String file : List.of("manifest", "machine/ledger")) {
        hurt(
            group,
            victim,
            () -> {
              DurableFolders.delete(folder.resolve("parity"));
              Folder.flipBit(victim.folder.snapshot().resolve(file), 20);
              Folder.flipBit(folder.resolve("machine/ledger"), 20);
            });
        group.await(
            () -> {
              group.write(100);
              return marker.toFile().list((_, name) -> name.startsWith("snapshot_")).length > 0;
            });
      }
      Ledger suspect = victim.ledger;
      victim.tell(replica -> replica.reportCorrupt("a reader's checksum failed"));
      group.await(() -> victim.ledger != suspect);
      group.assertNothingLost(group.nodes);
      group.await(() -> !Files.exists(folder.resolve("damaged")));
    }
  }

  private interface Harm {
    void strike() throws IOException;
  }

  private static void hurt(LocalGroup group, Node victim, Harm harm) throws IOException {
    group.assertNothingLost(group.nodes);
    victim.stop();
    harm.strike();
    victim.start();
    group.assertNothingLost(group.nodes);
  }

  @Test
  void logsThatAreAllDamagedInDifferentPlacesMendEachOther() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      damageEveryLog(group, 15);
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void whenEveryLogIsDamagedAtTheSameEntryTheLossIsNotSilent() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      damageEveryLog(group, 0);
      assertLeaderless(group, "before its disk was damaged");
      assertThat(group.nodes.getFirst().folder.path().resolve("damaged")).isNotEmptyDirectory();
    }
  }

  private static void damageEveryLog(LocalGroup group, int spacing) throws IOException {
    group.start();
    for (int batch = 0; batch < 10; batch++) {
      group.write(10);
      group.assertNothingLost(group.nodes);
    }
    group.nodes.forEach(group::isolate);
    group.nodes.forEach(Node::stop);
    group.heal();
    int victim = 5;
    for (Node node : group.nodes) {
      node.folder.flipBitIn(Ledger.entry(group.confirmed.get(victim), 100));
      victim += spacing;
      node.start();
    }
  }

  private static void assertLeaderless(LocalGroup group, String explanation) {
    group.await(() -> group.nodes.stream().anyMatch(node -> node.toString().contains(explanation)));
    for (int waitedMs = 0; waitedMs < WATCH_MS; waitedMs += 10) {
      assertThat(group.nodes).noneMatch(Node::leads);
      Await.ms(10);
    }
  }
}
