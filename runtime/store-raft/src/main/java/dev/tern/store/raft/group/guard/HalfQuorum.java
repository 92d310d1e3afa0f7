package dev.tern.store.raft.group.guard;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.ReplicaStatus.Role;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Just half of the directory's members remember. They hold all that was committed, and cannot elect
 * a leader without one that has restarted. journal/directory-members.md has the argument.
 *
 * @param term no lower than that of any leader whom the restarted replica followed, since one of
 *     that half helped to elect it
 */
public record HalfQuorum(GroupMembers roster, long term) {
  static @Nullable HalfQuorum of(GroupMembers roster, Map<Address, ReplicaStatus> answers) {
    Predicate<Address> remembers = remembersAfter(-1, answers);
    if (!roster.spansRegions()
        || !roster.meetsEveryMajority(remembers)
        || roster.hasMajority(remembers)) {
      return null;
    }
    return new HalfQuorum(
        roster, answers.values().stream().mapToLong(ReplicaStatus::term).max().orElseThrow());
  }

  /** Whether no such leader can commit any more, whatever the replica had acknowledged to it. */
  public boolean isFencedIn(GroupMembers now, Map<Address, ReplicaStatus> answers) {
    return now.equals(roster) && roster.meetsEveryMajority(remembersAfter(term, answers));
  }

  private static Predicate<Address> remembersAfter(long term, Map<Address, ReplicaStatus> answers) {
    return member ->
        answers.get(member) instanceof ReplicaStatus it
            && it.role() != Role.RETURNING
            && it.term() > term;
  }
}
