package dev.tern.store.raft.group;

import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that answers any failure of its disk by starting a new {@link ReplicaRun}, and a failed
 * check by stopping for as long as the process lives.
 */
final class GuardedReplica implements Replica, ReplicaRun.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedReplica.class);
  private static final int REOPEN_GAP_MS = 1_000;

  /** An operator's word lapses, so that it cannot weaken the guard for good. */
  private static final int GONE_LIFETIME_MS = 60_000;

  private final CheckedLoop loop;
  private final ReplicaContext context;
  private final MultiRegionGuard spread;
  private final ReopenPolicy policy = new ReopenPolicy();
  private final ReplicatedStateMachine.Opener opener;
  private final boolean guarded;
  private final String jraftId;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Address, Long> goneUntilMs = new HashMap<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private CompletableFuture<Void> lastRunClosed = CompletableFuture.completedFuture(null);
  private @Nullable ReplicaRun run;
  private @Nullable RunHandover handover;

  /** What it tells the others between a failure and the next run that opens. */
  private @Nullable ReplicaStatus lastStanding;

  /** The members, by the last run that knew them when it closed. */
  private GroupMembers lastRoster = GroupMembers.UNKNOWN;

  /** A founder's disk is a first one only until it has held an entry. */
  private boolean mayFound;

  /** Whether the last run may have, or the process before this one. */
  private boolean mayHaveVoted = true;

  private long lastVoteMs;
  private long reopenMs;
  private boolean stopping;
  private long stopByMs;
  private volatile ReplicaView view = ReplicaView.CLOSED;
  private volatile ReplicaHealth health = new ReplicaHealth(Phase.OPENING, 0, 0, 0, 0, "starting");

  GuardedReplica(ReplicaContext shared, ReplicatedStateMachine.Opener opener, boolean guarded) {
    loop = new CheckedLoop(shared.loop(), this::halt);
    context = shared.on(loop);
    spread = new MultiRegionGuard(context, this, () -> run);
    this.opener = opener;
    this.guarded = guarded;
    jraftId =
        context.raft().register(context.settings().name(), context.loop(), context.background());
    mayFound = context.settings().founding();
    reopenMs = context.nowMs();
  }

  /** Runs now, and again every tick until the replica has stopped. */
  void tick() {
    if (stopping && !awaitsSuccessor()) {
      // One tick more, for a successor heard of in this very turn has yet to reach the listeners.
      stopByMs = Math.min(stopByMs, context.nowMs() + 1);
    }
    if (stopping && context.nowMs() >= stopByMs) {
      closeRun(true);
      health = new ReplicaHealth(Phase.STOPPED, 0, 0, 0, 0, "stopped");
      var _ = lastRunClosed.whenComplete((_, _) -> context.loop().execute(this::handOver));
      return;
    }
    context.loop().scheduleMs(context.tickMs(), this::tick);
    if (stopping && leads()) {
      transferLeadership(null); // Again, in case nobody was ready.
    }
    if (run == null && !policy.halted() && lastRunClosed.isDone() && context.nowMs() >= reopenMs) {
      reopenMs = context.nowMs() + REOPEN_GAP_MS;
      lastVoteMs = mayHaveVoted ? context.nowMs() : lastVoteMs;
      run = new ReplicaRun(jraftId, context, this, guarded, lastVoteMs);
      run.open(opener, policy.doubt(), mayFound);
    }
    if (run != null) {
      run.tick();
    }
    spread.review();
    changed();
    AdmittedReplica member = member();
    policy.observe(
        run != null && run.hasOpened(),
        member != null && member.caughtUp() && member.failedSnapshots() == 0,
        context.nowMs());
    // While it keeps failing, the cause says more than that it is being opened again.
    publish(run != null && (run.hasOpened() || !policy.failing()) ? run.health() : health);
  }

  /** Leaves the record with members, since the next run may be on another machine. */
  private void handOver() {
    if (lastRoster.isKnown()
        && (!lastRoster.everyone().contains(context.self())
            || !lastRoster.hasMajority(it -> !it.equals(context.self())))) {
      context.recorder().erase();
    }
    if (context.recorder().hasBegun() && context.recorder().read() instanceof RunRecord record) {
      handover = new RunHandover(context, lastRoster, record, this::finishStop);
      handover.tick();
    } else {
      finishStop();
    }
  }

  private void finishStop() {
    context.recorder().close();
    stopped.complete(null);
  }

  private void publish(ReplicaHealth now) {
    String problem = run == null || run.problem().isEmpty() ? policy.problem() : run.problem();
    health = now.with(context.counters().health(policy.failing(), problem), view.members());
  }

  void receive(RaftEnvelope envelope) {
    if (spread.intercepts(envelope)) {
      return;
    }
    Supplier<GroupMembers> roster = () -> run == null ? GroupMembers.UNKNOWN : run.roster();
    if (context.occupants().hear(envelope, roster) && run instanceof ReplicaRun outnumbered) {
      loop.run(outnumbered::renumbered);
    }
    if (envelope.kind() == RaftEnvelope.Kind.REPLACED) {
      return;
    }
    if (context.occupants().isReplaced(envelope.sender(), envelope.stamp())) {
      context.send(envelope.replyTo(), RaftEnvelope.Kind.REPLACED, 0, _ -> {});
      return;
    }
    if (envelope.kind() == RaftEnvelope.Kind.RECORD_OFFER) {
      RunHandover.answer(context, envelope, !stopping && member() != null);
      return;
    }
    if (envelope.kind() == RaftEnvelope.Kind.RECORD_TAKEN && handover != null) {
      handover.take(envelope);
      return;
    }
    boolean open = run != null && run.hasOpened();
    // A log of another history is about to be kept aside, and no guard may take it for the best.
    boolean tells = !open && policy.doubt().compareTo(ReplicaStorage.Doubt.DIVERGED) < 0;
    if (tells && lastStanding != null && envelope.kind() == RaftEnvelope.Kind.QUESTION) {
      context.send(
          envelope.replyTo(), RaftEnvelope.Kind.ANSWER, envelope.id(), lastStanding::write);
    } else if (run instanceof ReplicaRun current) {
      loop.run(() -> current.receive(envelope));
    }
  }

  void disconnected(Address peer) {
    if (handover != null) {
      handover.disconnected(peer);
    }
    if (run instanceof ReplicaRun current) {
      loop.run(() -> current.disconnected(peer));
    }
  }

  @Override
  public void changed() {
    ReplicaView now = ReplicaView.CLOSED;
    if (run != null) {
      AdmittedReplica member = run.member();
      List<Address> members = run.roster().members();
      now =
          member == null
              ? new ReplicaView(null, false, false, members)
              : new ReplicaView(
                  member.elections.leader(),
                  member.engine.servingTerm() != 0,
                  member.caughtUp(),
                  members);
    }
    if (!now.equals(view)) {
      view = now;
      listeners.forEach(context.loop()::execute);
    }
  }

  @Override
  public void failed(ReplicaRun failed, Exception cause, ReplicaStorage.Doubt newDoubt) {
    for (Throwable link = cause; link != null; link = link.getCause()) {
      if (link instanceof Check.Failed broken) {
        halt(broken);
        return;
      }
    }
    if (!cause.toString().equals(policy.problem())) {
      LOG.error("Group {} failed on this node, and will reopen", context.settings().name(), cause);
    }
    context.counters().failures.increment();
    if (newDoubt != ReplicaStorage.Doubt.NONE) {
      context.counters().rebuilds.increment();
    }
    ReplicaStorage.Doubt doubt = newDoubt;
    if (doubt == ReplicaStorage.Doubt.DIVERGED && spread.wasMissedBy(failed)) {
      doubt = ReplicaStorage.Doubt.RAN_APART;
      context.owner().ranApart();
    }
    policy.failed(cause.toString(), doubt, failed.hasOpened(), context.nowMs());
    standBy(true);
    publish(
        new ReplicaHealth(
            Phase.OPENING, 0, 0, 0, 0, "reopening after " + cause + "; check the disk"));
  }

  @Override
  public void halt(Check.Failed broken) {
    if (policy.halted()) {
      return;
    }
    LOG.error(
        "Group {} broke an invariant, and stops on this node", context.settings().name(), broken);
    context.counters().failures.increment();
    context.counters().failedChecks.increment();
    policy.halt(
        "stopped, because "
            + broken.getMessage()
            + ": report this bug with the node's log, and restart the node");
    standBy(false);
    publish(new ReplicaHealth(Phase.STOPPED, 0, 0, 0, 0, policy.problem()));
  }

  /** Closes the run, and then learns what to tell members that ask meanwhile. */
  private void standBy(boolean trustMemory) {
    ReplicaRun last = run;
    closeRun(false);
    if (last != null && lastStanding == null) {
      lastRunClosed =
          lastRunClosed
              .thenApplyAsync(_ -> last.lastStanding(trustMemory), context.background())
              .thenAcceptAsync(standing -> lastStanding = standing, loop::execute);
    }
  }

  private void closeRun(boolean planned) {
    if (run != null) {
      lastStanding = run.hasOpened() ? null : lastStanding;
      lastRoster = run.roster().isKnown() ? run.roster() : lastRoster;
      mayFound &=
          !(run.disk() instanceof ReplicaStorage disk) || disk.end().equals(LogPosition.NONE);
      mayHaveVoted = run.mayHaveVoted();
      lastRunClosed = run.close(planned);
      run = null;
      changed();
    }
  }

  @Override
  public void propose(byte[] entry, boolean unhurried, Consumer<ReplicaResult> callback) {
    if (entry.length > MAX_ENTRY_BYTES) {
      refuse("an entry of " + entry.length + " bytes is too large; split it", callback);
    } else {
      asLeader(callback, (member, term) -> member.propose(entry, unhurried, term, callback));
    }
  }

  @Override
  public void barrier(Consumer<ReplicaResult> callback) {
    asLeader(callback, (member, term) -> member.barrier(term, callback));
  }

  @Override
  public void changeMembers(List<Address> members, Consumer<ReplicaResult> callback) {
    asLeader(callback, (member, _) -> member.leadership.changeMembers(members, callback));
  }

  private void asLeader(Consumer<ReplicaResult> callback, ObjLongConsumer<AdmittedReplica> action) {
    AdmittedReplica member = member();
    long term = member == null ? 0 : member.engine.servingTerm();
    if (member == null || term == 0) {
      refuse("this replica does not lead", callback);
    } else {
      loop.run(() -> action.accept(member, term));
    }
  }

  private void refuse(String reason, Consumer<ReplicaResult> callback) {
    AdmittedReplica member = member();
    ReplicaResult refusal =
        new ReplicaResult.Refused(reason, member == null ? null : member.elections.leader());
    context.loop().execute(() -> callback.accept(refusal));
  }

  private @Nullable AdmittedReplica member() {
    return run == null ? null : run.member();
  }

  @Override
  public void transferLeadership(@Nullable Address successor) {
    AdmittedReplica member = member();
    if (member != null && member.engine.holdsOffice()) {
      if (successor == null) {
        member.leadership.handOver();
      } else {
        member.leadership.handOverTo(successor);
      }
    }
  }

  @Override
  public void declareGone(Address member) {
    LOG.warn(
        "By an operator's word, group {} does not wait for {}", context.settings().name(), member);
    goneUntilMs.put(member, context.nowMs() + GONE_LIFETIME_MS);
  }

  @Override
  public List<Address> declaredGone() {
    goneUntilMs.values().removeIf(untilMs -> context.nowMs() >= untilMs);
    return List.copyOf(goneUntilMs.keySet());
  }

  @Override
  public void compareWith(List<Address> members) {
    spread.probe(members);
  }

  @Override
  public void reportCorrupt(String problem) {
    ReplicaRun suspect = run;
    // In a later turn: the caller may be inside one of this run's callbacks.
    context
        .loop()
        .execute(
            () -> {
              if (suspect != null && suspect.equals(run)) {
                failed(suspect, new CorruptData(problem), ReplicaStorage.Doubt.MACHINE);
              }
            });
  }

  @Override
  public CompletableFuture<Void> awaitSpared(long limitMs) {
    return SafeToStopCheck.await(context, () -> run, context.nowMs() + limitMs);
  }

  @Override
  public CompletableFuture<Void> stop() {
    if (!stopping) {
      stopping = true;
      AdmittedReplica member = member();
      boolean leads = member != null && member.engine.holdsOffice() && view.members().size() > 1;
      stopByMs = context.nowMs() + (leads ? 5L * context.timeoutMs() : 0);
      transferLeadership(null);
    }
    return stopped;
  }

  /** The successor may need this replica's vote, and callers need to hear who it is. */
  private boolean awaitsSuccessor() {
    AdmittedReplica member = member();
    return member != null
        && (member.engine.holdsOffice()
            || (member.leadership.hasHandedOver()
                && (leader() == null || context.self().equals(leader()))));
  }

  CompletableFuture<Void> stopped() {
    return stopped;
  }

  @Override
  public @Nullable Address leader() {
    return view.leader();
  }

  @Override
  public boolean leads() {
    return view.leads();
  }

  @Override
  public long servingTerm() {
    return member() instanceof AdmittedReplica member ? member.engine.servingTerm() : 0;
  }

  @Override
  public void announceShortage() {
    if (member() instanceof AdmittedReplica member) {
      member.shortage.announce(members());
      member.folding.copier.discard();
    }
  }

  @Override
  public @Nullable Address shortOfRoom() {
    return member() instanceof AdmittedReplica member ? member.shortage.member() : null;
  }

  @Override
  public void applyBacklog() {
    if (member() instanceof AdmittedReplica member) {
      member.folding.applySoon();
    }
  }

  @Override
  public boolean purgeThrough(long index) {
    return member() instanceof AdmittedReplica member && member.purgeThrough(index);
  }

  @Override
  public void snapshotSoon() {
    if (member() instanceof AdmittedReplica member) {
      member.snapshotSoon();
    }
  }

  @Override
  public LogPosition committed() {
    long term = servingTerm();
    return term != 0 && member() instanceof AdmittedReplica member
        ? new LogPosition(term, member.engine.appliedIndex())
        : LogPosition.NONE;
  }

  @Override
  public @Nullable CommittedLog leadersLog() {
    LogPosition committed = committed();
    return committed.term() != 0
            && run != null
            && run.disk() instanceof ReplicaStorage disk
            && disk.log.last().term() == committed.term()
        ? new CommittedLog(disk.log, committed)
        : null;
  }

  @Override
  public void keepLogFrom(long index, long mostBytes) {
    if (run != null && run.disk() instanceof ReplicaStorage disk) {
      disk.log.keepForReader(index, mostBytes);
    }
  }

  @Override
  public boolean caughtUp() {
    return view.caughtUp();
  }

  @Override
  public List<Address> members() {
    return view.members();
  }

  @Override
  public boolean sawItsRemoval() {
    return run != null && run.sawItsRemoval();
  }

  @Override
  public ReplicaHealth health() {
    return health;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }
}
