package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.LogSpans;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.machine.StandbyEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Cuts a replica's committed log into what is shipped. */
class CommittedSpans implements LogSpans {
  /** Bounds a span of small entries. */
  static final int MOST_ENTRIES = 8192;

  private final CommittedLog log;

  CommittedSpans(CommittedLog log) {
    this.log = log;
  }

  @Override
  public long end() {
    return log.lastIndex();
  }

  @Override
  public boolean mayHold(LogPoint point) {
    return point.position() <= end()
        && (!(pointAt(point.position()) instanceof LogPoint own) || own.stamp() == point.stamp());
  }

  @Override
  public @Nullable LogSpan read(long after, int maxBytes) {
    long last = Math.min(end(), after + MOST_ENTRIES);
    // Only the entry at that very position shows that a holder's log is this one.
    return after > 0 && log.entry(after) == null ? null : read(after, last, maxBytes);
  }

  /** The same, as far as a position that {@link #end} has reached. It may be {@code after}. */
  @Nullable LogSpan read(long after, long last, int maxBytes) {
    List<ShippedEntry> entries = new ArrayList<>();
    LogPoint through = last == after ? pointAt(after) : null;
    long bytes = 0;
    for (long index = after + 1; index <= last; index++) {
      if (!(log.entry(index) instanceof CommittedLog.Committed entry)) {
        return null;
      }
      bytes += entry.body().remaining();
      if (bytes > maxBytes && through != null) {
        break;
      }
      through = new LogPoint(index, stampOf(entry));
      if (StandbyEntries.shipped(index, entry.term(), entry.body()) instanceof ShippedEntry it) {
        entries.add(it);
      }
    }
    return through == null ? null : new LogSpan(after, through, entries);
  }

  @Nullable LogPoint pointAt(long index) {
    return log.entry(index) instanceof CommittedLog.Committed entry
        ? new LogPoint(index, stampOf(entry))
        : null;
  }

  /** A group that has gone back may use its terms again, so the entry's first batch counts too. */
  private static long stampOf(CommittedLog.Committed entry) {
    Input body = entry.body();
    CRC32C start = new CRC32C();
    start.update(body.array(), body.position(), Math.min(body.remaining(), 256));
    return entry.term() ^ ((start.getValue() + body.remaining()) << Integer.SIZE);
  }
}
