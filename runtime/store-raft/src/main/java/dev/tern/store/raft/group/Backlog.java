package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.store.raft.group.ReplicatedStateMachine.Preview;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The committed entries that a {@link Preview} has answered, and that the machine has yet to apply.
 * They wait in the log, which keeps them because every snapshot applies them first. A restart finds
 * them there again, so nothing of this is stored.
 *
 * <p>JRaft's apply thread adds entries, and any thread may apply them meanwhile.
 */
final class Backlog {
  /** A place in the log, and the weight of all that has waited up to it. */
  private record Mark(long index, long weightBytes) {}

  private record Unwritten(long term, ByteBuffer data) {}

  /** To apply an entry takes about as long as so many more bytes would. */
  private static final int ENTRY_WEIGHT_BYTES = 1024;

  private final SegmentLog log;
  private final ReplicatedStateMachine machine;

  /** Held to change the machine, unless nothing waits. */
  private final Lock applying = new ReentrantLock();

  /** A majority may commit an entry before this log has it. */
  private final NavigableMap<Long, Unwritten> unwritten = new ConcurrentSkipListMap<>();

  /** Beyond it the log may still have entries that a later leader has replaced. */
  private volatile long writtenIndex;

  private Preview preview;
  private boolean inBatch;

  /** What waits lies beyond the one and through the other. Both are under this object's monitor. */
  private Mark start = new Mark(0, 0);

  private Mark end = start;
  private volatile long mostBytes = Long.MAX_VALUE;
  private volatile boolean closed;

  Backlog(SegmentLog log, ReplicatedStateMachine machine) {
    this.log = log;
    this.machine = machine;
    preview = machine.preview();
  }

  /** For the apply thread. Returns what the proposer is told. */
  byte[] take(long index, long term, ByteBuffer data) throws IOException {
    if (preview.answer(read(data)) instanceof byte[] answer) {
      add(index, term, data);
      if (weightBytes() > mostBytes) {
        apply();
      }
      return answer;
    }
    apply();
    inBatch = true;
    return machine.apply(index, term, read(data));
  }

  /** For the apply thread, after a run of {@link #take}. */
  void endBatch() throws IOException {
    if (inBatch) {
      inBatch = false;
      machine.endBatch();
    }
  }

  private void add(long index, long term, ByteBuffer data) throws IOException {
    endBatch();
    unwritten.put(index, new Unwritten(term, data));
    while (unwritten.firstEntry() instanceof Map.Entry<Long, Unwritten> oldest
        && log.holds(new LogPosition(oldest.getValue().term(), oldest.getKey()))) {
      writtenIndex = oldest.getKey();
      unwritten.remove(oldest.getKey());
    }
    synchronized (this) {
      if (start.equals(end)) {
        start = new Mark(index - 1, end.weightBytes());
      }
      end = new Mark(index, end.weightBytes() + data.remaining() + ENTRY_WEIGHT_BYTES);
    }
  }

  /** A little more than the bytes that wait, or 0 if the machine has every entry. */
  synchronized long weightBytes() {
    return end.weightBytes() - start.weightBytes();
  }

  /** Whether a machine that had the entries through an index would have most of those that wait. */
  synchronized boolean isMostlyThrough(long index) {
    return index - start.index() > end.index() - index;
  }

  /** Beyond this weight the apply thread takes no more until it has applied them. */
  void limit(long weightBytes) {
    mostBytes = weightBytes;
  }

  /** Applies all that waits now. It blocks. */
  void apply() throws IOException {
    if (weightBytes() > 0) {
      applying.lock();
      try {
        applyThrough(end());
      } finally {
        applying.unlock();
      }
    }
  }

  /**
   * As {@link #apply}, but skips what another replica's snapshot holds. Does nothing, and returns
   * false, unless that ends among the entries that wait.
   */
  boolean applyAfter(SnapshotManifest snapshot, Path files) throws IOException {
    applying.lock();
    try {
      Mark through = end();
      LogPosition reach = new LogPosition(snapshot.position().term(), snapshot.reachIndex());
      if (closed
          || weightBytes() == 0
          || snapshot.position().index() <= machine.appliedIndex()
          || reach.index() > through.index()
          || !log.holds(reach)) {
        return false;
      }
      machine.load(files);
      Check.that(machine.appliedIndex() <= reach.index(), "a snapshot is beyond its own reach");
      applyThrough(through);
      return true;
    } finally {
      applying.unlock();
    }
  }

  /** For the apply thread. Replaces the machine with a snapshot that holds all that waits. */
  void load(Path files) throws IOException {
    applying.lock();
    try {
      machine.load(files);
      preview = machine.preview();
      noteApplied(end());
    } finally {
      applying.unlock();
    }
  }

  /** Cuts short what is being applied, for good. */
  void close() {
    closed = true;
  }

  private void applyThrough(Mark through) throws IOException {
    if (weightBytes() == 0) {
      return; // The apply thread may be at the machine.
    }
    long after = Math.max(start().index(), machine.appliedIndex());
    for (long index = after + 1; index <= through.index(); index++) {
      if (closed) {
        throw new InterruptedIOException("the replica has closed");
      }
      applyEntry(index);
    }
    machine.endBatch();
    noteApplied(through);
  }

  private void applyEntry(long index) throws IOException {
    if (unwritten.get(index) instanceof Unwritten(long term, ByteBuffer data)) {
      machine.apply(index, term, read(data));
    } else if (index <= writtenIndex) {
      if (!(log.getEntry(index) instanceof LogEntry entry)) {
        throw new IOException("entry " + index + " of the log cannot be read");
      }
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        machine.apply(index, entry.getId().getTerm(), read(entry.getData()));
      }
    }
  }

  private synchronized Mark start() {
    return start;
  }

  private synchronized Mark end() {
    return end;
  }

  /** The log may drop these now, and would then never be seen to hold them. */
  private synchronized void noteApplied(Mark through) {
    unwritten.headMap(through.index(), true).clear();
    if (through.weightBytes() > start.weightBytes()) {
      start = through;
    }
  }

  private static Input read(ByteBuffer data) {
    return new Input(data.array(), data.arrayOffset() + data.position(), data.remaining());
  }
}
