package dev.tern.store.raft.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.ShippedLog;
import dev.tern.core.store.GroupClock;
import dev.tern.core.store.LogLineage;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.VectorRow;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A group's log, as its {@link Shipper} reads it. */
final class LeadersLog extends CommittedSpans implements ShippedLog {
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
    super(group.log());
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
  public long runBytes() {
    return Runtime.getRuntime().maxMemory() / 16;
  }

  @Override
  public LogVector vector() {
    return row().vector();
  }

  @Override
  public @Nullable LogSpan read(long after, int maxBytes) {
    return super.read(after, maxBytes) instanceof LogSpan span ? span.in(row().history()) : null;
  }

  /** A machine that cannot say is being closed. Until then, no plan may pass for the latest. */
  private GroupClock row() {
    try {
      return VectorRow.of(group.machine());
    } catch (IOException e) {
      return new GroupClock(LogVector.startOf(Long.MAX_VALUE), LogLineage.UNKNOWN);
    }
  }

  @Override
  public boolean isColdStart(ShippedEntry entry) {
    return StandbyEntries.isColdStart(entry);
  }

  @Override
  public int commitAt(ShippedEntry entry) {
    return StandbyEntries.commitAt(entry);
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
