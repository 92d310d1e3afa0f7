package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.LogPosition;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * A committed entry that a replica has had on its disk, kept in {@link MachineMemory}. A disk that
 * lacks it has gone back, whatever the other members say. Unlike a {@link RunRecord} it outlasts a
 * clean stop and the replica's retirement, for it excuses nothing.
 */
final class HeldCommitMemory {
  /** The entry, and the terms of the log that led to it. */
  record Held(LogPosition entry, TermHistory lineage) {
    /**
     * Whether a log is an earlier state of that one. One of another history may be the newest disk,
     * put back after its group had started on old ones.
     */
    boolean outgrew(LogPosition end, TermHistory terms) {
      if (end.reaches(entry) || lineage.equals(TermHistory.UNKNOWN)) {
        return false;
      }
      long term = lineage.termAt(end.index());
      return (term == 0 || term == end.term()) && !terms.forksFrom(lineage, end);
    }
  }

  /** Offsets in the page. */
  private static final int TERM = 0;

  private static final int INDEX = 8;
  private static final int LINEAGE = 16;

  private final MachineMemory memory;
  private final String name;
  private final ByteBuffer page;
  private TermHistory lineage;

  HeldCommitMemory(MachineMemory memory, String group) {
    this.memory = memory;
    name = group + ".held";
    page = memory.open(name);
    lineage = readLineage();
  }

  Held read() {
    long term = page.getLong(TERM);
    return new Held(
        term == 0 ? LogPosition.NONE : new LogPosition(term, page.getLong(INDEX)), lineage);
  }

  private TermHistory readLineage() {
    byte[] bytes = new byte[page.capacity() - LINEAGE];
    page.get(LINEAGE, bytes);
    try {
      return TermHistory.read(ChecksummedBytes.open(new Input(bytes)));
    } catch (Malformed _) {
      return TermHistory.UNKNOWN;
    }
  }

  /** A process that is killed meanwhile leaves the old entry, the new one, or none. */
  void write(LogPosition held, TermHistory terms) {
    if (!terms.equals(lineage)) {
      lineage = terms;
      page.putLong(TERM, 0);
      VarHandle.storeStoreFence();
      page.put(LINEAGE, ChecksummedBytes.write(new Output(), terms::write).toBytes());
    }
    if (held.term() != page.getLong(TERM)) {
      page.putLong(TERM, 0);
      VarHandle.storeStoreFence();
    }
    page.putLong(INDEX, held.index());
    VarHandle.storeStoreFence();
    page.putLong(TERM, held.term());
  }

  void close() {
    memory.release(name);
  }
}
