package dev.tern.testkit.world;

import static java.util.Objects.requireNonNull;

import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.ShippedLog;
import dev.tern.core.store.LogLineage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A simulated group's log, on a disk that has outlived its region. All of it was committed.
 *
 * @param stamps those of the entries after the position {@code first}
 */
record SimLeftoverLog(ShippedLog log, long first, LogLineage lineage, List<Long> stamps)
    implements LeftoverLog {
  @Override
  public long end() {
    return first + stamps.size();
  }

  @Override
  public long provedThrough() {
    return end();
  }

  @Override
  public boolean isSuperseded() {
    return false;
  }

  @Override
  public @Nullable LogPoint pointAt(long position) {
    return position < first || position > end()
        ? null
        : new LogPoint(position, position == first ? 0 : stamps.get((int) (position - first - 1)));
  }

  @Override
  public @Nullable LogSpan read(long after, long last, int maxBytes) {
    if (!(log.read(after, maxBytes) instanceof LogSpan span)) {
      return null;
    }
    List<ShippedEntry> warm =
        span.entries().stream()
            .takeWhile(it -> it.position() <= last && !log.isColdStart(it))
            .toList();
    return new LogSpan(after, requireNonNull(pointAt(after + warm.size())), warm);
  }

  @Override
  public boolean mayHoldUpdatesAfter(long position) {
    return position < end()
        && (!(log.read(position, Integer.MAX_VALUE) instanceof LogSpan rest)
            || rest.entries().stream().anyMatch(it -> log.commitAt(it) < it.bytes().length));
  }
}
