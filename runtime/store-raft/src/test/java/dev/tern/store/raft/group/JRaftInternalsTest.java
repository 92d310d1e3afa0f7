package dev.tern.store.raft.group;

import static dev.tern.store.raft.group.BareNode.ELECTION_TIMEOUT_MS;
import static dev.tern.store.raft.group.BareNode.peer;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What Tern relies on in JRaft that JRaft does not promise. This module's README lists it. */
@Execution(ExecutionMode.CONCURRENT)
class JRaftInternalsTest {
  @TempDir Path folder;
  private BareNode bare;

  @BeforeEach
  void open() throws IOException {
    bare = new BareNode(folder);
  }

  @AfterEach
  void close() throws Exception {
    bare.close();
  }

  @Test
  void isTheVersionThatWasRead() {
    assertThat(NodeImpl.class.getProtectionDomain().getCodeSource().getLocation().getPath())
        .as("go through the list in runtime/store-raft/README.md before changing this")
        .endsWith("jraft-core-1.4.1.jar");
  }

  @Test
  void thePrivateAppendIsInTheLogOnReturnAndOnlyAFailureRunsItsClosure() {
    bare.start(3).lead();
    long last = bare.node.getLastLogIndex();

    CompletableFuture<Status> closure = bare.append(bare.ballot.getTerm());

    assertThat(bare.node.getLastLogIndex()).isEqualTo(last + 1);
    bare.commit();
    assertThat(closure).isNotDone();
    assertThat(bare.applied).hasSize(2).allMatch(ByteBuffer::hasArray);
  }

  @Test
  void anAppendForAnotherTermOrOneThatIsBusyNeverReachesTheLog() {
    bare.electionTimeoutMs = 60_000; // A handover is given up after this, and is then not busy.
    bare.start(3).lead();
    long last = bare.node.getLastLogIndex();
    assertThat(bare.append(bare.ballot.getTerm() + 1).join().isOk()).isFalse();

    assertThat(bare.node.transferLeadershipTo(peer(1)).isOk()).isTrue();
    Status status = bare.append(bare.ballot.getTerm()).join();

    assertThat(status.getRaftError()).isEqualTo(RaftError.EBUSY);
    assertThat(bare.node.getLastLogIndex()).isEqualTo(last);
  }

  @Test
  void anEntryThatIsInTheLogIsNeverCalledBusy() {
    bare.start(3).lead();
    bare.othersAgree = false;
    CompletableFuture<Status> closure = bare.append(bare.ballot.getTerm());

    bare.timeOut(bare.ballot.getTerm() + 1);

    assertThat(closure.join().getRaftError()).isNotIn(RaftError.EBUSY, RaftError.SUCCESS);
  }

  @Test
  void aTimeoutNowFromItselfStartsAnElectionInAFollowerOfThatTerm() {
    bare.start(3).timeOut(5);
    assertThat(bare.node.getNodeState()).isEqualTo(State.STATE_FOLLOWER);
    assertThat(bare.ballot.getTerm()).isEqualTo(5);

    bare.timeOut(5);
    assertThat(bare.node.getNodeState()).isEqualTo(State.STATE_CANDIDATE);
    assertThat(bare.ballot.getVotedFor()).isEqualTo(peer(0));
    assertThat(bare.sent)
        .hasSize(2)
        .allMatch(it -> it instanceof RequestVoteRequest vote && !vote.getPreVote());

    bare.timeOut(6);
    assertThat(bare.ballot.getTerm()).as("a candidate does not obey").isEqualTo(6);
    bare.timeOut(7);
    assertThat(bare.node.getNodeState()).isEqualTo(State.STATE_FOLLOWER);
  }

  @Test
  void noTimerButTheFactorysStartsAnElectionOrASnapshot() {
    bare.start(3);
    Await.ms(15 * ELECTION_TIMEOUT_MS);
    assertThat(bare.sent).isEmpty();

    bare.timeOut(bare.ballot.getTerm());
    Await.ms(15 * ELECTION_TIMEOUT_MS);
    assertThat(bare.node.getNodeState()).isEqualTo(State.STATE_CANDIDATE);
    assertThat(bare.sent).hasSize(2);

    bare.timeOut(bare.ballot.getTerm() + 1);
    bare.lead();
    Await.ms(15 * ELECTION_TIMEOUT_MS);
    assertThat(bare.saved).isNull();
  }

  @Test
  void theOnlyMemberElectsItselfAsItStarts() {
    bare.start(1);
    bare.await(() -> bare.node.isLeader(false));
  }

  @Test
  void aVoteThatTheBallotHoldsAtTheStartIsSpent() {
    bare.ballot.resume(5, peer(0));
    bare.start(3);

    assertThat(grants(5)).isFalse();
    assertThat(grants(6)).isTrue();
    assertThat(bare.ballot.getTerm()).isEqualTo(6);
    assertThat(bare.ballot.getVotedFor()).isEqualTo(peer(1));
  }

  @Test
  void theLeaseIsAskedForAgainAtEachCheck() {
    bare.start(3).lead();
    bare.othersAgree = false;
    Await.ms(10 * ELECTION_TIMEOUT_MS);
    assertThat(bare.node.isLeader(false)).isTrue();

    bare.leaseMs = 1;

    bare.await(() -> !bare.node.isLeader(false));
  }

  @Test
  void theJobThatWakesAReplicatorIsKnownByItsClass() {
    bare.start(3).lead();
    int before = bare.loopTasks.get();
    bare.await(
        () -> {
          bare.commit();
          return bare.loopTasks.get() > before;
        });
  }

  @Test
  void aFollowerCopiesEntriesOutOfARequestAndAnswersOnceTheyAreInTheLog() {
    bare.start(3);
    byte[] message = {1, 2, 3};

    CompletableFuture<Message> reply = send(0, 1, UnsafeByteOperations.unsafeWrap(message));
    Arrays.fill(message, (byte) 0);

    assertThat(reply.thenApply(_ -> bare.log.last().index()).join()).isEqualTo(1);
    var _ = send(1, 1, ByteString.EMPTY);
    bare.await(() -> bare.applied.size() == 1);
    assertThat(bare.applied).containsExactly(ByteBuffer.wrap(new byte[] {1, 2, 3}));
  }

  @Test
  void aCommitIndexOfZeroOnlyPutsOffApplying() {
    bare.start(3);
    ByteString data = ByteString.copyFromUtf8("x");
    send(0, 1, data).join();
    bare.await(() -> bare.applied.size() == 1);

    assertThat(((AppendEntriesResponse) send(1, 0, data).join()).getSuccess()).isTrue();
    assertThat(bare.applied).hasSize(1);

    send(2, 2, ByteString.EMPTY).join();
    bare.await(() -> bare.applied.size() == 2);
  }

  @Test
  void aFollowerRefusesToMatchAnEntryThatOnlyItsSnapshotHolds() {
    bare.start(3).lead();
    for (int snapshots = 0; snapshots < 2; snapshots++) {
      bare.commit();
      assertThat(bare.snapshot().isOk()).isTrue();
    }
    long last = bare.node.getLastLogIndex();

    assertThat(send(2, last - 1, 0, ByteString.EMPTY).join())
        .matches(reply -> !((AppendEntriesResponse) reply).getSuccess());
    assertThat(send(2, last, 0, ByteString.EMPTY).join())
        .matches(reply -> ((AppendEntriesResponse) reply).getSuccess());
  }

  @Test
  void aTermBeginsWithAnEntryThatTheMachineIsNotGiven() {
    bare.start(3).lead();

    assertThat(bare.node.getLastAppliedLogIndex()).isEqualTo(1);
    assertThat(bare.applied).isEmpty();
  }

  @Test
  void aMachineThatThrowsFailsTheNode() {
    bare.start(3).lead();
    bare.applyThrows = true;

    var _ = bare.append(bare.ballot.getTerm());

    bare.await(() -> bare.node.getNodeState() == State.STATE_ERROR);
    assertThatThrownBy(bare.node::getLastLogIndex).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(bare.node::getLastAppliedLogIndex).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aSnapshotReplacesTheLastAndDropsOnlyTheLogBeforeThatOne() throws IOException {
    bare.start(3).lead();
    bare.commit();
    assertThat(bare.snapshot().isOk()).isTrue();
    long first = bare.saved.position().index();
    // Followers can commit an entry before it is written here, and the next would share its
    // segment.
    bare.await(() -> bare.log.last().index() >= first);
    bare.commit();
    bare.commit();
    assertThat(bare.snapshot().isOk()).isTrue();
    long second = bare.saved.position().index();

    assertThat(DurableFolders.list(bare.snapshots))
        .containsExactly(SnapshotManifest.folder(bare.snapshots, second));
    assertThat(SnapshotManifest.read(SnapshotManifest.folder(bare.snapshots, second)))
        .isEqualTo(bare.saved);
    // The log drops its segments one by one, so its start passes through the earlier entries.
    bare.await(
        () -> {
          bare.commit();
          return bare.log.getFirstLogIndex() > first;
        });
    assertThat(bare.log.getFirstLogIndex()).isEqualTo(first + 1);
  }

  @Test
  void aSnapshotThatFailsWithEagainLeavesTheNodeAndTheLastSnapshot() throws IOException {
    bare.start(3).lead();
    assertThat(bare.snapshot().isOk()).isTrue();
    List<Path> before = DurableFolders.list(bare.snapshots);
    bare.commit();
    bare.snapshotResult = new Status(RaftError.EAGAIN, "no room");

    assertThat(bare.snapshot().getRaftError()).isEqualTo(RaftError.EAGAIN);

    assertThat(DurableFolders.list(bare.snapshots)).isEqualTo(before);
    bare.commit();
    bare.snapshotResult = Status.OK();
    assertThat(bare.snapshot().isOk()).isTrue();
  }

  @Test
  void itStartsFromASnapshotWhoseListTernHasWritten() throws Exception {
    bare.start(3).lead();
    assertThat(bare.snapshot().isOk()).isTrue();
    bare.close();
    Path snapshot = DurableFolders.list(bare.snapshots).getFirst();
    Files.delete(snapshot.resolve("__raft_snapshot_meta"));
    bare.saved.writeListing(snapshot);

    bare = new BareNode(folder).start(3);

    assertThat(bare.loads).as("loaded before init returned").hasValue(1);
  }

  @Test
  void aNewcomerThatNeverAnswersEndsAChangeWithNothingLogged() {
    bare.start(3).lead();
    bare.othersAgree = false;
    long last = bare.node.getLastLogIndex();
    CompletableFuture<Status> done = new CompletableFuture<>();

    bare.node.changePeers(new Configuration(List.of(peer(0), peer(1), peer(3))), done::complete);

    assertThat(done.orTimeout(60, TimeUnit.SECONDS).join().getRaftError())
        .isEqualTo(RaftError.ECATCHUP);
    assertThat(bare.node.getLastLogIndex()).isEqualTo(last);
  }

  @Test
  void aPeersIpMayBeAnyTextWithoutAColon() {
    Address address = new Address("a region", "::1", 7100, 1000);
    PeerId parsed = PeerId.parsePeer(PeerIds.peer(address).toString());
    assertThat(PeerIds.address(parsed.getEndpoint())).isEqualTo(address);
  }

  @Test
  void itReadsEachSystemPropertyThatTernSets() throws IOException {
    List<String> set =
        System.getProperties().stringPropertyNames().stream()
            .filter(name -> name.startsWith("jraft."))
            .toList();
    try (InputStream code = Utils.class.getResourceAsStream("Utils.class")) {
      assertThat(set).isNotEmpty();
      assertThat(new String(code.readAllBytes(), ISO_8859_1)).contains(set);
    }
  }

  private boolean grants(long term) {
    Message response =
        bare.node.handleRequestVoteRequest(
            RequestVoteRequest.newBuilder()
                .setGroupId(bare.node.getGroupId())
                .setServerId(peer(1).toString())
                .setPeerId(peer(0).toString())
                .setTerm(term)
                .setLastLogTerm(1)
                .setLastLogIndex(1)
                .setPreVote(false)
                .build());
    return ((RequestVoteResponse) response).getGranted();
  }

  /** As a leader of term 1, sends one entry, or a heartbeat if there is no data. */
  private CompletableFuture<Message> send(long after, long committed, ByteString data) {
    return send(1, after, committed, data);
  }

  private CompletableFuture<Message> send(long term, long after, long committed, ByteString data) {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("another name")
            .setServerId(peer(1).toString())
            .setPeerId(peer(0).toString())
            .setTerm(term)
            .setPrevLogTerm(Math.min(after, 1))
            .setPrevLogIndex(after)
            .setCommittedIndex(committed);
    if (!data.isEmpty()) {
      EntryMeta.Builder entry = EntryMeta.newBuilder().setTerm(1).setDataLen(data.size());
      request.addEntries(entry.setType(EntryType.ENTRY_TYPE_DATA)).setData(data);
    }
    CompletableFuture<Message> reply = new CompletableFuture<>();
    Message now = bare.node.handleAppendEntriesRequest(request.build(), BareNode.replyTo(reply));
    if (now != null) {
      reply.complete(now);
    }
    return reply.orTimeout(60, TimeUnit.SECONDS);
  }
}
