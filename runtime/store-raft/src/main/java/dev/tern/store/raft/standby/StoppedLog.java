package dev.tern.store.raft.standby;

import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.store.LogLineage;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.machine.ColdStartRow;
import dev.tern.store.raft.machine.StandbyEntries;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The log of a stopped replica. */
public final class StoppedLog implements LeftoverLog {
  private final CommittedLog log;
  private final CommittedSpans spans;
  private final long end;
  private final long provedThrough;
  private final boolean superseded;
  private final Supplier<LogLineage> replay;
  private @Nullable LogLineage lineage;

  /**
   * @param log every entry that it has
   * @param replay finds the lineage. It is called once at most.
   */
  public StoppedLog(
      CommittedLog log,
      long end,
      long provedThrough,
      boolean superseded,
      Supplier<LogLineage> replay) {
    this.log = log;
    this.end = end;
    this.provedThrough = provedThrough;
    this.superseded = superseded;
    this.replay = replay;
    spans = new CommittedSpans(log);
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public long provedThrough() {
    return provedThrough;
  }

  @Override
  public boolean isSuperseded() {
    return superseded;
  }

  @Override
  public @Nullable LogPoint pointAt(long position) {
    return spans.pointAt(position);
  }

  @Override
  public @Nullable LogSpan read(long after, long last, int maxBytes) {
    long warm = after;
    long most = Math.min(last, after + CommittedSpans.MOST_ENTRIES);
    for (long bytes = 0; warm < most && bytes <= maxBytes; warm++) {
      if (!(log.entry(warm + 1) instanceof CommittedLog.Committed next)) {
        break;
      }
      bytes += next.body().remaining();
      if (ColdStartRow.isSetBy(next.body())) {
        break;
      }
    }
    return spans.read(after, warm, maxBytes);
  }

  @Override
  public boolean mayHoldUpdatesAfter(long position) {
    for (long index = end; index > position; index--) {
      if (!(log.entry(index) instanceof CommittedLog.Committed entry)
          || (StandbyEntries.shipped(index, entry.term(), entry.body()) instanceof ShippedEntry it
              && StandbyEntries.commitAt(it) < it.bytes().length)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public LogLineage lineage() {
    if (lineage == null) {
      lineage = replay.get();
    }
    return lineage;
  }
}
