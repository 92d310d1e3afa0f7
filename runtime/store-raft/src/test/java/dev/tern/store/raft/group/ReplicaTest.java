package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import dev.tern.api.spi.Input;
import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.jraft.PeerIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ReplicaTest {
  @TempDir Path root;

  @Test
  void onlyTheLeaderServesAndTheOthersPointAtIt() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      assertThat(leader.propose(-1, 8).join())
          .isInstanceOfSatisfying(
              ReplicaResult.Done.class,
              done -> assertThat(new Input(done.result()).readLong()).isOne());
      assertThat(leader.ask(Replica::barrier).join()).isInstanceOf(ReplicaResult.Done.class);
      ReplicaResult refusal =
          new ReplicaResult.Refused("this replica does not lead", leader.address);
      assertThat(follower.propose(-2, 8).join()).isEqualTo(refusal);
      assertThat(follower.ask(Replica::barrier).join()).isEqualTo(refusal);
      group.write(2000);
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void carriesTheLargestEntryAndRefusesALargerOne() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = GroupSettings::wideArea;
      group.start();
      // On busy cores so large an entry can cost a leader its office.
      for (int attempt = 1; group.confirmed.isEmpty(); attempt++) {
        long number = group.freshNumber();
        ReplicaResult outcome =
            group.awaitLeader(group.nodes).propose(number, Replica.MAX_ENTRY_BYTES).join();
        if (outcome instanceof ReplicaResult.Done) {
          group.confirmed.add(number);
        } else {
          assertThat(attempt).as("attempts, of which the last was %s", outcome).isLessThan(5);
        }
      }
      assertThat(group.awaitLeader(group.nodes).propose(-1, Replica.MAX_ENTRY_BYTES + 1).join())
          .isInstanceOfSatisfying(
              ReplicaResult.Refused.class, it -> assertThat(it.reason()).contains("too large"));
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void aLeaderThatIsCutOffPassesNoBarrierAndConfirmsNothing() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node old = group.start();
      group.write(10);
      group.isolate(old);
      CompletableFuture<ReplicaResult> barrier = old.ask(Replica::barrier);
      CompletableFuture<ReplicaResult> proposal = old.propose(-1, 8);
      group.write(10, group.others(old));
      assertThat(barrier.join()).isInstanceOf(ReplicaResult.Refused.class);
      assertThat(proposal.join()).isNotInstanceOf(ReplicaResult.Done.class);
      group.heal();
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void aFollowerThatLosesTheLeaderOrRestartsDoesNotDisturbIt() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      group.assertNothingLost(group.nodes);
      long term = leader.replica.health().term();
      Node follower = group.others(leader).getFirst();
      group.cut(leader, follower);
      Await.ms(2000);
      group.heal();
      follower.stop();
      follower.start();
      group.assertNothingLost(group.nodes);
      assertThat(follower.replica.health().term()).isEqualTo(term);
    }
  }

  /** The third member is away, so nothing is confirmed without the follower. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostAppendOrALostAnswerDoesNotHoldUpAFollowerThatAnswersHeartbeats(boolean answer) {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      group.assertNothingLost(group.nodes);
      Node follower = group.others(leader).getFirst();
      group.others(leader).getLast().vanish();
      AtomicLong lostId = new AtomicLong();
      AtomicInteger heartbeatsSince = new AtomicInteger();
      group.arrives =
          (to, message) -> {
            if (to != follower || message.kind() != RaftEnvelope.Kind.APPEND) {
              return message.kind() != RaftEnvelope.Kind.RESPONSE || message.id() != lostId.get();
            }
            if (LocalGroup.appendIn(message).getEntriesCount() > 0) {
              return !lostId.compareAndSet(0, message.id()) || answer;
            }
            if (lostId.get() != 0) {
              heartbeatsSince.incrementAndGet();
            }
            return true;
          };
      CompletableFuture<ReplicaResult> outcome = leader.propose(group.freshNumber(), 8);
      group.await(() -> outcome.isDone() || heartbeatsSince.get() >= 30);
      assertThat(lostId).doesNotHaveValue(0);
      assertThat(outcome.getNow(null)).isInstanceOf(ReplicaResult.Done.class);
    }
  }

  @Test
  void aStoppingLeaderHandsOverFirst() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.start();
      for (int round = 0; round < 4; round++) {
        group.write(50);
        Node leader = group.awaitLeader(group.nodes);
        CompletableFuture<Boolean> sawSuccessor = new CompletableFuture<>();
        leader.tell(
            replica ->
                replica.onChange(
                    () -> {
                      if (replica.leader() != null && !leader.address.equals(replica.leader())) {
                        sawSuccessor.complete(true);
                      }
                    }));
        leader.stop();
        assertThat(sawSuccessor).isCompleted();
        leader.start();
        leader.awaitCaughtUp();
      }
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void aFollowerIsSentASnapshotOnlyOnceTheLogNoLongerReachesIt() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      group.write(400);
      group.assertNothingLost(group.nodes);
      group.isolate(follower);
      group.write(400);
      group.heal();
      group.assertNothingLost(group.nodes);
      assertThat(follower.ledger.loads()).isZero();

      group.isolate(follower);
      for (int round = 0; round < 5; round++) {
        group.write(600);
        Await.ms(300);
      }
      group.heal();
      group.assertNothingLost(group.nodes);
      assertThat(follower.ledger.loads()).isPositive();
      assertThat(leader.replica.health().logBytes()).isLessThan(3800 * 125);

      group.nodes.forEach(Node::vanish);
      group.start();
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void aFollowerIsNotSentASnapshotThatTheLeaderIsAboutToReplace() {
    CompletableFuture<Boolean> saving = new CompletableFuture<>();
    CompletableFuture<Boolean> maySave = new CompletableFuture<>();
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.wideArea().withSnapshotLogBytes(64 << 10);
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      follower.vanish();
      for (int round = 0; round < 5; round++) {
        group.write(600);
        Await.ms(300);
      }
      leader.ledger.beforeSave =
          () -> {
            saving.complete(true);
            maySave.join();
          };
      try {
        while (!saving.isDone()) {
          group.write(200);
        }
        follower.start();
        Await.ms(3000);
        assertThat(follower.ledger.loads()).isZero();
      } finally {
        maySave.complete(true);
      }
      group.assertNothingLost(group.nodes);
      assertThat(follower.ledger.loads()).isOne();
    }
  }

  @Test
  void aFollowerSkipsASnapshotFromBeforeWhatItHasApplied() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.start();
      group.write(50);
      group.assertNothingLost(group.nodes);
      Node leader = group.awaitLeader(group.nodes);
      Node follower = group.others(leader).getFirst();
      long term = leader.replica.health().term();
      InstallSnapshotRequest offer =
          InstallSnapshotRequest.newBuilder()
              .setGroupId("test")
              .setServerId(PeerIds.peer(leader.address).toString())
              .setPeerId(PeerIds.peer(follower.address).toString())
              .setTerm(term)
              .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(20).setLastIncludedTerm(term))
              .setUri("remote://" + PeerIds.peer(leader.address).getEndpoint() + "/1")
              .build();
      CompletableFuture<Boolean> taken = new CompletableFuture<>();
      group.arrives =
          (to, reply) -> {
            if (to == leader && reply.id() == 77) {
              taken.complete(
                  reply.kind() == RaftEnvelope.Kind.RESPONSE
                      && Protobufs.parse(InstallSnapshotResponse.parser(), reply.body())
                          .getSuccess());
            }
            return true;
          };
      leader.forge(
          follower,
          RaftEnvelope.Kind.INSTALL_SNAPSHOT,
          77,
          TermHistoryFile.bodyOf(TermHistory.UNKNOWN, offer));
      group.await(taken::isDone);
      assertThat(taken).isCompletedWithValue(true);
      group.assertNothingLost(group.nodes);
      assertThat(follower.ledger.loads()).isZero();
    }
  }

  @Test
  void aDeadMemberIsReplaced() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(16 << 10);
      Node leader = group.start();
      group.write(2000);
      Node founder = group.others(leader).getFirst();
      group.others(leader).getLast().vanish();
      Node newcomer = group.addNode();
      newcomer.start();
      List<Node> members = List.of(leader, founder, newcomer);
      change(group, members);
      group.assertNothingLost(members);

      // Its configuration still names the dead member, and not the newcomer.
      founder.vanish();
      founder.folder.wipe();
      founder.start();
      group.assertNothingLost(members);
      assertThat(founder.replica.members()).hasSameElementsAs(LocalGroup.addresses(members));
    }
  }

  @Test
  void aGroupOfOneRestartsGrowsAndLosesItsFounder() {
    try (LocalGroup group = new LocalGroup(root, 1)) {
      Node founder = group.start();
      group.write(10);
      founder.stop();
      group.start();
      assertThat(founder.ask(Replica::barrier).join()).isInstanceOf(ReplicaResult.Done.class);
      group.assertNothingLost(group.nodes);
      while (group.nodes.size() < 4) {
        group.addNode().start();
        change(group, group.nodes);
      }
      change(group, group.others(founder));
      founder.stop();
      group.assertNothingLost(group.others(founder));
    }
  }

  @Test
  void aFullDiskTakesOneReplicaOutUntilSpaceReturns() {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node leader = group.start();
      leader.diskFull = true;
      assertThat(leader.propose(-1, 8).join()).isInstanceOf(ReplicaResult.InDoubt.class);
      group.write(100, group.others(leader));
      leader.diskFull = false;
      group.assertNothingLost(group.nodes);
    }
  }

  @Test
  void boltAndHessianAreNotOnTheClassPath() {
    for (String name :
        List.of("com.alipay.remoting.rpc.RpcServer", "com.caucho.hessian.io.Hessian2Input")) {
      assertThatThrownBy(() -> Class.forName(name)).isInstanceOf(ClassNotFoundException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneMemberIsReplacedThoughOnlyItHasTheLastStepOfTheMove(boolean restart) {
    try (LocalGroup group = new LocalGroup(root, 1)) {
      Node leaver = group.start();
      group.write(5);
      Node heir = group.addNode();
      heir.start();
      AtomicBoolean withheld = new AtomicBoolean();
      group.arrives =
          (_, envelope) -> {
            withheld.compareAndSet(false, endsAChange(envelope));
            return !withheld.get();
          };
      group.await(
          () ->
              leaver.ask((it, done) -> it.changeMembers(List.of(heir.address), done)).join()
                  instanceof ReplicaResult.InDoubt);
      assertThat(withheld).isTrue();
      if (restart) {
        group.cutPower();
        group.nodes.forEach(Node::start);
      }
      group.arrives = (_, _) -> true;

      group.assertNothingLost(List.of(heir));
    }
  }

  private static boolean endsAChange(RaftEnvelope envelope) {
    return envelope.kind() == RaftEnvelope.Kind.APPEND
        && LocalGroup.appendIn(envelope).getEntriesList().stream()
            .anyMatch(
                it ->
                    it.getPeersCount() > 0
                        && it.getOldPeersCount() == 0
                        && !it.getPeers(0).equals(PeerIds.peer(envelope.sender()).toString()));
  }

  static void change(LocalGroup group, List<Node> members) {
    group.await(
        () ->
            group
                    .awaitLeader(group.nodes)
                    .ask(
                        (replica, done) ->
                            replica.changeMembers(LocalGroup.addresses(members), done))
                    .join()
                instanceof ReplicaResult.Done);
  }
}
