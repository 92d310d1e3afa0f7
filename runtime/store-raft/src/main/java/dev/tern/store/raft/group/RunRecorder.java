package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinDecision;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's {@link RunRecord} in {@link MachineMemory}, ahead of all that others can have
 * learned from it. A process that is killed between two stores leaves no record, or one that is no
 * lower than before. Use it on the loop.
 */
final class RunRecorder {
  /** Offsets in the page. A number of 0 means that there is no record. */
  private static final int NUMBER = 0;

  private static final int TERM = 8;
  private static final int TOLD_LOG = 16;

  /** Only the log's thread raises this one. A leader counts its own sync with no message. */
  private static final int SYNCED_LOG = 32;

  private static final int COLD = 48;
  private static final int KNOWN = 56;

  private final MachineMemory memory;
  private final String name;
  private final ByteBuffer page;
  private final ReplicaIncarnations occupants;
  private final ColdStart coldStart;
  private @Nullable ReplicaStorage disk;
  private long number;
  private long knownChanges;

  RunRecorder(
      MachineMemory memory, String group, ReplicaIncarnations occupants, ColdStart coldStart) {
    this.memory = memory;
    this.occupants = occupants;
    this.coldStart = coldStart;
    name = group + ".run1"; // Another layout of the page needs another name.
    page = memory.open(name);
  }

  /** Replaces the record with that of a run which has just been admitted. */
  void begin(RejoinDecision.Admit verdict, ReplicaStorage opened) {
    putNumber(0);
    disk = opened;
    number = occupants.own();
    page.put(TERM, new byte[KNOWN - TERM]).putLong(TERM, verdict.term());
    raise(TOLD_LOG, verdict.mark());
    opened.log.onSynced(end -> raise(SYNCED_LOG, end));
    knownChanges = -1;
    update();
  }

  /** Whether the record is this replica's own, and no longer its predecessor's. */
  boolean hasBegun() {
    return number != 0;
  }

  /** Call it before any message leaves. */
  void update() {
    if (disk == null) {
      return;
    }
    page.putLong(TERM, Math.max(page.getLong(TERM), disk.term()));
    raise(TOLD_LOG, disk.end());
    page.putLong(COLD, coldStart.isPending() ? 1 : 0);
    if (knownChanges != occupants.changes()) {
      knownChanges = occupants.changes();
      putKnown();
    }
  }

  private void putKnown() {
    putNumber(0);
    Output out = new Output();
    ChecksummedBytes.write(out, it -> it.writeList(occupants.known(), Occupant::write));
    byte[] known = out.toBytes();
    if (known.length <= page.capacity() - KNOWN) {
      page.put(KNOWN, known);
      putNumber(number);
    }
  }

  private void putNumber(long value) {
    VarHandle.storeStoreFence();
    page.putLong(NUMBER, value);
    VarHandle.storeStoreFence();
  }

  private void raise(int offset, LogPosition to) {
    if (!positionAt(offset).reaches(to)) {
      page.putLong(offset, to.term());
      VarHandle.storeStoreFence(); // The index may fall as the term rises.
      page.putLong(offset + Long.BYTES, to.index());
    }
  }

  private LogPosition positionAt(int offset) {
    return new LogPosition(page.getLong(offset), page.getLong(offset + Long.BYTES));
  }

  @Nullable RunRecord read() {
    if (page.getLong(NUMBER) == 0) {
      return null;
    }
    byte[] known = new byte[page.capacity() - KNOWN];
    page.get(KNOWN, known);
    try {
      return new RunRecord(
          page.getLong(NUMBER),
          page.getLong(TERM),
          positionAt(TOLD_LOG).max(positionAt(SYNCED_LOG)),
          page.getLong(COLD) != 0,
          ChecksummedBytes.open(new Input(known)).readList(Occupant::read),
          List.of());
    } catch (Malformed _) {
      return null; // The guard then asks every member.
    }
  }

  void erase() {
    disk = null;
    putNumber(0);
    memory.delete(name);
  }
}
