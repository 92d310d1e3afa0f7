package dev.tern.store.raft.group;

/**
 * What a replica is doing, for operators and metrics.
 *
 * @param detail in words; when the replica is waiting, for what, and what an operator can do
 */
public record Health(
    Phase phase, long term, long lastLogIndex, long appliedIndex, long logBytes, String detail) {
  /** Whether the replica counts towards its group's majority. */
  public boolean votes() {
    return phase == Phase.FOLLOWING || phase == Phase.LEADING;
  }

  public enum Phase {
    /** Reading its disk, or waiting to try again after the disk failed. */
    OPENING,
    /** Asking the other members for the current term; it accepts nothing yet. */
    ASKING,
    /** Accepting entries, but neither voting nor answering. */
    CATCHING_UP,
    FOLLOWING,
    LEADING,
    STOPPED
  }
}
