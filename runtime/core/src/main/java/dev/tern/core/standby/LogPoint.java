package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogLineage;

/**
 * A place in a group's log.
 *
 * @param stamp tells it from the same position of a log that has gone back and grown again
 * @param history tells that of the positions before it
 */
public record LogPoint(long position, long stamp, LogLineage history) {
  public static final LogPoint START = new LogPoint(0, 0);

  /** Added to a stored position if a history follows. Disk format 7 has none. */
  private static final long WITH_HISTORY = 1L << 48;

  public LogPoint(long position, long stamp) {
    this(position, stamp, LogLineage.UNKNOWN);
  }

  /** The same place in a log with this history, which may go further. */
  public LogPoint in(LogLineage log) {
    return new LogPoint(position, stamp, log.through(position));
  }

  public static LogPoint read(Input in) {
    long position = in.readVarLong();
    long stamp = in.readVarLong();
    return position < WITH_HISTORY
        ? new LogPoint(position, stamp)
        : new LogPoint(position - WITH_HISTORY, stamp, LogLineage.read(in));
  }

  public Output write(Output out) {
    return history.isKnown()
        ? history.write(out.writeVarLong(position + WITH_HISTORY).writeVarLong(stamp))
        : out.writeVarLong(position).writeVarLong(stamp);
  }
}
