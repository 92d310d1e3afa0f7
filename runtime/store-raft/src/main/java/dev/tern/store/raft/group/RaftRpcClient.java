package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.jraft.TernNodeOptions.Courier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * JRaft's outgoing requests. Responses to appends are handled on the loop, unless they come from a
 * follower so far behind that its next entries must be read from the disk. Those, and all the
 * others, are handled in the background.
 */
final class RaftRpcClient implements Courier {
  /** No vote is counted later than this after it was asked for. The guard relies on it. */
  static final int VOTE_LIFETIME_MS = 15_000;

  /** Room for several very slow fsyncs. A dead peer is noticed sooner, by its heartbeats. */
  private static final int DISK_TIMEOUT_MS = 15_000;

  private static final int INSTALL_TIMEOUT_MS = 3_600_000;
  private static final int VERIFY_GAP_MS = 10_000;

  /**
   * How many election timeouts the log is kept for a follower after its last need of a snapshot.
   */
  private static final int WANTED_TIMEOUTS = 4;

  /** Half of the entries that the log keeps in memory. */
  private static final int FAR_BEHIND_ENTRIES = 256;

  private record Call(
      long id,
      Address to,
      Kind kind,
      Parser<?> parser,
      InvokeCallback callback,
      long deadlineMs,
      long round) {}

  final FollowerProgress laggards;
  final CatchUpPacer pacer;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final AdaptiveTimeout patience;
  private final ReadIndex barriers;
  private final Consumer<IOException> onFailure;
  private final Map<Endpoint, Address> addresses = new HashMap<>();
  private final Map<Long, Call> pending = new LinkedHashMap<>();
  private final Map<Address, Long> heardMs = new HashMap<>();
  private final Map<Address, Long> appendedMs = new HashMap<>();
  private final Set<Address> farBehind = new HashSet<>();
  private CompletableFuture<?> catchingUp = CompletableFuture.completedFuture(null);
  private long nextId;
  private long announcedCommit;
  private long verifiedUntilMs = Long.MIN_VALUE;
  private long wantedUntilMs = Long.MIN_VALUE;
  private boolean snapshotting;
  private boolean closed;

  RaftRpcClient(
      ReplicaContext context,
      ReplicaStorage disk,
      AdaptiveTimeout patience,
      ReadIndex barriers,
      Consumer<IOException> onFailure) {
    this.barriers = barriers;
    this.patience = patience;
    this.context = context;
    this.disk = disk;
    this.onFailure = onFailure;
    nextId = context.freshId();
    laggards = new FollowerProgress(context.self());
    pacer = new CatchUpPacer(context.loop());
  }

  @Override
  public void call(Endpoint to, Message request, InvokeCallback callback) {
    context
        .loop()
        .execute(() -> pace(addresses.computeIfAbsent(to, PeerIds::address), request, callback));
  }

  /** A call is opened only as it leaves, so its id, its round and its deadline date from then. */
  private void pace(Address to, Message request, InvokeCallback callback) {
    if (request instanceof AppendEntriesRequest asked) {
      AppendEntriesRequest append = withKnownCommit(asked);
      pacer.submit(
          to, isFarBehind(append), append.getData().size(), () -> dispatch(to, append, callback));
    } else {
      dispatch(to, request, callback);
    }
  }

  /**
   * JRaft forgets at a restart what was committed, until a follower has its whole log. But a
   * follower takes only so many entries that it may not apply.
   */
  private AppendEntriesRequest withKnownCommit(AppendEntriesRequest append) {
    long known = disk.committedIndex();
    return known > append.getCommittedIndex()
        ? append.toBuilder().setCommittedIndex(known).build()
        : append;
  }

  private boolean isFarBehind(AppendEntriesRequest append) {
    return append.getPrevLogIndex() < announcedCommit - FAR_BEHIND_ENTRIES;
  }

  private void dispatch(Address to, Message request, InvokeCallback callback) {
    Call call =
        switch (request) {
          case AppendEntriesRequest append -> {
            if (append.getCommittedIndex() > announcedCommit) {
              announcedCommit = append.getCommittedIndex();
              pacer.committed();
            }
            appendedMs.put(to, context.nowMs());
            if (isFarBehind(append)) {
              farBehind.add(to);
            } else {
              farBehind.remove(to);
            }
            int timeoutMs = append.getEntriesCount() == 0 ? context.timeoutMs() : DISK_TIMEOUT_MS;
            InvokeCallback taker = withoutProbe(append, callback);
            yield open(to, Kind.APPEND, AppendEntriesResponse.parser(), taker, timeoutMs);
          }
          case RequestVoteRequest _ ->
              open(to, Kind.VOTE, RequestVoteResponse.parser(), callback, VOTE_LIFETIME_MS);
          case TimeoutNowRequest _ ->
              open(
                  to, Kind.TIMEOUT_NOW, TimeoutNowResponse.parser(), callback, context.timeoutMs());
          case InstallSnapshotRequest _ ->
              open(
                  to,
                  Kind.INSTALL_SNAPSHOT,
                  InstallSnapshotResponse.parser(),
                  callback,
                  INSTALL_TIMEOUT_MS);
          case GetFileRequest _ ->
              open(to, Kind.GET_FILE, GetFileResponse.parser(), callback, DISK_TIMEOUT_MS);
          default -> throw new IllegalArgumentException("no way to send " + request.getClass());
        };
    pending.put(call.id(), call);
    if (request instanceof InstallSnapshotRequest install) {
      offer(call, install);
    } else {
      send(call, request);
    }
  }

  /**
   * A heartbeat names no entry once its follower needs a snapshot. If it is refused with the end of
   * the follower's log, JRaft probes, throws because that snapshot is on its way already, and never
   * sends the follower another heartbeat.
   */
  static InvokeCallback withoutProbe(AppendEntriesRequest append, InvokeCallback callback) {
    if (append.getEntriesCount() > 0 || append.getPrevLogIndex() > 0) {
      return callback;
    }
    return (result, failure) ->
        callback.complete(
            result instanceof AppendEntriesResponse response && !response.getSuccess()
                ? response.toBuilder().clearLastLogIndex().build()
                : result,
            failure);
  }

  private void send(Call call, Message request) {
    var body = disk.terms.bodyOf(request, call.id(), disk.end());
    if (closed || !context.send(call.to(), call.kind(), call.id(), body)) {
      failAll(it -> it.id() == call.id(), "is unreachable");
    }
  }

  /** The receiver would refuse a damaged snapshot too, and then be sent it again for ever. */
  private void offer(Call call, InstallSnapshotRequest install) {
    if (!answers(call.to())) {
      failAll(it -> it.id() == call.id(), "does not answer heartbeats");
      return;
    }
    noteWanted();
    if (snapshotting) {
      // When that one is done, the log no longer joins on to this one. JRaft soon offers again.
      failAll(it -> it.id() == call.id(), "must wait for the snapshot that is being taken");
      return;
    }
    if (context.nowMs() < verifiedUntilMs) {
      repeat(call, install);
      return;
    }
    context
        .background()
        .execute(
            () -> {
              Path folder =
                  SnapshotManifest.folder(disk.snapshots, install.getMeta().getLastIncludedIndex());
              try {
                disk.repair.verify(folder);
              } catch (IOException e) {
                // Unless the call has ended, and let go of a snapshot that has since been deleted.
                context.loop().execute(() -> ifPending(call, () -> onFailure.accept(e)));
                return;
              }
              context
                  .loop()
                  .execute(
                      () -> {
                        verifiedUntilMs = context.nowMs() + VERIFY_GAP_MS;
                        repeat(call, install);
                      });
            });
  }

  /**
   * An install takes too long for a timeout to notice a lost message. The receiver bears repeats.
   */
  private void repeat(Call call, InstallSnapshotRequest install) {
    ifPending(
        call,
        () -> {
          context.loop().scheduleMs(context.timeoutMs(), () -> repeat(call, install));
          long snapshotIndex = install.getMeta().getLastIncludedIndex();
          laggards.fetching(call.to(), snapshotIndex, announcedCommit);
          if (answers(call.to())) {
            noteWanted();
          }
          send(call, install);
        });
  }

  private void noteWanted() {
    wantedUntilMs = context.nowMs() + (long) WANTED_TIMEOUTS * context.timeoutMs();
  }

  /** Says whether this replica is taking a snapshot. */
  void snapshotting(boolean underWay) {
    snapshotting = underWay;
  }

  private void ifPending(Call call, Runnable action) {
    if (pending.containsKey(call.id())) {
      action.run();
    }
  }

  private Call open(
      Address to, Kind kind, Parser<?> parser, InvokeCallback callback, int timeoutMs) {
    return new Call(
        nextId++, to, kind, parser, callback, context.nowMs() + timeoutMs, barriers.round());
  }

  /** Those of the members, other than this one, to whom JRaft has sent nothing of late. */
  List<Address> neglected(Collection<Address> members) {
    long sinceMs = context.nowMs() - context.tickMs();
    List<Address> neglected = new ArrayList<>(members);
    neglected.removeIf(it -> appendedMs.getOrDefault(it, Long.MAX_VALUE) >= sinceMs);
    return neglected;
  }

  /** Whether a follower that still answers is fetching the snapshot, or is about to. */
  boolean isSendingSnapshot() {
    return context.nowMs() < wantedUntilMs
        || heardMs.keySet().stream().anyMatch(it -> isInstalling(it) && answers(it));
  }

  private boolean isInstalling(Address member) {
    return !matching(call -> call.kind() == Kind.INSTALL_SNAPSHOT && call.to().equals(member))
        .isEmpty();
  }

  /** The followers that still answer, and are catching up from a snapshot. */
  List<Address> recovering() {
    return laggards.recovering(announcedCommit).stream().filter(this::answers).toList();
  }

  /** The followers that still answer. */
  List<Address> following() {
    return heardMs.keySet().stream().filter(this::answers).toList();
  }

  /** Notes a sign of life that is no answer to JRaft, whose heartbeats may have stopped. */
  void heardFrom(Address member) {
    heardMs.put(member, context.nowMs());
  }

  private boolean answers(Address member) {
    Long heard = heardMs.get(member);
    return heard != null && context.nowMs() - heard <= context.timeoutMs();
  }

  /** The highest index that any follower has been told is committed. */
  long announcedCommit() {
    return announcedCommit;
  }

  /**
   * @param elected whether this replica leads already, and so needs no more votes
   */
  void take(RaftEnvelope envelope, boolean elected) {
    Call call = pending.get(envelope.id());
    if (call == null || !call.to().equals(envelope.sender())) {
      return;
    }
    Parser<?> parser = envelope.kind() == Kind.ERROR ? ErrorResponse.parser() : call.parser();
    Object response = Protobufs.parse(parser, envelope.body());
    pending.remove(call.id());
    if (envelope.kind() == Kind.RESPONSE) {
      heardMs.put(call.to(), context.nowMs());
    }
    Runnable complete = () -> call.callback().complete(response, null);
    if (call.kind() == Kind.APPEND) {
      if (response instanceof AppendEntriesResponse append
          && append.hasLastLogIndex()
          && !isInstalling(call.to())) {
        laggards.heard(call.to(), append.getLastLogIndex());
      }
      if (response instanceof AppendEntriesResponse append && append.getSuccess()) {
        barriers.confirm(call.to(), call.round(), append.getTerm());
      }
      if (response instanceof AppendEntriesResponse append && !append.getSuccess()) {
        answeredBelow(call.to(), call.id());
      }
      if (farBehind.contains(call.to())) {
        catchingUp = catchingUp.whenCompleteAsync((_, _) -> complete.run(), context.background());
      } else {
        complete.run();
      }
    } else if (call.kind() != Kind.VOTE) {
      context.background().execute(complete);
    } else if (context.nowMs() < call.deadlineMs()) {
      if (!elected
          && envelope.stamp().cold()
          && response instanceof RequestVoteResponse vote
          && vote.getGranted()) {
        context.coldStart().require();
      }
      // Asking went ahead of the fsync of our own vote; winning may not.
      var _ = disk.ballot.saved().thenRunAsync(complete, context.background());
    }
  }

  /**
   * Messages arrive in order, so an append that a follower neither has answered nor is syncing was
   * lost, or its answer was. JRaft handles answers in order, and would wait out that one.
   */
  void answeredBelow(Address follower, long id) {
    failAll(it -> isAppendTo(follower, it) && it.id() < id, "missed a request");
  }

  void tick() {
    long dueMs = context.nowMs() - patience.extraMs();
    for (Call late : matching(call -> dueMs >= call.deadlineMs())) {
      // A peer that misses a heartbeat has probably missed the appends around it.
      failAll(
          it -> it.id() == late.id() || (late.kind() == Kind.APPEND && isAppendTo(late.to(), it)),
          "did not answer in time");
    }
  }

  private static boolean isAppendTo(Address peer, Call call) {
    return call.kind() == Kind.APPEND && call.to().equals(peer);
  }

  /** The peer's connection broke: it will answer nothing sent so far. */
  void lost(Address peer) {
    failAll(call -> call.to().equals(peer), "was lost");
  }

  void close() {
    closed = true;
    failAll(call -> true, "is no longer called");
  }

  private List<Call> matching(Predicate<Call> chosen) {
    List<Call> found = new ArrayList<>(0);
    for (Call call : pending.values()) {
      if (chosen.test(call)) {
        found.add(call);
      }
    }
    return found;
  }

  private void failAll(Predicate<Call> chosen, String reason) {
    for (Call call : matching(chosen)) {
      pending.remove(call.id());
      fail(call, reason);
    }
  }

  private void fail(Call call, String reason) {
    Runnable complete =
        () -> call.callback().complete(null, new RemotingException(call.to() + " " + reason));
    if (call.kind() == Kind.APPEND) {
      complete.run();
    } else {
      context.background().execute(complete);
    }
  }
}
