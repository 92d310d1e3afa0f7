package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogLineage;
import java.util.List;

/**
 * All the entries of a log beyond one position, and through another. Not every position has one.
 */
public record LogSpan(long after, LogPoint through, List<ShippedEntry> entries) {
  public static LogSpan emptyAt(LogPoint point) {
    return new LogSpan(point.position(), point, List.of());
  }

  /** The same, of a log with this history, which may go further. */
  public LogSpan in(LogLineage history) {
    return new LogSpan(after, through.in(history), entries);
  }

  public long sizeBytes() {
    long bytes = 0;
    for (ShippedEntry entry : entries) {
      bytes += entry.bytes().length;
    }
    return bytes;
  }

  public static LogSpan read(Input in) {
    return new LogSpan(in.readVarLong(), LogPoint.read(in), in.readList(ShippedEntry::read));
  }

  public Output write(Output out) {
    return through.write(out.writeVarLong(after)).writeList(entries, ShippedEntry::write);
  }
}
