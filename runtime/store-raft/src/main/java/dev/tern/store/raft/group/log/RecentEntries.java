package dev.tern.store.raft.group.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries, in memory. JRaft forgets an entry once it is applied, and then reads all of
 * it back to learn its term, for every heartbeat and nearly every append.
 */
final class RecentEntries {
  private static final int MAX_ENTRIES = 512;
  private static final long MAX_BYTES = 4 << 20;

  private final @Nullable LogEntry[] ring = new LogEntry[MAX_ENTRIES];
  private long firstIndex;
  private int count;
  private long bytes;

  synchronized @Nullable LogEntry get(long index) {
    return index >= firstIndex && index < firstIndex + count ? ring[slot(index)] : null;
  }

  /** Adds entries that follow those held. The last stays, however large. */
  synchronized void addAll(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      while (count == MAX_ENTRIES || (count > 0 && bytes > MAX_BYTES)) {
        bytes -= size(ring[slot(firstIndex)]);
        ring[slot(firstIndex++)] = null;
        count--;
      }
      long index = entry.getId().getIndex();
      ring[slot(index)] = entry;
      firstIndex = index - count++;
      bytes += size(entry);
    }
  }

  synchronized void clear() {
    Arrays.fill(ring, null);
    count = 0;
    bytes = 0;
  }

  private static int size(@Nullable LogEntry entry) {
    return entry == null ? 0 : entry.getData().remaining();
  }

  private static int slot(long index) {
    return (int) (index % MAX_ENTRIES);
  }
}
