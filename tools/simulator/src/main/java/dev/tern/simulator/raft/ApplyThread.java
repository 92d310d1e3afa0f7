package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** JRaft's {@code FSMCaller}: tells the state machine of all that happens, in order. */
final class ApplyThread {
  private final SimRaftNode node;
  private final StateMachine machine;
  private final SimThreads.Serial thread;

  /** Who waits for each entry that this node has appended as leader. */
  private final NavigableMap<Long, Closure> closures = new TreeMap<>();

  private long committedIndex;
  private LogId applied = new LogId(0, 0);
  private boolean failed;

  ApplyThread(SimRaftNode node, StateMachine machine) {
    this.node = node;
    this.machine = machine;
    thread = node.library.threads().memoryThread();
  }

  long committedIndex() {
    return committedIndex;
  }

  LogId applied() {
    return applied;
  }

  void tell(Consumer<StateMachine> event) {
    thread.execute(() -> event.accept(machine));
  }

  void finish() {
    thread.finish();
  }

  void await(long index, Closure closure) {
    closures.put(index, closure);
  }

  void abandonClosures() {
    closures.values().forEach(it -> node.answer(it, RaftError.EPERM, "Leader stepped down"));
    closures.clear();
  }

  void commit(long index) {
    if (index > committedIndex) {
      committedIndex = index;
      thread.execute(() -> applyUpTo(index));
    }
  }

  /** On this thread, or before the node has started. */
  boolean load(SnapshotReader reader, SnapshotMeta meta) {
    LogId end = new LogId(meta.getLastIncludedIndex(), meta.getLastIncludedTerm());
    if (failed || applied.compareTo(end) > 0) {
      return false;
    }
    if (!machine.onSnapshotLoad(reader)) {
      fail("the machine did not load a snapshot");
      return false;
    }
    applied = end;
    return true;
  }

  void fail(String reason) {
    if (!failed) {
      failed = true;
      machine.onError(new RaftException(ErrorType.ERROR_TYPE_LOG, RaftError.EIO, "%s", reason));
      node.fail();
    }
  }

  private void applyUpTo(long index) {
    while (!failed && applied.getIndex() < index) {
      LogEntry next = node.log.entry(applied.getIndex() + 1);
      if (next == null) {
        fail("a committed entry is missing");
      } else if (next.getType() == EntryType.ENTRY_TYPE_DATA) {
        applyRun(new DataEntries(next, index));
      } else {
        applied = next.getId();
        if (closures.remove(applied.getIndex()) instanceof Closure closure) {
          closure.run(Status.OK());
        }
      }
    }
  }

  private void applyRun(DataEntries entries) {
    try {
      machine.onApply(entries);
    } catch (IllegalStateException reportedByTheMachine) {
      fail("the machine failed");
      return;
    }
    applied = entries.last;
    closures.headMap(applied.getIndex(), true).clear();
  }

  /** Committed entries, up to the next one that names the members. */
  private final class DataEntries implements com.alipay.sofa.jraft.Iterator {
    private final long endIndex;
    private @Nullable LogEntry current;
    private LogId last = applied;

    DataEntries(LogEntry first, long endIndex) {
      current = first;
      this.endIndex = endIndex;
    }

    private LogEntry current() {
      return Objects.requireNonNull(current);
    }

    @Override
    public boolean hasNext() {
      return current != null && current.getType() == EntryType.ENTRY_TYPE_DATA;
    }

    @Override
    public ByteBuffer next() {
      ByteBuffer data = getData();
      last = current().getId();
      current = last.getIndex() < endIndex ? node.log.entry(last.getIndex() + 1) : null;
      return data;
    }

    @Override
    public ByteBuffer getData() {
      return current().getData();
    }

    @Override
    public long getIndex() {
      return current().getId().getIndex();
    }

    @Override
    public long getTerm() {
      return current().getId().getTerm();
    }

    @Override
    public @Nullable Closure done() {
      return closures.get(getIndex());
    }

    @Override
    public void setAutoCommitPerLog(boolean status) {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public boolean commit() {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public void commitAndSnapshotSync(Closure done) {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public void setErrorAndRollback(long entries, Status status) {
      throw SimRaftNode.notSimulated();
    }
  }
}
