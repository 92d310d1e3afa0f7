package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group that has spread over regions apart from what it was before. A region that once had
 * all its members may come back on disks of that time, and they pass the guard by themselves. So a
 * replica that knows only members of its own region says so on every message, and one that knows of
 * the spread takes none of those. It answers with what the group has committed since. Whoever lacks
 * that leaves its members, and tells them in turn. Use it on the loop.
 */
final class MultiRegionGuard {
  private final ReplicaContext context;
  private final ReplicaRun.Owner owner;
  private final Supplier<@Nullable ReplicaRun> current;

  /** Up to an entry that was committed while the members were in several regions. */
  private @Nullable ReplicaHistory known;

  /** The last run whose disk was found to have gone on from there. */
  private @Nullable ReplicaRun vouchedFor;

  /** The last replica of another region that has spoken to this one. */
  private @Nullable Address abroad;

  /** Until then a replica of another region is taken to lead the group that has spread. */
  private long ledFromAbroadUntilMs = Long.MIN_VALUE;

  MultiRegionGuard(
      ReplicaContext context, ReplicaRun.Owner owner, Supplier<@Nullable ReplicaRun> current) {
    this.context = context;
    this.owner = owner;
    this.current = current;
  }

  /** Whether a group that may spread has all these members in this replica's region. */
  static boolean isHomebound(ReplicaContext context, GroupMembers roster) {
    return context.settings().isWideArea() && roster.isAllIn(context.self().region());
  }

  /** Whether the message has been dealt with, and must reach nothing else. */
  boolean intercepts(RaftEnvelope message) {
    if (!message.sender().region().equals(context.self().region())) {
      abroad = message.sender();
      if (message.kind() == Kind.APPEND && !message.stamp().homebound()) {
        ledFromAbroadUntilMs = context.nowMs() + 2L * context.timeoutMs();
      }
    }
    if (context.settings().isWideArea()) {
      review();
    }
    if (message.kind() == Kind.OUTGROWN) {
      told(ReplicaHistory.read(message.body()), current.get());
      return true;
    }
    boolean asks = message.kind() == Kind.PROBE;
    if ((asks || message.stamp().homebound()) && known instanceof ReplicaHistory since) {
      context.send(message.replyTo(), Kind.OUTGROWN, 0, since::write);
      return true;
    }
    if (asks || !message.stamp().homebound()) {
      return asks;
    }
    // The probe's answer takes a round trip. Meanwhile it must not follow a leader of each group.
    boolean ledFromAbroad =
        context.nowMs() < ledFromAbroadUntilMs
            && message.sender().region().equals(context.self().region());
    if (abroad != null && (ledFromAbroad || hasNoMembers())) {
      // It has been emptied, and may be all that links the sender with the true group.
      context.send(abroad, Kind.PROBE, 0, _ -> {});
    }
    return ledFromAbroad;
  }

  private boolean hasNoMembers() {
    return current.get() instanceof ReplicaRun run
        && run.disk() instanceof ReplicaStorage disk
        && !disk.roster().isKnown();
  }

  /** A second group that has no member in common with the true one would never hear from it. */
  void probe(List<Address> members) {
    if (context.occupants().isHomebound()) {
      members.forEach(it -> context.send(it, Kind.PROBE, 0, _ -> {}));
    }
  }

  /** Whether the group has reached other regions, and the run's disk knows only of its own. */
  boolean wasMissedBy(ReplicaRun run) {
    return (known != null || abroad != null)
        && run.disk() instanceof ReplicaStorage disk
        && disk.roster().isKnown()
        && isHomebound(context, disk.roster());
  }

  /** Compares what is known with the disk, as that is now. */
  void review() {
    ReplicaRun run = current.get();
    if (run == null || !(run.disk() instanceof ReplicaStorage disk) || !disk.roster().isKnown()) {
      return;
    }
    if (disk.roster().spansRegions()) {
      context.occupants().leaveHome();
      ReplicaHistory own = ReplicaHistory.of(disk);
      LogPosition committed = own.committed();
      if (committed.index() >= disk.log.rosterIndex() && committed.index() > 0) {
        // A loss may cost the true group its last entries, but old disks lack even the members.
        LogPosition members = disk.log.positionAt(disk.log.rosterIndex());
        LogPosition proof = members.equals(LogPosition.NONE) ? committed : members;
        known = new ReplicaHistory(committed, proof, own.lineage().upTo(committed));
      }
    } else if (known instanceof ReplicaHistory since) {
      ReplicaHistory own = ReplicaHistory.of(disk);
      if (isPast(disk, since)) {
        known = null;
        vouchFor(run);
      } else if (own.end().reaches(since.end()) || since.wouldUndo(own, since.end().term())) {
        context.occupants().startOver();
        owner.failed(run, LogDiverged.fromOtherRegions(own.end()), ReplicaStorage.Doubt.DIVERGED);
      }
    } else if (run.member() == null
        && !run.equals(vouchedFor)
        && isHomebound(context, disk.roster())) {
      // The true members may be asking too, and their guard would trust the furthest log.
      context.occupants().stayHome();
    }
  }

  private void vouchFor(ReplicaRun run) {
    vouchedFor = run;
    context.occupants().leaveHome();
  }

  private void told(ReplicaHistory since, @Nullable ReplicaRun run) {
    if (run != null && run.disk() instanceof ReplicaStorage disk && isPast(disk, since)) {
      vouchFor(run);
      return;
    }
    boolean news = known == null;
    if (known == null || since.end().reaches(known.end())) {
      known = since;
    }
    review();
    if (context.occupants().isHomebound() && (news || !followsNeighbour(run))) {
      // It may only have fallen behind, which the guard will tell.
      context.occupants().startOver();
      if (run != null) {
        String cause = "the group has gained members in other regions, unknown to this replica";
        owner.failed(run, new IOException(cause), ReplicaStorage.Doubt.NONE);
      }
    }
  }

  /** One that it still heeds holds what this replica was told of, and is bringing it up to date. */
  private boolean followsNeighbour(@Nullable ReplicaRun run) {
    return run != null
        && run.member() instanceof AdmittedReplica member
        && member.elections.leader() instanceof Address leader
        && !leader.equals(context.self())
        && leader.region().equals(context.self().region());
  }

  /**
   * Whether the disk has gone on from there, so that the other regions have left or been lost. A
   * jump of the terms excuses nothing, for the operator's word was not about those regions.
   */
  private static boolean isPast(ReplicaStorage disk, ReplicaHistory since) {
    ReplicaHistory own = ReplicaHistory.of(disk);
    return own.end().reaches(since.end()) && !own.departsFrom(since.committed(), since.lineage());
  }
}
