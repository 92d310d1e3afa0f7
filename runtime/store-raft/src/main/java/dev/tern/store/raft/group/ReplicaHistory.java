package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinGuard;

/**
 * What tells one replica's log from that of a group which went on from older disks.
 *
 * @param committed an entry that the replica knows to be committed
 * @param lineage that of this very log, or unknown
 */
record ReplicaHistory(LogPosition end, LogPosition committed, TermHistory lineage) {
  static ReplicaHistory of(ReplicaStorage disk) {
    LogPosition end = disk.end();
    LogPosition committed =
        disk.applied().max(disk.commitMark.position()).max(disk.log.notedCommitted());
    return new ReplicaHistory(end, committed, disk.terms.lineage().upTo(end));
  }

  /**
   * Whether this log would beat the other in an election in a term, though it lacks what that one
   * knows to be committed, or has used one of its terms again. In one history no such log can win.
   * What an operator has given up does not count.
   */
  boolean wouldUndo(ReplicaHistory other, long term) {
    LogPosition now = new LogPosition(term, 0);
    if (!end.reaches(other.end) || RejoinGuard.predatesLoss(other.end, now)) {
      return false;
    }
    // Its note of an entry that was given up lasts until it has noted a later one.
    LogPosition kept =
        RejoinGuard.predatesLoss(other.committed, now) ? LogPosition.NONE : other.committed;
    return departsFrom(kept, other.lineage);
  }

  /** Whether this log, which goes further than another, lacks an entry or has used a term again. */
  boolean departsFrom(LogPosition entry, TermHistory ofOther) {
    long termThere = lineage.termAt(entry.index());
    boolean lacks = entry.contradicts(end) || (termThere != 0 && termThere != entry.term());
    return (lacks && !entry.equals(LogPosition.NONE)) || lineage.forksFrom(ofOther, end);
  }

  static ReplicaHistory read(Input in) {
    return new ReplicaHistory(LogPosition.read(in), LogPosition.read(in), TermHistory.read(in));
  }

  void write(Output out) {
    end.write(out);
    committed.write(out);
    lineage.write(out);
  }
}
