package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import dev.tern.store.raft.group.jraft.PeerIds;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What only a leader does: change the members, and hand over. */
final class LeaderOperations {
  static final byte[] NOTHING = new byte[0];
  static final ReplicaResult DONE = new ReplicaResult.Done(NOTHING);

  private static final Logger LOG = LoggerFactory.getLogger(LeaderOperations.class);
  private static final int SLOW_SYNC_MS = 100;
  private static final int SLOW_TICKS_BEFORE_HANDOVER = 40;

  /** Members note what they have applied once a second, in which a busy group writes far fewer. */
  private static final int APPLIED_SOON_ENTRIES = 4096;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final RaftEngine engine;
  private final StatusPoll successors;
  private List<Address> formerMembers = List.of();
  private GroupMembers roster = GroupMembers.UNKNOWN;
  private long rosterTerm;
  private @Nullable Consumer<ReplicaResult> changeCallback;
  private long syncLimitMs;
  private int awaited;
  private int slowTicks;
  private boolean handedOver;

  LeaderOperations(ReplicaContext context, ReplicaStorage disk, RaftEngine engine) {
    this.context = context;
    this.disk = disk;
    this.engine = engine;
    successors = new StatusPoll(context);
  }

  /**
   * The members of a leader. Once it serves, only its own change can alter them within its term.
   * Until then it may be in the middle of a change that it found in its log.
   */
  GroupMembers roster() {
    long term = engine.servingTerm();
    if (term == 0 || term != rosterTerm || changeCallback != null) {
      boolean inherited = term == 0 && formerMembers.isEmpty();
      roster =
          new GroupMembers(engine.members(), inherited ? disk.roster().former() : formerMembers);
      rosterTerm = changeCallback == null ? term : 0;
    }
    return roster;
  }

  void changeMembers(List<Address> members, Consumer<ReplicaResult> callback) {
    if (changeCallback != null || members.isEmpty()) {
      String reason =
          members.isEmpty() ? "a group needs a member" : "another change of members is under way";
      context
          .loop()
          .execute(() -> callback.accept(new ReplicaResult.Refused(reason, context.self())));
      return;
    }
    changeCallback = callback;
    formerMembers = engine.members();
    engine.node.changePeers(
        PeerIds.configuration(members.stream().distinct().toList()),
        status -> context.loop().execute(() -> endChange(outcome(status))));
  }

  private ReplicaResult outcome(Status status) {
    if (status.isOk()) {
      return DONE;
    }
    RaftError error = status.getRaftError();
    return error == RaftError.ECATCHUP || error == RaftError.EBUSY
        ? new ReplicaResult.Refused(status.toString(), context.self())
        : new ReplicaResult.InDoubt(status.toString(), null);
  }

  private void endChange(ReplicaResult outcome) {
    Consumer<ReplicaResult> callback = changeCallback;
    changeCallback = null;
    formerMembers = List.of();
    // The change may have begun and ended since the roster was last asked for.
    rosterTerm = 0;
    if (callback != null) {
      callback.accept(outcome);
    }
  }

  /**
   * Asks the member first. One that has just died may still be planned for, and JRaft takes no
   * write until it gives such a hand-over up.
   */
  void handOverTo(Address successor) {
    if (!successors.isOpen()) {
      ask(List.of(successor), Long.MAX_VALUE);
    }
  }

  private void transferTo(Address successor) {
    Status status = engine.node.transferLeadershipTo(PeerIds.peer(successor));
    handedOver |= status.isOk();
    LOG.info("Handing group {} over to {}: {}", context.settings().name(), successor, status);
  }

  /**
   * Asks around for a successor. JRaft would choose by what each member once acknowledged, though
   * it may since have died or lost its disk.
   */
  void handOver() {
    seekSuccessor(Long.MAX_VALUE);
  }

  /** Whether this run has ever asked a member to take over. */
  boolean hasHandedOver() {
    return handedOver;
  }

  private void seekSuccessor(long maxSyncMs) {
    ask(engine.members(), maxSyncMs);
  }

  private void ask(List<Address> members, long maxSyncMs) {
    syncLimitMs = maxSyncMs;
    awaited = (int) members.stream().filter(it -> !it.equals(context.self())).count();
    successors.ask(members);
  }

  void take(RaftEnvelope answer) {
    if (successors.take(answer) && successors.answers().size() >= awaited) {
      choose();
    }
  }

  void tick() {
    if (!engine.node.isLeader(false)) {
      successors.close();
      slowTicks = 0;
      return;
    }
    if (successors.isOpen() && context.nowMs() - successors.openedMs() >= 2L * context.tickMs()) {
      choose();
    }
    // Followers commit without the leader's disk, but what it has not written piles up in memory.
    slowTicks = disk.log.isSyncing() && disk.log.syncMs() >= SLOW_SYNC_MS ? slowTicks + 1 : 0;
    if (slowTicks >= SLOW_TICKS_BEFORE_HANDOVER && !successors.isOpen()) {
      slowTicks = 0;
      seekSuccessor(SLOW_SYNC_MS / 4);
    }
  }

  /**
   * A new leader serves only once it has applied its log, which one that has returned may not have.
   */
  private void choose() {
    long appliedIndex = engine.appliedIndex();
    Comparator<ReplicaStatus> fitness =
        Comparator.<ReplicaStatus, Boolean>comparing(
                it -> it.committed().index() >= appliedIndex - APPLIED_SOON_ENTRIES)
            .thenComparing(ReplicaStatus::log);
    successors.answers().entrySet().stream()
        .filter(it -> it.getValue().role() == ReplicaStatus.Role.VOTING)
        .filter(it -> it.getValue().syncMs() <= syncLimitMs)
        .max(Map.Entry.comparingByValue(fitness))
        .map(Map.Entry::getKey)
        .ifPresent(this::transferTo);
    successors.close();
  }

  void close() {
    context
        .loop()
        .execute(() -> endChange(new ReplicaResult.InDoubt("the replica has closed", null)));
  }
}
