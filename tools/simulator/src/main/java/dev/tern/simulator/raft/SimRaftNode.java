package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.google.protobuf.Message;
import dev.tern.store.raft.group.jraft.RaftNode;
import dev.tern.store.raft.group.jraft.TernNodeOptions;
import dev.tern.testkit.invariant.Violation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** JRaft's {@code NodeImpl}: the term, the vote, and what a follower and a candidate do. */
final class SimRaftNode implements RaftNode {
  final SimRaft library;
  final PeerId self;
  private final String group;

  // Set by init, as in JRaft.
  TernNodeOptions options;
  LogWriter log;
  ApplyThread machine;
  SnapshotFolders snapshots;
  private RaftMetaStorage ballot;

  long term;
  State state = State.STATE_UNINITIALIZED;
  ConfigurationEntry members = new ConfigurationEntry();
  private PeerId votedFor = PeerId.emptyPeer();
  private @Nullable String leaderName;
  private @Nullable LeaderTerm office;

  SimRaftNode(SimRaft library, String group, PeerId self) {
    this.library = library;
    this.group = group;
    this.self = self;
  }

  @Override
  public boolean init(NodeOptions given) {
    options = (TernNodeOptions) given;
    ballot = options.getServiceFactory().createRaftMetaStorage("", options.getRaftOptions());
    term = ballot.getTerm();
    votedFor = ballot.getVotedFor();
    log =
        new LogWriter(
            this, options.getServiceFactory().createLogStorage("", options.getRaftOptions()));
    machine = new ApplyThread(this, options.getFsm());
    snapshots = new SnapshotFolders(this, library.files().getPath(options.getSnapshotUri()));
    if (!snapshots.loadNewest() || !log.carriesOnFromSnapshot()) {
      return false;
    }
    if (log.lastIndex() > 0) {
      noteMembers();
    } else {
      members.setConf(options.getInitialConf());
    }
    boolean alone = members.getConf().size() == 1;
    machine.commit(alone ? log.lastIndex() : log.snapshotIndex());
    state = State.STATE_FOLLOWER;
    if (alone && members.isStable()) {
      stand();
    }
    return true;
  }

  /** The newest members in the log count, committed or not. */
  void noteMembers() {
    ConfigurationEntry last = log.lastConfiguration();
    members = last.isEmpty() ? members : last;
  }

  private void stand() {
    if (!members.contains(self)) {
      return;
    }
    leaderName = null;
    state = State.STATE_CANDIDATE;
    long electionTerm = ++term;
    votedFor = self;
    LogId end = log.flush();
    ballot.setTermAndVotedFor(term, self);
    trace("stands in term " + term + " at " + end);
    Set<PeerId> votes = new HashSet<>();
    ConfigurationEntry voters = members;
    for (PeerId voter : everyone(voters)) {
      if (!voter.equals(self)) {
        RequestVoteRequest.Builder request = RequestVoteRequest.newBuilder().setPreVote(false);
        request.setGroupId(group).setServerId(self.toString()).setPeerId(voter.toString());
        request.setTerm(term).setLastLogIndex(end.getIndex()).setLastLogTerm(end.getTerm());
        call(
            voter,
            request.build(),
            reply -> {
              if (state == State.STATE_CANDIDATE
                  && term == electionTerm
                  && reply instanceof RequestVoteResponse vote) {
                if (vote.getTerm() > term) {
                  stepDown(vote.getTerm());
                } else if (vote.getGranted()) {
                  count(voter, votes, voters);
                }
              }
            });
      }
    }
    count(self, votes, voters);
  }

  private void count(PeerId voter, Set<PeerId> votes, ConfigurationEntry voters) {
    votes.add(voter);
    if (hasMajority(voters, votes::contains)) {
      trace("leads " + everyone(members) + " in term " + term);
      state = State.STATE_LEADER;
      leaderName = self.toString();
      office = new LeaderTerm(this);
      office.begin();
    }
  }

  void stepDown(long newTerm) {
    if (!state.isActive()) {
      return;
    }
    if (office != null) {
      trace("steps down");
      office.end();
      office = null;
      machine.tell(it -> it.onLeaderStop(new Status(RaftError.EPERM, "stepped down")));
    }
    leaderName = null;
    state = State.STATE_FOLLOWER;
    snapshots.interruptDownload();
    if (newTerm > term) {
      term = newTerm;
      votedFor = PeerId.emptyPeer();
      ballot.setTermAndVotedFor(term, votedFor);
    }
  }

  /** Steps down, and has the member with the longest log stand at once. */
  void resign() {
    if (office != null && state == State.STATE_LEADER) {
      office.wakeSuccessor();
    }
    stepDown(term);
  }

  /** Whether the sender of a request is, from now on, this node's leader. */
  private boolean follows(String sender, long senderTerm) {
    if (senderTerm < term) {
      return false;
    }
    if (senderTerm > term || state != State.STATE_FOLLOWER || leaderName == null) {
      stepDown(senderTerm);
      leaderName = sender;
      var change = new LeaderChangeContext(PeerId.parsePeer(sender), term, Status.OK());
      machine.tell(it -> it.onStartFollowing(change));
    }
    if (!sender.equals(leaderName)) {
      String both = "%s and %s both led term %d".formatted(leaderName, sender, senderTerm);
      // In a turn of its own, for a replica would take it for a failure of its disk.
      library
          .world()
          .after(
              0,
              () -> {
                throw new Violation("OneLeaderPerTerm", both);
              });
      stepDown(senderTerm + 1);
    }
    return term == senderTerm;
  }

  @Override
  public Message handleRequestVoteRequest(RequestVoteRequest request) {
    if (!state.isActive()) {
      return error(RaftError.EINVAL);
    }
    PeerId candidate = PeerId.parsePeer(request.getServerId());
    if (request.getTerm() > term) {
      stepDown(request.getTerm());
    }
    LogId candidateEnd = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    if (request.getTerm() == term
        && candidateEnd.compareTo(log.flush()) >= 0
        && votedFor.isEmpty()) {
      stepDown(term);
      votedFor = candidate;
      ballot.setVotedFor(candidate);
    }
    boolean granted = request.getTerm() == term && candidate.equals(votedFor);
    return RequestVoteResponse.newBuilder().setTerm(term).setGranted(granted).build();
  }

  @Override
  public @Nullable Message handleTimeoutNowRequest(
      TimeoutNowRequest request, RpcRequestClosure done) {
    if (request.getTerm() != term || state != State.STATE_FOLLOWER) {
      if (request.getTerm() > term) {
        stepDown(request.getTerm());
      }
      return TimeoutNowResponse.newBuilder().setTerm(term).setSuccess(false).build();
    }
    done.sendResponse(TimeoutNowResponse.newBuilder().setTerm(term + 1).setSuccess(true).build());
    stand();
    return null;
  }

  @Override
  public @Nullable Message handleAppendEntriesRequest(
      AppendEntriesRequest request, RpcRequestClosure done) {
    if (!state.isActive()) {
      return error(RaftError.EINVAL);
    }
    if (!follows(request.getServerId(), request.getTerm())) {
      return appended(false).build();
    }
    if (request.getEntriesCount() > 0 && snapshots.isDownloading()) {
      return error(RaftError.EBUSY);
    }
    if (log.term(request.getPrevLogIndex()) != request.getPrevLogTerm()) {
      return appended(false).setLastLogIndex(log.lastIndex()).build();
    }
    long committedIndex =
        Math.min(
            request.getCommittedIndex(), request.getPrevLogIndex() + request.getEntriesCount());
    if (request.getEntriesCount() == 0) {
      machine.commit(committedIndex);
      return appended(true).setLastLogIndex(log.lastIndex()).build();
    }
    long leaderTerm = term;
    log.overwrite(
        EntryCodec.read(request),
        machine.applied().getIndex(),
        written -> {
          if (written && term == leaderTerm) {
            machine.commit(committedIndex);
          }
          done.sendResponse(written ? appended(term == leaderTerm).build() : error(RaftError.EIO));
        });
    noteMembers();
    return null;
  }

  private AppendEntriesResponse.Builder appended(boolean success) {
    return AppendEntriesResponse.newBuilder().setTerm(term).setSuccess(success);
  }

  @Override
  public @Nullable Message handleInstallSnapshot(
      InstallSnapshotRequest request, RpcRequestClosure done) {
    if (!state.isActive()) {
      return error(RaftError.EINVAL);
    }
    return follows(request.getServerId(), request.getTerm())
        ? snapshots.install(request, done)
        : InstallSnapshotResponse.newBuilder().setTerm(term).setSuccess(false).build();
  }

  @Override
  public Message handleGetFile(GetFileRequest request, RpcRequestClosure done) {
    return snapshots.read(request);
  }

  @Override
  public void append(List<Task> tasks) {
    for (Task task : tasks) {
      if (office != null && state == State.STATE_LEADER && task.getExpectedTerm() == term) {
        office.append(task);
      } else {
        answer(task.getDone(), whyNotLeading(), "Is not leader");
      }
    }
    if (office != null) {
      office.replicate();
    }
  }

  @Override
  public void changePeers(Configuration wanted, Closure done) {
    if (office != null && state == State.STATE_LEADER) {
      office.changeMembers(wanted, done);
    } else {
      answer(done, whyNotLeading(), "Not leader");
    }
  }

  @Override
  public Status transferLeadershipTo(PeerId successor) {
    return office != null && state == State.STATE_LEADER
        ? office.transferTo(successor)
        : new Status(whyNotLeading(), "Not a leader");
  }

  private RaftError whyNotLeading() {
    return state == State.STATE_TRANSFERRING ? RaftError.EBUSY : RaftError.EPERM;
  }

  @Override
  public void snapshot(Closure done) {
    snapshots.save(done);
  }

  @Override
  public String getGroupId() {
    return group;
  }

  @Override
  public State getNodeState() {
    return state;
  }

  @Override
  public boolean isLeader(boolean blocking) {
    return state == State.STATE_LEADER;
  }

  @Override
  public Configuration getCurrentConf() {
    return members.getConf().copy();
  }

  @Override
  public long getLastLogIndex() {
    requireActive();
    return log.lastIndex();
  }

  @Override
  public long getLastAppliedLogIndex() {
    requireActive();
    return machine.applied().getIndex();
  }

  private void requireActive() {
    if (!state.isActive()) {
      throw new IllegalStateException("The node is not active, current state: " + state);
    }
  }

  @Override
  public void shutdown() {
    if (state != State.STATE_UNINITIALIZED) {
      resign();
    }
    state = State.STATE_SHUTDOWN;
  }

  @Override
  public void join() {
    if (snapshots != null) {
      machine.finish();
      snapshots.awaitSave();
      var _ = log.flush();
      machine.finish();
    }
  }

  void failSoon(String reason) {
    machine.tell(_ -> machine.fail(reason));
  }

  void fail() {
    if (state.isActive()) {
      resign();
      state = State.STATE_ERROR;
    }
  }

  /** The reply is null if the call failed. */
  void call(PeerId to, Message request, Consumer<@Nullable Object> onReply) {
    options.courier().call(to.getEndpoint(), request, (reply, _) -> onReply.accept(reply));
  }

  void answer(Closure closure, RaftError error, String reason) {
    Status status = error == RaftError.SUCCESS ? Status.OK() : new Status(error, "%s", reason);
    library.threads().execute(() -> closure.run(status));
  }

  void trace(String event) {
    library.world().trace(() -> self.getIp() + " " + group + " " + event);
  }

  static ErrorResponse error(RaftError error) {
    return ErrorResponse.newBuilder().setErrorCode(error.getNumber()).build();
  }

  static List<PeerId> parse(List<String> peers) {
    return peers.stream().map(PeerId::parsePeer).toList();
  }

  static List<PeerId> everyone(ConfigurationEntry members) {
    return Stream.concat(
            members.getConf().getPeers().stream(), members.getOldConf().getPeers().stream())
        .distinct()
        .toList();
  }

  static boolean hasMajority(ConfigurationEntry members, Predicate<PeerId> chosen) {
    return isMajority(members.getConf(), chosen)
        && (members.isStable() || isMajority(members.getOldConf(), chosen));
  }

  private static boolean isMajority(Configuration members, Predicate<PeerId> chosen) {
    return members.getPeers().stream().filter(chosen).count() > members.size() / 2;
  }

  static UnsupportedOperationException notSimulated() {
    return new UnsupportedOperationException(
        "the simulated Raft lacks this; add it to dev.tern.simulator.raft, as JRaft has it");
  }
}
