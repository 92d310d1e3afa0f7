package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LogPosition;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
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

  /** Where the {@link Lists} are. */
  private static final int LISTS = 56;

  /** The part of the page that seldom changes. It is there even if no record is. */
  private record Lists(List<Occupant> known, List<Long> origin, List<Long> unadmitted) {
    static final Lists NONE = new Lists(List.of(), List.of(), List.of());

    static Lists read(Input in) {
      return new Lists(
          in.readList(Occupant::read), in.readList(Input::readLong), in.readList(Input::readLong));
    }

    void write(Output out) {
      out.writeList(known, Occupant::write)
          .writeList(origin, ReplicaIncarnations::writeNumber)
          .writeList(unadmitted, ReplicaIncarnations::writeNumber);
    }
  }

  final HeldCommitMemory heldCommit;
  private final MachineMemory memory;
  private final String name;
  private final ByteBuffer page;
  private final ReplicaIncarnations occupants;
  private final ColdStart coldStart;
  private @Nullable ReplicaStorage disk;
  private Lists lists;
  private boolean begun;
  private boolean closed;
  private long knownChanges;

  RunRecorder(
      MachineMemory memory, String group, ReplicaIncarnations occupants, ColdStart coldStart) {
    this.memory = memory;
    this.occupants = occupants;
    this.coldStart = coldStart;
    name = group + ".run2"; // Another layout of the page needs another name.
    page = memory.open(name);
    lists = readLists();
    heldCommit = new HeldCommitMemory(memory, group);
  }

  private Lists readLists() {
    byte[] bytes = new byte[page.capacity() - LISTS];
    page.get(LISTS, bytes);
    try {
      return Lists.read(ChecksummedBytes.open(new Input(bytes)));
    } catch (Malformed _) {
      putNumber(0); // The guard then asks every member.
      return Lists.NONE;
    }
  }

  /**
   * Replaces the record with that of a run which has just been admitted.
   *
   * @param log no lower than any entry that an earlier run has acknowledged
   */
  void begin(long term, LogPosition log, ReplicaStorage opened) {
    putNumber(0);
    disk = opened;
    begun = true;
    page.put(TERM, new byte[LISTS - TERM]).putLong(TERM, term);
    raise(TOLD_LOG, log);
    opened.log.onSynced(end -> raise(SYNCED_LOG, end));
    noteDisk();
    putLists(occupants.own());
  }

  /** Keeps the record as the run that has closed left it, until the next is admitted. */
  void endRun() {
    noteDisk();
    disk = null;
  }

  /** Whether the record is this replica's own, and no longer its predecessor's. */
  boolean hasBegun() {
    return begun;
  }

  /** The latest runs on this machine, if none of them was admitted; newest first. */
  List<Long> unadmitted() {
    return lists.unadmitted();
  }

  /** Call it before any message leaves. */
  void update() {
    noteDisk();
    if (!closed && (knownChanges != occupants.changes() || isUnlisted())) {
      putLists(page.getLong(NUMBER));
    }
  }

  private boolean isUnlisted() {
    return !begun && !unadmitted().contains(occupants.own());
  }

  private void noteDisk() {
    if (disk != null) {
      page.putLong(TERM, Math.max(page.getLong(TERM), disk.term()));
      raise(TOLD_LOG, disk.end());
      page.putLong(COLD, coldStart.isPending() ? 1 : 0);
    }
  }

  private void putLists(long number) {
    knownChanges = occupants.changes();
    lists = begun ? new Lists(occupants.known(), occupants.origin(), List.of()) : inherited();
    Output out = new Output();
    ChecksummedBytes.write(out, lists::write);
    byte[] bytes = out.toBytes();
    putNumber(0);
    if (bytes.length <= page.capacity() - LISTS) {
      page.put(LISTS, bytes);
      putNumber(number);
    } else {
      page.put(LISTS, new byte[page.capacity() - LISTS]);
    }
  }

  /**
   * A run that is not admitted yet may still help to admit another, which must not be forgotten.
   */
  private Lists inherited() {
    List<Occupant> heard =
        Stream.concat(lists.known().stream(), occupants.known().stream()).distinct().toList();
    return new Lists(
        heard.stream().filter(it -> heard.stream().noneMatch(it::precedes)).toList(),
        lists.origin(),
        isUnlisted() ? ReplicaIncarnations.prepend(occupants.own(), unadmitted()) : unadmitted());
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
    return new RunRecord(
        page.getLong(NUMBER),
        page.getLong(TERM),
        positionAt(TOLD_LOG).max(positionAt(SYNCED_LOG)),
        page.getLong(COLD) != 0,
        lists.known(),
        lists.origin(),
        List.of());
  }

  void erase() {
    if (!closed) {
      putNumber(0);
      memory.delete(name);
      close();
    }
  }

  /** Leaves the page to the next replica on this machine, as a crash would. */
  void close() {
    endRun();
    closed = true;
    memory.release(name);
    heldCommit.close();
  }
}
