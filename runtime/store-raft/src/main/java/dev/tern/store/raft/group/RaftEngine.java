package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.google.protobuf.Message;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinDecision;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.jraft.RaftNode;
import dev.tern.store.raft.group.jraft.TernNodeOptions;
import java.io.IOException;
import java.util.List;

/** The JRaft node of one run of a replica, and its settings. */
final class RaftEngine {
  /** JRaft's queues block when full, so fewer proposals than this are ever let in. */
  static final int QUEUE_SLOTS = 8192;

  /**
   * Each of JRaft's heartbeats wakes six threads. Between them, entries or a word from the loop
   * tell followers that the leader lives.
   */
  private static final int HEARTBEAT_MS = 200;

  final RaftNode node;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final LogApplier applier;
  private final PeerId self;

  RaftEngine(String id, ReplicaContext context, ReplicaStorage disk, LogApplier applier) {
    this.context = context;
    this.disk = disk;
    this.applier = applier;
    self = PeerIds.peer(context.self());
    node = context.raft().newNode(id, self);
  }

  /** Blocks while the machine loads a snapshot, if it must. */
  void start(RejoinDecision.Admit verdict, RaftRpcClient calls, AdaptiveTimeout patience)
      throws IOException {
    disk.ballot.resume(Math.max(verdict.term(), disk.term()), self);
    AppendWindow window = new AppendWindow();
    NodeOptions options =
        new TernNodeOptions(
            (to, request, callback) -> calls.call(to, request, window.enter(request, callback)),
            patience::leaseMs);
    options.setRaftOptions(window);
    options.setFsm(applier);
    options.setElectionTimeoutMs(context.timeoutMs());
    options.setSnapshotUri(disk.snapshots.toString());
    options.setSnapshotIntervalSecs(0);
    options.setRpcProcessorThreadPoolSize(1);
    options.setServiceFactory(new Storage(disk));
    if (verdict.mark().equals(LogPosition.NONE)) {
      options.setInitialConf(PeerIds.configuration(verdict.roster().members()));
    }
    tune(window);
    if (!node.init(options)) {
      throw new IOException("JRaft did not start on " + context.settings().folder());
    }
  }

  private void tune(RaftOptions options) {
    options.setSyncMeta(true);
    // The log and the wire carry a CRC32C each, which the processor computes. JRaft's CRC64 would
    // add a dozen passes in software over every entry; see journal/raft-log.md.
    options.setEnableLogEntryChecksum(false);
    options.setElectionHeartbeatFactor(Math.max(2, context.timeoutMs() / HEARTBEAT_MS));
    options.setMaxByteCountPerRpc(RaftRpcServer.SNAPSHOT_CHUNK_BYTES);
    options.setDisruptorBufferSize(QUEUE_SLOTS);
    options.setMaxAppendBufferSize(32 << 20);
    // Above all that a leader leaves uncommitted, or a follower could not take what commits that.
    options.setMaxLogsInMemoryBytes(Proposals.MAX_PENDING_BYTES + Replica.MAX_ENTRY_BYTES);
    // A window of 10 MiB in a region fits the transport's queue; distant members need a wider one.
    options.setMaxBodySize(AppendWindow.BODY_BYTES);
    options.setMaxReplicatorInflightMsgs(Math.clamp(context.timeoutMs() / 10, 40, 100));
  }

  /** Whether JRaft takes this replica for the leader, though it may not be ready to serve. */
  boolean holdsOffice() {
    State state = node.getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  /** The term in which this replica leads and may serve, or 0. */
  long servingTerm() {
    return context.coldStart().isPending() ? 0 : leadingTerm();
  }

  /** The term in which this replica leads and has applied all earlier terms, or 0. */
  long leadingTerm() {
    long term = applier.leaderTerm();
    return node.isLeader(false) && term == disk.ballot.getTerm() ? term : 0;
  }

  /** The newest members in the log, fsynced here or not. */
  List<Address> members() {
    return PeerIds.addresses(node.getCurrentConf().getPeers());
  }

  /** The last entry, fsynced here or not, or 0 once the node has failed. */
  long lastIndex() {
    try {
      return node.getLastLogIndex();
    } catch (IllegalStateException failed) {
      return 0;
    }
  }

  /** The last entry applied, or 0 once the node has failed. */
  long appliedIndex() {
    try {
      return node.getLastAppliedLogIndex();
    } catch (IllegalStateException failed) {
      return 0;
    }
  }

  /**
   * Stands for election above both terms, unless the term has moved on. Blocks on the disk. JRaft
   * has no call for this, but a leader's request to take over does just that.
   */
  void stand(long ownTerm, long highestTerm) {
    if (disk.ballot.getTerm() != ownTerm || holdsOffice()) {
      return;
    }
    // Only a follower obeys, and a request from a later term makes it one.
    boolean candidate = node.getNodeState() == State.STATE_CANDIDATE;
    long term = Math.max(highestTerm, candidate ? ownTerm + 1 : ownTerm);
    if (term > ownTerm) {
      timeOut(term);
    }
    timeOut(term);
  }

  private void timeOut(long term) {
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self.toString())
            .setPeerId(self.toString())
            .setTerm(term)
            .build();
    node.handleTimeoutNowRequest(
        request,
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message toNobody) {}
        });
  }

  /** Blocks until JRaft's threads have ended. */
  void stop() throws InterruptedException {
    node.shutdown();
    node.join();
  }

  private static final class Storage extends DefaultJRaftServiceFactory {
    private final ReplicaStorage disk;

    Storage(ReplicaStorage disk) {
      this.disk = disk;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return disk.log;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return disk.ballot;
    }
  }
}
