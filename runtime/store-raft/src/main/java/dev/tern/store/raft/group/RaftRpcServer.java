package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.jraft.RaftNode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands other replicas' requests to JRaft, as far as the guard allows. */
final class RaftRpcServer {
  static final int SNAPSHOT_CHUNK_BYTES = 4 << 20;

  /**
   * One chunk is fetched in each round trip, so only distant members gain by large ones. Those are
   * too large for the young generation and for the pools of buffers.
   */
  static final int NEAR_CHUNK_BYTES = 768 << 10;

  /** Holds an install to 500 MB a second, which leaves a disk room for its logs. */
  private static final int SNAPSHOT_NANOS_A_BYTE = 2;

  /** Followers apply in batches this far apart, instead of waking up for every entry. */
  private static final int COMMIT_GAP_MS = 20;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final HardState ballot;
  private final RaftNode node;
  private final RejoinProtocol admission;
  private final PreVote elections;
  private final Runnable onOutdated;
  private final Consumer<LogDiverged> onDiverged;

  /** The replies to one leader's appends, from the oldest that waits for the disk. */
  private final Queue<Reply> owed = new ArrayDeque<>();

  private long owedTerm;
  private @Nullable Reply install;
  private volatile long nextChunkNanos;
  private long nextCommitMs = Long.MIN_VALUE;

  RaftRpcServer(
      ReplicaContext context,
      ReplicaStorage disk,
      RaftNode node,
      RejoinProtocol admission,
      PreVote elections,
      Runnable onOutdated,
      Consumer<LogDiverged> onDiverged) {
    this.context = context;
    this.disk = disk;
    ballot = disk.ballot;
    this.node = node;
    this.admission = admission;
    this.elections = elections;
    this.onOutdated = onOutdated;
    this.onDiverged = onDiverged;
    nextChunkNanos = context.loop().nanos();
  }

  static void refuse(ReplicaContext context, RaftEnvelope request, String reason) {
    new Reply(context, request).send(error(reason));
  }

  void append(RaftEnvelope envelope) {
    TermHistory lineage = TermHistory.read(envelope.body());
    AppendEntriesRequest request =
        Protobufs.parseInPlace(AppendEntriesRequest.parser(), envelope.body());
    long unclaimedBytes = request.getData().size();
    for (EntryMeta entry : request.getEntriesList()) {
      if (entry.getDataLen() < 0 || entry.getDataLen() > unclaimedBytes) {
        throw new Malformed("an entry is longer than the message that holds it");
      }
      unclaimedBytes -= entry.getDataLen();
    }
    if (endIfGivenUp(envelope, nearest(disk.end(), request))) {
      return;
    }
    LogPosition applied = disk.everApplied();
    if (endIfDiverged(envelope, request.getTerm(), applied, nearest(applied, request))) {
      return;
    }
    if (!follows(envelope, request.getTerm(), lineage, request.getEntriesCount() == 0)) {
      return;
    }
    if (disk.snapshot() instanceof SnapshotManifest snapshot
        && request.getPrevLogIndex() < snapshot.position().index()) {
      request = after(snapshot.position(), request);
    }
    if (request.getEntriesCount() > 0 && context.nowMs() < nextCommitMs) {
      request = request.toBuilder().setCommittedIndex(0).build();
    } else {
      nextCommitMs = context.nowMs() + COMMIT_GAP_MS;
    }
    Reply reply = new Reply(context, envelope);
    Message response = node.handleAppendEntriesRequest(request, new RpcRequestClosure(reply));
    if (response != null) {
      reply.send(response);
    }
    noteOwed(reply, request);
    elections.heardLeader(envelope.sender(), request.getTerm());
    if (!envelope.stamp().cold() && request.getTerm() == ballot.getTerm()) {
      context.coldStart().settle();
    }
  }

  /** Lets the leader tell an append that waits for this disk from one that was lost. */
  private void noteOwed(Reply reply, AppendEntriesRequest request) {
    if (request.getTerm() < owedTerm) {
      return;
    }
    if (request.getTerm() > owedTerm) {
      owedTerm = request.getTerm();
      owed.clear();
    }
    while (!owed.isEmpty() && owed.element().sent) {
      owed.remove();
    }
    if (!reply.sent) {
      owed.add(reply);
    } else if (request.getEntriesCount() == 0) {
      context.send(
          reply.to, Kind.ANSWERED_BELOW, owed.isEmpty() ? reply.id : owed.element().id, _ -> {});
    }
  }

  /** Of the leader's entries that a request names, the one whose index is nearest to this one's. */
  private static LogPosition nearest(LogPosition own, AppendEntriesRequest request) {
    long prevIndex = request.getPrevLogIndex();
    int overlap = Math.clamp(own.index() - prevIndex, 0, request.getEntriesCount());
    long term = overlap == 0 ? request.getPrevLogTerm() : request.getEntries(overlap - 1).getTerm();
    return new LogPosition(term, prevIndex + overlap);
  }

  /**
   * Ends the run if the leader's log cannot hold an entry that was applied here. Every leader has
   * all that is committed, unless it has been deposed, or the terms have jumped, or nobody noticed
   * one. In the last case this disk may be the only copy, so the next run keeps it whole.
   */
  private boolean endIfDiverged(
      RaftEnvelope request, long term, LogPosition applied, LogPosition ofLeader) {
    if (!applied.contradicts(ofLeader)
        || applied.equals(LogPosition.NONE)
        || ofLeader.term() == 0
        || term < disk.term()
        || RejoinGuard.predatesLoss(applied, new LogPosition(term, 0))) {
      return false;
    }
    diverge(request, new LogDiverged(applied, ofLeader));
    return true;
  }

  private void diverge(RaftEnvelope request, LogDiverged cause) {
    refuse(context, request, "this replica has other entries than the leader has");
    onDiverged.accept(cause);
  }

  /**
   * Takes over a leader's lineage, unless it shows that this disk is of another history. Entries
   * are refused until that has been checked, since JRaft would match them by term and index alone.
   */
  private boolean follows(RaftEnvelope request, long term, TermHistory ofLeader, boolean whole) {
    TermHistory own = disk.terms.lineage();
    if (term < disk.term() || !ofLeader.endsIn(term)) {
      return true;
    }
    if (own.last().equals(ofLeader.last())) {
      disk.terms.adopt(own);
      return true;
    }
    if (!whole) {
      refuse(context, request, "this replica has yet to hear of the leader's earlier terms");
      return false;
    }
    if (own.forksFrom(ofLeader, disk.end())) {
      diverge(request, new LogDiverged(disk.end()));
      return false;
    }
    if (ofLeader.hasOutrun(own) && !disk.end().equals(LogPosition.NONE)) {
      diverge(request, LogDiverged.perhaps(disk.end(), "its leader no longer lists those terms"));
      return false;
    }
    LogPosition applied = disk.everApplied();
    LogPosition there = new LogPosition(ofLeader.termAt(applied.index()), applied.index());
    if (endIfDiverged(request, term, applied, there)) {
      return false;
    }
    disk.terms.adopt(ofLeader);
    return true;
  }

  /**
   * Ends the run if the leader has an entry from after a jump of the terms where this disk has one
   * from before it. The machine may have applied that one, and would skip the leader's. The next
   * run sets the disk aside.
   */
  private boolean endIfGivenUp(RaftEnvelope request, LogPosition ofLeader) {
    LogPosition end = disk.end();
    if (ofLeader.index() > end.index() || !RejoinGuard.predatesLoss(end, ofLeader)) {
      return false;
    }
    refuse(context, request, "this replica holds entries that were given up");
    onOutdated.run();
    return true;
  }

  /**
   * The part of a request that follows a snapshot. What the snapshot holds is committed, so it
   * matches the leader's log. JRaft would refuse an entry that it no longer has, and the leader
   * would then search backwards for ever. A request that plainly does not match is left as it is.
   */
  private static AppendEntriesRequest after(LogPosition snapshot, AppendEntriesRequest request) {
    List<EntryMeta> entries = request.getEntriesList();
    int covered = (int) Math.min(entries.size(), snapshot.index() - request.getPrevLogIndex());
    long term = covered == 0 ? request.getPrevLogTerm() : entries.get(covered - 1).getTerm();
    if (term > snapshot.term()) {
      return request;
    }
    long coveredBytes = entries.stream().limit(covered).mapToLong(EntryMeta::getDataLen).sum();
    return request.toBuilder()
        .setPrevLogIndex(snapshot.index())
        .setPrevLogTerm(snapshot.term())
        .clearEntries()
        .addAllEntries(entries.subList(covered, entries.size()))
        .setData(request.getData().substring((int) coveredBytes))
        .build();
  }

  void vote(RaftEnvelope envelope) {
    TermHistory lineage = TermHistory.read(envelope.body());
    RequestVoteRequest asked = Protobufs.parse(RequestVoteRequest.parser(), envelope.body());
    LogPosition log = new LogPosition(asked.getLastLogTerm(), asked.getLastLogIndex());
    // Read first: if the log grows meanwhile, JRaft refuses.
    LogPosition enough = log.max(disk.end());
    // If this run helped to elect a leader past a loss, the next would find its own log outdated.
    if (!elections.mayEnterTerm.test(asked.getTerm()) || !admission.mayVoteFor(log)) {
      refuse(context, envelope, "this replica has not caught up, or the candidate has not");
      return;
    }
    if (new ReplicaHistory(log, LogPosition.NONE, lineage)
        .wouldUndo(ReplicaHistory.of(disk), asked.getTerm())) {
      refuse(context, envelope, "the candidate lacks entries that this replica has applied");
      return;
    }
    // JRaft would not let a replica that has been removed vote for a shorter log than its own.
    RequestVoteRequest request =
        asked.toBuilder().setLastLogTerm(enough.term()).setLastLogIndex(enough.index()).build();
    Reply reply = new Reply(context, envelope);
    elections.step(
        envelope.sender(),
        () -> {
          Message response = node.handleRequestVoteRequest(request);
          context.background().await(ballot.saved());
          reply.sendResponse(response);
        });
  }

  void timeoutNow(RaftEnvelope envelope) {
    TimeoutNowRequest request = Protobufs.parse(TimeoutNowRequest.parser(), envelope.body());
    if (!admission.isVoter()) {
      refuse(context, envelope, "this replica has not caught up");
      return;
    }
    elections.step(
        context.self(),
        job(new Reply(context, envelope), done -> node.handleTimeoutNowRequest(request, done)));
  }

  void installSnapshot(RaftEnvelope envelope) {
    TermHistory lineage = TermHistory.read(envelope.body());
    InstallSnapshotRequest request =
        Protobufs.parse(InstallSnapshotRequest.parser(), envelope.body());
    if (install != null && install.id == envelope.id() && !install.sent) {
      return; // A repeat, and the install is still under way.
    }
    SnapshotMeta offered = request.getMeta();
    LogPosition ofLeader =
        new LogPosition(offered.getLastIncludedTerm(), offered.getLastIncludedIndex());
    if (endIfGivenUp(envelope, ofLeader)
        || endIfDiverged(envelope, request.getTerm(), disk.everApplied(), ofLeader)
        || !follows(envelope, request.getTerm(), lineage, true)) {
      return;
    }
    install = new Reply(context, envelope);
    context
        .background()
        .execute(job(install, done -> node.handleInstallSnapshot(unlessApplied(request), done)));
  }

  /**
   * A leader that has missed replies may offer a snapshot from before what this replica has
   * applied. JRaft would fetch it and refuse it, for as long as the leader offers it. So it is made
   * to look like one that JRaft already has, and the leader carries on with the entries after it.
   */
  private InstallSnapshotRequest unlessApplied(InstallSnapshotRequest request) {
    SnapshotMeta offered = request.getMeta();
    if (offered.getLastIncludedIndex() >= node.getLastAppliedLogIndex()
        || offered.getLastIncludedTerm() > disk.end().term()) {
      return request;
    }
    return request.toBuilder().setMeta(offered.toBuilder().setLastIncludedIndex(0)).build();
  }

  void getFile(RaftEnvelope envelope) {
    GetFileRequest asked = Protobufs.parse(GetFileRequest.parser(), envelope.body());
    int mostBytes = context.settings().isWideArea() ? SNAPSHOT_CHUNK_BYTES : NEAR_CHUNK_BYTES;
    GetFileRequest request =
        asked.toBuilder().setCount(Math.min(asked.getCount(), mostBytes)).build();
    Runnable read = job(new Reply(context, envelope), done -> readChunk(request, done));
    long waitNanos = Math.max(0, nextChunkNanos - context.loop().nanos());
    context.loop().schedule(waitNanos, () -> context.background().execute(read));
  }

  private Message readChunk(GetFileRequest request, RpcRequestClosure done) {
    long startNanos = context.loop().nanos();
    Message response = node.handleGetFile(request, done);
    nextChunkNanos = startNanos + (long) response.getSerializedSize() * SNAPSHOT_NANOS_A_BYTE;
    return response;
  }

  /** JRaft's handlers return the response, or null if they will send it themselves. */
  private static Runnable job(Reply reply, Function<RpcRequestClosure, @Nullable Message> handler) {
    RpcRequestClosure done = new RpcRequestClosure(reply);
    return () -> {
      try {
        Message response = handler.apply(done);
        if (response != null) {
          done.sendResponse(response);
        }
      } catch (RuntimeException e) {
        done.sendResponse(error(e.toString()));
      }
    };
  }

  private static ErrorResponse error(String reason) {
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EBUSY.getNumber())
        .setErrorMsg(reason.replace('%', ' ')) // JRaft may use it as a format.
        .build();
  }

  private static final class Reply implements RpcContext {
    private final ReplicaContext context;
    private final Peer to;
    private final long id;
    private final Address asker;
    private final ReplicaIncarnations.Stamp stamp;
    private final long ownNumber;
    private boolean sent;

    Reply(ReplicaContext context, RaftEnvelope request) {
      this.context = context;
      to = request.replyTo();
      id = request.id();
      asker = request.sender();
      stamp = request.stamp();
      ownNumber = context.occupants().own();
    }

    void send(Message response) {
      sent = true;
      Kind kind = response instanceof ErrorResponse ? Kind.ERROR : Kind.RESPONSE;
      // The asker's successor may have been told of a log without what this would acknowledge. And
      // under a new number this replica would be heeded, though it has yet to pass the guard.
      if (!context.occupants().isReplaced(asker, stamp) && context.occupants().own() == ownNumber) {
        context.send(to, kind, id, out -> Protobufs.write(response, out));
      }
    }

    @Override
    public void sendResponse(Object response) {
      context.loop().execute(() -> send((Message) response));
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only Bolt's processors ask for the connection");
    }

    @Override
    public String getRemoteAddress() {
      return to.toString();
    }
  }
}
