package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * A committed entry that a replica has had on its disk, kept in {@link MachineMemory}. A disk that
 * lacks it has gone back, whatever the other members say. Unlike a {@link RunRecord} it outlasts a
 * clean stop and the replica's retirement, for it excuses nothing.
 */
final class HeldCommitMemory {
  /** Offsets in the page. */
  private static final int TERM = 0;

  private static final int INDEX = 8;

  private final MachineMemory memory;
  private final String name;
  private final ByteBuffer page;

  HeldCommitMemory(MachineMemory memory, String group) {
    this.memory = memory;
    name = group + ".held";
    page = memory.open(name);
  }

  LogPosition read() {
    long term = page.getLong(TERM);
    return term == 0 ? LogPosition.NONE : new LogPosition(term, page.getLong(INDEX));
  }

  /** A process that is killed meanwhile leaves the old entry, the new one, or none. */
  void write(LogPosition held) {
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
