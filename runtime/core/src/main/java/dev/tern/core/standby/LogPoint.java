package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * A place in a group's log.
 *
 * @param stamp tells it from the same position of a log that has gone back and grown again
 */
public record LogPoint(long position, long stamp) {
  public static final LogPoint START = new LogPoint(0, 0);

  public static LogPoint read(Input in) {
    return new LogPoint(in.readVarLong(), in.readVarLong());
  }

  public Output write(Output out) {
    return out.writeVarLong(position).writeVarLong(stamp);
  }
}
