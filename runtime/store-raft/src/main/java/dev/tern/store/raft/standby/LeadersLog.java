package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Loop;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.ShippedLog;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.VectorRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A group's log, as its {@link Shipper} reads it. */
final class LeadersLog implements ShippedLog {
  /** Bounds a span of small entries. */
  private static final int MOST_ENTRIES = 8192;

  /** Both ends hold a window several times over, for the standby and for the spare. */
  private static final int WINDOW_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, WIDEST_WINDOW_BYTES);

  private final Loop loop;
  private final LedGroup group;
  private final HolderLink link;
  private final Executor reader;
  private @Nullable StandbyFill fill;

  /** {@code reader} runs what waits for the tables. */
  LeadersLog(Loop loop, LedGroup group, HolderLink link, Executor reader) {
    this.loop = loop;
    this.group = group;
    this.link = link;
    this.reader = reader;
  }

  @Override
  public int windowBytes() {
    return WINDOW_BYTES;
  }

  @Override
  public long end() {
    return group.log().lastIndex();
  }

  /** A machine that cannot say is being closed. Until then, no plan may pass for the latest. */
  @Override
  public LogVector vector() {
    try {
      return VectorRow.of(group.machine());
    } catch (IOException e) {
      return LogVector.startOf(Long.MAX_VALUE);
    }
  }

  @Override
  public boolean mayHold(LogPoint point) {
    return point.position() <= end()
        && (!(pointAt(point.position()) instanceof LogPoint own) || own.equals(point));
  }

  @Override
  public @Nullable LogSpan read(long after, int maxBytes) {
    long last = Math.min(end(), after + MOST_ENTRIES);
    // Only the entry at that very position shows that a holder's log is this one.
    return after > 0 && group.log().entry(after) == null ? null : read(after, last, maxBytes);
  }

  /** The same, as far as a position that {@link #end} has reached. It may be {@code after}. */
  @Nullable LogSpan read(long after, long last, int maxBytes) {
    List<ShippedEntry> entries = new ArrayList<>();
    LogPoint through = last == after ? pointAt(after) : null;
    long bytes = 0;
    for (long index = after + 1; index <= last; index++) {
      if (!(group.log().entry(index) instanceof CommittedLog.Committed entry)) {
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
    return group.log().entry(index) instanceof CommittedLog.Committed entry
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

  @Override
  public void fill(int holder, long term, Runnable ended) {
    fill =
        new StandbyFill(
            loop,
            group,
            this,
            reader,
            term,
            (step, done) -> link.fill(holder, group.group(), step, done));
    fill.start(
        () -> {
          fill = null;
          ended.run();
        });
  }

  /** A fill that is under way needs the log beyond this position. It is 0 if there is none. */
  long neededByFill() {
    return fill == null ? 0 : fill.takenThrough();
  }

  void close() {
    if (fill != null) {
      fill.end();
    }
  }
}
