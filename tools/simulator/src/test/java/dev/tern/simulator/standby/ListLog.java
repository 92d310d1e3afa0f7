package dev.tern.simulator.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.ShippedLog;
import dev.tern.core.store.LogVector;
import java.util.List;

/** A log whose standby is filled. An entry with needs is a bare commit, and any other is opaque. */
record ListLog(Standby plan, List<ShippedEntry> entries, int windowBytes) implements ShippedLog {
  ListLog(Standby plan, List<ShippedEntry> entries) {
    this(plan, entries, WIDEST_WINDOW_BYTES);
  }

  @Override
  public boolean isColdStart(ShippedEntry entry) {
    return false;
  }

  @Override
  public int commitAt(ShippedEntry entry) {
    return entry.needs().term() == 0 ? entry.bytes().length : 0;
  }

  @Override
  public long end() {
    return entries.size();
  }

  @Override
  public LogVector vector() {
    return plan.start();
  }

  @Override
  public boolean mayHold(LogPoint point) {
    return true;
  }

  @Override
  public LogSpan read(long after, int maxBytes) {
    return new LogSpan(after, new LogPoint(after + 1, 1), List.of(entries.get((int) after)));
  }

  @Override
  public void fill(int holder, long term, Runnable ended) {
    throw new AssertionError("the standby is filled");
  }
}
