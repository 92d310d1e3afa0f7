package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.PlannedMembers;
import dev.tern.store.raft.group.guard.RejoinDecision;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import dev.tern.store.raft.group.guard.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One life of a replica: it opens the disk, passes the guard and runs JRaft, until it is stopped or
 * the disk fails. A new run trusts nothing of an earlier one but its {@link RunRecord}.
 */
final class ReplicaRun {
  /** The replica that outlives its runs. All is called on the loop. */
  interface Owner {
    void changed();

    /** The run must be closed, and another begun. */
    void failed(ReplicaRun run, Exception cause, ReplicaStorage.Doubt doubt);

    List<Address> declaredGone();
  }

  private interface Blocking {
    void run() throws IOException, InterruptedException;
  }

  private record Opened(ReplicaStorage disk, RejoinProtocol admission) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRun.class);

  private final String jraftId;
  private final ReplicaContext context;
  private final Owner owner;
  private final boolean guarded;
  private final long lastVoteMs;

  /** Whatever opens or closes, one step after another, in the background. */
  private CompletableFuture<Void> steps = CompletableFuture.completedFuture(null);

  private @Nullable ReplicaStorage diskToClose;
  private @Nullable AdmittedReplica starting;
  private @Nullable Opened opened;
  private @Nullable AdmittedReplica member;
  private @Nullable CatchUpMarker emptied;
  private @Nullable DiskMaintenance upkeep;
  private boolean hasForgotten;
  private boolean forgettingDamage;
  private boolean closed;

  ReplicaRun(
      String jraftId, ReplicaContext context, Owner owner, boolean guarded, long lastVoteMs) {
    this.lastVoteMs = lastVoteMs;
    this.jraftId = jraftId;
    this.context = context;
    this.owner = owner;
    this.guarded = guarded;
  }

  void open(ReplicatedStateMachine.Opener opener, ReplicaStorage.Doubt doubt, boolean firstDisk) {
    context.recorder().endRun();
    context.coldStart().require();
    boolean unwitnessed = context.owner().isUnwitnessed();
    HeldCommitMemory.Held held = context.recorder().heldCommit.read();
    then(
        () -> {
          ReplicaStorage disk = new ReplicaStorage(context, opener, doubt, this::fail);
          diskToClose = disk;
          // A group's only member has nobody to be compared with, or copied from.
          if (disk.terms.wasLost() && !disk.roster().isOnly(context.self())) {
            throw LogDiverged.perhaps(disk.end(), "both copies of its list of terms are damaged");
          }
          boolean mayFound = firstDisk && doubt.compareTo(ReplicaStorage.Doubt.OUTGROWN) < 0;
          CatchUpMarker mark = new CatchUpMarker(context, disk, mayFound, unwitnessed, held);
          onLoop(() -> ask(disk, mark, mayFound));
        });
  }

  private void ask(ReplicaStorage disk, CatchUpMarker mark, boolean mayFound) {
    emptied = mark.wasSet() || mark.wasExcused() ? mark : null;
    hasForgotten = mark.wasSet();
    Supplier<ReplicaStatus> own = () -> standing(disk, false);
    Runnable onOld = () -> markOld(mark);
    RejoinProtocol admission =
        new RejoinProtocol(
            context,
            disk,
            mayFound,
            lastVoteMs,
            own,
            this::admit,
            this::outdate,
            onOld,
            this::fail);
    opened = new Opened(disk, admission);
    if (guarded) {
      admission.tick(false);
    } else {
      admission.waive();
    }
  }

  /** Before its log grows, which would soon hide that it was old. */
  private void markOld(CatchUpMarker mark) {
    if (!hasForgotten) {
      LOG.warn(
          "The disk of group {} is an old copy, for it lacks what it was seen to hold", name());
      hasForgotten = true;
      emptied = mark;
      then(mark::set);
    }
  }

  private void admit(RejoinDecision.Admit verdict) {
    if (!(opened instanceof Opened(ReplicaStorage disk, RejoinProtocol admission))) {
      return;
    }
    if (admission.outgrown(verdict) instanceof CorruptData cause) {
      owner.failed(this, cause, ReplicaStorage.Doubt.OUTGROWN);
      return;
    }
    if (RejoinGuard.predatesLoss(verdict.mark(), new LogPosition(verdict.term(), 0))) {
      LOG.warn(
          "Group {} goes on from {} without a member that was declared gone, or has lost its disk",
          name(),
          verdict.mark());
    }
    LOG.info("Group {} resumes in term {}, at {} or later", name(), verdict.term(), verdict.mark());
    if (hasForgotten && admission.isNewcomer() && emptied instanceof CatchUpMarker mark) {
      // Before JRaft starts, for its leader makes a member of whoever first answers an append.
      hasForgotten = false;
      mark.joinAt(verdict.mark());
      then(mark::excuse);
    }
    AdmittedReplica admitted =
        new AdmittedReplica(jraftId, context, disk, admission, verdict, this::fail, this::progress);
    starting = admitted;
    if (verdict.roster().isOnly(context.self())) {
      disk.terms.electedAlone(
          disk.end(), Math.max(verdict.term(), disk.term()) + 1, context.freshId());
    }
    then(
        () -> {
          // Entries that were salvaged just before the verdict may have reached the log only now.
          if (admission.outgrown(verdict) instanceof CorruptData cause) {
            onLoop(() -> owner.failed(this, cause, ReplicaStorage.Doubt.OUTGROWN));
            return;
          }
          admitted.start();
          onLoop(
              () -> {
                member = admitted;
                upkeep = new DiskMaintenance(context, disk, this::fail);
                admitted.tick();
              });
        });
  }

  private void outdate() {
    if (starting != null) {
      starting.outdate();
    }
  }

  /** What was answered to the replica's former number counts no more. */
  void renumbered() {
    if (starting != null) {
      String cause = "another node has taken the address of a member; if both run, stop one";
      owner.failed(this, new IOException(cause), ReplicaStorage.Doubt.NONE);
    } else if (opened != null) {
      opened.admission().askAfresh();
    }
  }

  @Nullable AdmittedReplica member() {
    return member;
  }

  boolean mayHaveVoted() {
    return starting != null;
  }

  boolean hasOpened() {
    return opened != null;
  }

  boolean sawItsRemoval() {
    return opened != null && opened.disk().showsGroupWithout(context.self());
  }

  @Nullable ReplicaStorage disk() {
    return opened == null ? null : opened.disk();
  }

  void receive(RaftEnvelope envelope) {
    if (!(opened instanceof Opened(ReplicaStorage disk, RejoinProtocol admission))) {
      turnAway(envelope);
      return;
    }
    admission.heardFrom(envelope.sender());
    switch (envelope.kind()) {
      case QUESTION -> answer(envelope, disk, admission);
      case ANSWER -> {
        admission.take(envelope);
        if (upkeep != null) {
          upkeep.take(envelope);
        }
      }
      case SALVAGE -> admission.mending.answer(envelope);
      case SALVAGED -> admission.takeSalvaged(envelope, task -> then(task::run));
      default -> {}
    }
    if (member == null) {
      turnAway(envelope);
    } else {
      member.receive(envelope);
    }
  }

  private void answer(RaftEnvelope question, ReplicaStorage disk, RejoinProtocol admission) {
    boolean canvassing = question.body().readBoolean();
    LogPosition log = LogPosition.read(question.body());
    boolean supports =
        canvassing
            && (member == null
                ? admission.needsNewTerm()
                : member.elections.supports(question.sender(), log));
    admission.answer(question, standing(disk, supports));
    if (canvassing
        && member != null
        && member.elections.leader() == null
        && disk.isLeftToOne(context.self())
        && Math.max(log.index(), member.engine.appliedIndex()) < disk.log.rosterIndex()
        && !log.reaches(disk.end())) {
      // Neither can win. The next run drops the last step of the move, and may then stand.
      fail(new IOException("the last step of a move did not reach the new member"));
    }
  }

  private void turnAway(RaftEnvelope envelope) {
    if (envelope.kind() == Kind.APPEND || envelope.kind() == Kind.INSTALL_SNAPSHOT) {
      RaftRpcServer.refuse(context, envelope, "this replica has not learned the term yet");
    }
  }

  private ReplicaStatus standing(ReplicaStorage disk, boolean supports) {
    Role role = Role.RETURNING;
    long term = disk.term();
    LogPosition log = disk.end();
    if (member != null && member.engine.holdsOffice()) {
      // Followers may have acknowledged entries that this disk has not caught up with.
      long lastIndex = member.engine.lastIndex();
      if (lastIndex > 0 && member.engine.holdsOffice() && term == disk.term()) {
        role = Role.LEADING;
        log = new LogPosition(term, lastIndex);
      }
    } else if (member != null && opened != null && opened.admission().isVoter()) {
      role = Role.VOTING;
    }
    ReplicaStatus standing =
        new ReplicaStatus(
            role,
            term,
            log,
            disk.damage.lost(),
            hasForgotten && role == Role.RETURNING,
            roster(),
            owner.declaredGone(),
            disk.log.syncMs(),
            supports,
            disk.commitMark.position(),
            disk.sightingsWith(context.self()));
    if (standing.emptied()
        && !standing.roster().isKnown()
        && context.owner().lastPlan(name()) instanceof PlannedMembers plan) {
      standing = standing.goingBy(plan);
    }
    return emptied == null ? standing : standing.joining(emptied.joinedAt());
  }

  GroupMembers roster() {
    if (member != null && member.engine.holdsOffice()) {
      return member.leadership.roster();
    }
    return opened == null ? GroupMembers.UNKNOWN : opened.admission().roster();
  }

  void disconnected(Address peer) {
    if (member != null) {
      member.disconnected(peer);
    }
  }

  void tick() {
    if (!(opened instanceof Opened(ReplicaStorage disk, RejoinProtocol admission))) {
      return;
    }
    admission.tick(member != null && member.elections.leader() != null);
    if (emptied instanceof CatchUpMarker mark && admission.isVoter()) {
      emptied = null;
      hasForgotten = false;
      then(mark::clear);
    }
    if (member != null && upkeep != null) {
      member.tick();
      context.recorder().heldCommit.write(disk.heldCommit(), disk.terms.lineage());
      upkeep.tick(member, roster().everyone());
      if (!forgettingDamage && !disk.damage.lost().equals(LogPosition.NONE) && member.caughtUp()) {
        forgettingDamage = true;
        then(disk::forgetDamage);
      }
    }
  }

  private void progress() {
    if (member != null) {
      member.recordColdStart();
      member.barriers.release();
      owner.changed();
    }
  }

  /** What is wrong with the disk, though the run carries on; or empty. */
  String problem() {
    return upkeep == null ? "" : upkeep.problem();
  }

  /**
   * What a replica that cannot open its disk may say of it, which is what a new run would: a member
   * that has restarted needs to know only how far this one had come. It blocks, is for after {@link
   * #close}, and is null if the disk cannot even be read.
   *
   * @param trusted whether this run's memory will do
   */
  @Nullable ReplicaStatus lastStanding(boolean trusted) {
    Path folder = context.settings().folder();
    return trusted && diskToClose instanceof ReplicaStorage disk
        ? ClosedReplicaStatus.of(disk, folder)
        : ClosedReplicaStatus.read(folder);
  }

  ReplicaHealth health() {
    if (!(opened instanceof Opened(ReplicaStorage disk, RejoinProtocol admission))) {
      return new ReplicaHealth(Phase.OPENING, 0, 0, 0, 0, "reading " + context.settings().folder());
    }
    Phase phase = Phase.ASKING;
    String detail = admission.waitingFor();
    long appliedIndex = 0;
    if (member != null) {
      appliedIndex = member.engine.appliedIndex();
      phase = Phase.CATCHING_UP;
      if (member.caughtUp()) {
        phase = member.engine.servingTerm() != 0 ? Phase.LEADING : Phase.FOLLOWING;
        Address leader = member.elections.leader();
        detail = leader == null ? ReplicaHealth.NO_LEADER : "led by " + leader;
      }
    }
    return new ReplicaHealth(
            phase, disk.term(), disk.end().index(), appliedIndex, disk.log.sizeBytes(), detail)
        .awaiting(admission.awaited());
  }

  /**
   * Completes once every file is closed.
   *
   * @param planned whether nothing has failed, so that the machine is worth saving
   */
  CompletableFuture<Void> close(boolean planned) {
    closed = true;
    AdmittedReplica last = starting;
    opened = null;
    member = null;
    if (last != null) {
      last.close();
      // JRaft stops only once a snapshot under way is done, and the group has no slack till then.
      then(() -> Objects.requireNonNull(diskToClose).machine.hurry());
      then(last::stop);
      if (planned) {
        then(() -> Objects.requireNonNull(diskToClose).machine.flush());
      }
    }
    if (upkeep != null) {
      CompletableFuture<Void> idle = upkeep.close();
      then(() -> context.background().await(idle));
    }
    then(
        () -> {
          if (diskToClose != null) {
            diskToClose.close();
          }
        });
    return steps;
  }

  /** From any thread. */
  private void fail(Exception cause) {
    ReplicaStorage.Doubt doubt =
        switch (cause) {
          case CorruptData _ -> ReplicaStorage.Doubt.MACHINE;
          case LogDiverged _ -> ReplicaStorage.Doubt.DIVERGED;
          default -> ReplicaStorage.Doubt.NONE;
        };
    onLoop(() -> owner.failed(this, cause, doubt));
  }

  private void then(Blocking step) {
    Runnable caught =
        () -> {
          try {
            step.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.debug("A step of group {} failed", name(), e);
            fail(e);
          }
        };
    steps = steps.thenRunAsync(caught, context.background());
  }

  private void onLoop(Runnable task) {
    context
        .loop()
        .execute(
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }

  private String name() {
    return context.settings().name();
  }
}
