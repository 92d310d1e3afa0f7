package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.Guard;
import dev.tern.store.raft.group.guard.Position;

/**
 * What tells one replica's log from that of a group which went on from older disks.
 *
 * @param committed an entry that the replica knows to be committed
 * @param lineage that of this very log, or unknown
 */
record History(Position end, Position committed, Lineage lineage) {
  static History of(Disk disk) {
    Position end = disk.end();
    Position committed =
        disk.applied().max(disk.commitMark.position()).max(disk.log.notedCommitted());
    return new History(end, committed, disk.terms.lineage().upTo(end));
  }

  /**
   * Whether this log would beat the other in an election in a term, though it lacks what that one
   * knows to be committed, or has used one of its terms again. In one history no such log can win.
   * What an operator has given up does not count.
   */
  boolean wouldUndo(History other, long term) {
    Position now = new Position(term, 0);
    if (!end.reaches(other.end) || Guard.predatesLoss(other.end, now)) {
      return false;
    }
    // Its note of an entry that was given up lasts until it has noted a later one.
    Position kept = Guard.predatesLoss(other.committed, now) ? Position.NONE : other.committed;
    return departsFrom(kept, other.lineage);
  }

  /** Whether this log, which goes further than another, lacks an entry or has used a term again. */
  boolean departsFrom(Position entry, Lineage ofOther) {
    long termThere = lineage.termAt(entry.index());
    boolean lacks = entry.contradicts(end) || (termThere != 0 && termThere != entry.term());
    return (lacks && !entry.equals(Position.NONE)) || lineage.forksFrom(ofOther, end);
  }

  static History read(Input in) {
    return new History(Position.read(in), Position.read(in), Lineage.read(in));
  }

  void write(Output out) {
    end.write(out);
    committed.write(out);
    lineage.write(out);
  }
}
