package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Input;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.SegmentLog;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a leader's log still holds, in one term, or all of a stopped
 * replica's. Any thread may use it.
 */
public final class CommittedLog {
  /** An entry. One that only names the members has an empty body. */
  public record Committed(long term, Input body) {}

  private final SegmentLog log;
  private final long term;
  private final AtomicLong lastIndex;

  /** The log has been synced into the term of {@code committed}, which is the leader's. */
  CommittedLog(SegmentLog log, LogPosition committed) {
    this.log = log;
    this.term = committed.term();
    this.lastIndex = new AtomicLong(Math.min(committed.index(), log.last().index()));
  }

  public long term() {
    return term;
  }

  /** The last entry that may be read. It is beyond all that earlier leaders committed. */
  public long lastIndex() {
    LogPosition applied = log.applied();
    // A later leader's entries are applied from memory, while the disk holds those that they
    // replace.
    return applied.term() == term
        ? lastIndex.accumulateAndGet(Math.min(applied.index(), log.last().index()), Math::max)
        : lastIndex.get();
  }

  /** Null if the log does not hold it, or it is beyond {@link #lastIndex}. It may read the disk. */
  public @Nullable Committed entry(long index) {
    if (index > lastIndex.get() || !(log.peek(index) instanceof LogEntry entry)) {
      return null;
    }
    boolean hasData = entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_DATA;
    ByteBuffer data = hasData ? entry.getData() : ByteBuffer.allocate(0);
    return new Committed(
        entry.getId().getTerm(),
        new Input(data.array(), data.arrayOffset() + data.position(), data.remaining()));
  }
}
