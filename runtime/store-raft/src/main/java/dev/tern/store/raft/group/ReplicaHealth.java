package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.util.List;

/**
 * What a replica is doing, for operators and metrics.
 *
 * @param detail in words; when the replica is waiting, for what, and what an operator can do
 * @param members the group's, as far as this replica knows
 * @param awaited the silent nodes without which it may not go on
 */
public record ReplicaHealth(
    Phase phase,
    long term,
    long lastLogIndex,
    long appliedIndex,
    long logBytes,
    String detail,
    DiskHealth disk,
    List<Address> members,
    List<Address> awaited) {
  /** The detail of a replica that has caught up, and knows of no leader. */
  public static final String NO_LEADER = "waiting for a majority to elect a leader";

  /** Whether the replica has caught up, and its group has a leader. */
  public boolean serves() {
    return phase == Phase.LEADING || (phase == Phase.FOLLOWING && !detail.equals(NO_LEADER));
  }

  ReplicaHealth(
      Phase phase, long term, long lastLogIndex, long appliedIndex, long logBytes, String detail) {
    this(
        phase,
        term,
        lastLogIndex,
        appliedIndex,
        logBytes,
        detail,
        DiskHealth.UNKNOWN,
        List.of(),
        List.of());
  }

  public boolean awaits(Address node) {
    return awaited.stream().anyMatch(it -> it.node().equals(node.node()));
  }

  ReplicaHealth awaiting(List<Address> silent) {
    return new ReplicaHealth(
        phase, term, lastLogIndex, appliedIndex, logBytes, detail, disk, members, silent);
  }

  ReplicaHealth with(DiskHealth newer, List<Address> now) {
    return new ReplicaHealth(
        phase, term, lastLogIndex, appliedIndex, logBytes, detail, newer, now, awaited);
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
