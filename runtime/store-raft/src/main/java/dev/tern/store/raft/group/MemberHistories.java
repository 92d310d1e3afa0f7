package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinDecision;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members' histories, as a returning replica has heard them. The guard trusts the furthest log,
 * which is right only if they are all one history.
 */
final class MemberHistories {
  private final Address self;
  private final ReplicaStorage disk;
  private final StatusPoll poll;
  private final Map<Address, ReplicaHistory> heard = new HashMap<>();

  MemberHistories(Address self, ReplicaStorage disk, StatusPoll poll) {
    this.self = self;
    this.disk = disk;
    this.poll = poll;
  }

  /** Notes what came with a member's answer to the poll. */
  void note(Address member, ReplicaHistory history) {
    heard.put(member, history);
  }

  /**
   * Why the furthest log must not lead, or null if it may. One that runs has passed this check, and
   * a leader has whoever differs from it kept aside.
   */
  @Nullable String conflict(RejoinDecision.Admit verdict) {
    List<Address> members =
        verdict.roster().everyone().stream()
            .filter(it -> it.equals(self) || poll.answers().containsKey(it))
            .toList();
    List<Address> furthest =
        members.stream().filter(it -> of(it).end().reaches(verdict.mark())).toList();
    if (furthest.stream().anyMatch(this::runs)) {
      return null;
    }
    for (Address best : furthest) {
      for (Address other : members) {
        if (of(best).wouldUndo(of(other), verdict.term())) {
          return "%s is of another history than %s, and each may hold confirmed updates that the other lacks: %s"
              .formatted(best, other, RejoinGuard.RESTORE_ADVICE);
        }
      }
    }
    return null;
  }

  /**
   * Whether a majority runs without this replica, whose log would win and is not theirs. A log's
   * last term was known to a majority, so one that none of them has reached is not theirs either.
   */
  boolean isOutvoted(RejoinDecision.Admit verdict) {
    LogPosition end = disk.end();
    Predicate<Address> neverKnewItsTerm =
        it ->
            runs(it) && poll.answers().get(it) instanceof ReplicaStatus s && s.term() < end.term();
    return end.reaches(verdict.mark())
        && (verdict.roster().hasMajority(neverKnewItsTerm)
            || (verdict.roster().hasMajority(this::runs) && conflict(verdict) != null));
  }

  /**
   * Whether this disk came with no lineage, and a majority that has theirs shows that it should
   * have had one. It is then no better than one whose lineage is damaged.
   */
  boolean hasLostItsLineage(RejoinDecision.Admit verdict) {
    ReplicaHistory own = ReplicaHistory.of(disk);
    Predicate<Address> sound =
        it ->
            poll.answers().get(it) instanceof ReplicaStatus standing
                && !standing.emptied()
                && !of(it).lineage().isAssumed();
    return own.lineage().isAssumed()
        && verdict.roster().hasMajority(sound)
        && verdict.roster().everyone().stream()
            .filter(sound)
            .anyMatch(it -> own.lineage().forksFrom(of(it).lineage(), own.end()));
  }

  private boolean runs(Address member) {
    return poll.answers().get(member) instanceof ReplicaStatus it
        && it.role() != ReplicaStatus.Role.RETURNING;
  }

  /** A leader's standing counts entries that its disk has yet to take. */
  private ReplicaHistory of(Address member) {
    if (poll.answers().get(member) instanceof ReplicaStatus standing
        && heard.get(member) instanceof ReplicaHistory told) {
      return new ReplicaHistory(standing.log(), told.committed(), told.lineage());
    }
    return ReplicaHistory.of(disk);
  }
}
