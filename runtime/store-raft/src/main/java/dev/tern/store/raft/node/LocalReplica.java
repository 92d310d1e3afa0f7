package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.store.raft.group.GroupSettings;
import dev.tern.store.raft.group.Replica;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.group.Replicas;
import dev.tern.store.raft.group.ReplicatedStateMachine;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.machine.GroupRules;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one group, with its machine. */
final class LocalReplica {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplica.class);
  private static final long HAND_OVER_AGAIN_MS = 60_000;

  final LeaderWaiters seekers = new LeaderWaiters();

  /** See {@link Status#staysHome}. The directory's planner sets it. */
  boolean staysHome;

  private final int group;
  private final Address self;
  private final GroupRules rules;
  private final TableMachine.Storage storage;
  private final CutNumber node;
  private final Replica replica;
  private volatile @Nullable TableMachine machine;

  private @Nullable Address lastSuccessor;
  private long handedOverAtMs;

  /** While a change is under way, the members from before it. They are needed until it is done. */
  private @Nullable List<Address> changingFrom;

  /**
   * Its first view as leader with the present term and members. It is kept, so plans stay equal.
   */
  private @Nullable GroupView settled;

  LocalReplica(
      int group,
      Address self,
      GroupRules rules,
      TableMachine.Storage storage,
      CutNumber node,
      Replicas replicas,
      GroupSettings settings) {
    this.node = node;
    this.group = group;
    this.self = self;
    this.rules = rules;
    this.storage = storage;
    replica = replicas.open(settings, this::openMachine);
  }

  private ReplicatedStateMachine openMachine(Path folder) throws IOException {
    TableMachine opened = new TableMachine(folder, rules, storage, node);
    machine = opened;
    return opened;
  }

  Replica replica() {
    return replica;
  }

  GroupRules rules() {
    return rules;
  }

  /** The machine, if it may be read. */
  @Nullable TableMachine servingMachine() {
    return replica.caughtUp() ? machine : null;
  }

  /** Logs an entry that this node has made itself, on the right side of any cut. */
  void propose(byte[] entry, Consumer<ReplicaResult> done) {
    replica.propose(machine instanceof TableMachine open ? open.toLog(entry) : entry, done);
  }

  /** Call it each second. */
  void ageViews(DiskWorkers workers) {
    if (machine instanceof TableMachine open && open.hasViews()) {
      workers.chore(open::ageViews);
    }
  }

  boolean changingMembers() {
    return changingFrom != null;
  }

  /** Tells those who have just asked for the leader, if this replica has come to be it. */
  void announceIfLeading(long nowMs, int openGroups) {
    if (replica.leads() && servingMachine() != null) {
      GroupView view = view();
      seekers.answerAll(
          nowMs, askedAtMs -> new Status(self, view, true, staysHome, askedAtMs, openGroups));
    }
  }

  GroupView view() {
    Address leader = replica.leader();
    if (replica.leads()) {
      leader = self;
    } else if (self.equals(leader)) {
      leader = null;
    }
    List<Address> members = changingFrom == null ? replica.members() : changingFrom;
    LogPosition committed = replica.committed();
    if (self.equals(leader) && committed.index() > 0) {
      if (settled != null
          && settled.term() == committed.term()
          && settled.members().equals(members)) {
        return settled;
      }
      if (changingFrom == null) {
        settled = new GroupView(group, committed.term(), self, members, committed.index());
        return settled;
      }
    }
    return new GroupView(group, replica.health().term(), leader, members);
  }

  /**
   * Carries out a plan, if this replica leads and the plan was made for the members that it has.
   */
  void carryOut(PlacementPlan plan, long nowMs) {
    List<Address> members = view().members();
    if (!replica.leads()
        || changingMembers()
        || !Set.copyOf(members).equals(Set.copyOf(plan.view().members()))) {
      return;
    }
    if (plan.moving()) {
      changingFrom = members;
      replica.changeMembers(plan.wanted(), outcome -> changed(plan, outcome));
    } else if (plan.successor() != null && self.equals(plan.view().leader())) {
      handOver(plan.successor(), nowMs);
    }
  }

  /**
   * A leader with a slow disk hands back by itself, and must not be made to lead again and again.
   */
  private void handOver(Address successor, long nowMs) {
    if (!successor.equals(lastSuccessor) || nowMs - handedOverAtMs >= HAND_OVER_AGAIN_MS) {
      lastSuccessor = successor;
      handedOverAtMs = nowMs;
      replica.transferLeadership(successor);
    }
  }

  private void changed(PlacementPlan plan, ReplicaResult outcome) {
    changingFrom = null;
    if (outcome instanceof ReplicaResult.Done) {
      LOG.info("The members of {} are now {}", GroupView.nameOf(group), plan.wanted());
    } else {
      LOG.debug("{} is not yet on {}: {}", GroupView.nameOf(group), plan.wanted(), outcome);
    }
  }
}
