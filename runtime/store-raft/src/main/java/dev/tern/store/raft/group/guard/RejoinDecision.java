package dev.tern.store.raft.group.guard;

import dev.tern.core.port.Address;
import java.util.List;

/** What the guard makes of the answers so far. */
public sealed interface RejoinDecision {
  /**
   * They do not suffice.
   *
   * @param silent the members that it waits for, unless an operator declares them gone
   */
  record Wait(String reason, List<Address> silent) implements RejoinDecision {
    Wait(String reason) {
      this(reason, List.of());
    }
  }

  /** Entries that may have been committed are in no member's log, unless they can be salvaged. */
  record Mend(String reason, GroupMembers roster) implements RejoinDecision {}

  /**
   * The replica may accept entries.
   *
   * @param term no lower than any in which it may have voted; it votes only in later ones
   * @param mark a log that reaches this holds every committed entry that it may have acknowledged
   * @param leaderless every member answered and none leads, so there is nobody to catch up from,
   *     and it may help to elect a log that reaches the mark
   */
  record Admit(long term, LogPosition mark, GroupMembers roster, boolean leaderless)
      implements RejoinDecision {}
}
