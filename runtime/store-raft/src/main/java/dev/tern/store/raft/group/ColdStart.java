package dev.tern.store.raft.group;

/**
 * Whether a replica is cold: for all it knows, its group has gone back in time. It is so if some
 * majority has no warm member that answered its guard, since all of that majority may have old
 * disks. Every message says whether its sender is cold.
 *
 * <p>A candidate that gets a cold member's vote is cold too. A cold leader serves nothing until it
 * has applied {@link ReplicatedStateMachine#coldStart}, and a follower is warm again when its
 * leader is. So a leader either has all that was ever committed, or has said that it may not.
 * journal/cold-start.md has the argument.
 */
final class ColdStart {
  private volatile boolean cold = true;

  boolean isPending() {
    return cold;
  }

  /** The replica no longer knows that its group has kept everything. */
  void require() {
    cold = true;
  }

  /** It knows again, or the group has recorded that it does not. */
  void settle() {
    cold = false;
  }
}
