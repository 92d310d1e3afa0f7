package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;

/**
 * Where an update of a multi-instance actor stands among those of its Java client or WebSocket. A
 * copy accepts no update after one of the same stream with a higher serial.
 *
 * @param stream a random number that names the client or socket
 * @param serial rises with each new update of the stream, and stays the same in every retry
 * @param mayOvertake whether an earlier update of the stream may still lack its verdict. If none
 *     does, the copy need not remember this position.
 */
public record StreamPosition(long stream, long serial, boolean mayOvertake) {
  /** The serial of an update that its sender knows to have been passed. It is below every mark. */
  public static final long OVERTAKEN = 0;

  public StreamPosition inStream(long other) {
    return new StreamPosition(other, serial, mayOvertake);
  }

  /** The same place, for an update that is known to pass no earlier one. */
  public StreamPosition passingNone() {
    return new StreamPosition(stream, serial, false);
  }

  public static StreamPosition read(Input in) {
    StreamPosition position = new StreamPosition(in.readLong(), in.readVarLong(), in.readBoolean());
    if (position.serial < OVERTAKEN) {
      throw new Malformed("the serial of an update is negative");
    }
    return position;
  }

  public void write(Output out) {
    out.writeLong(stream).writeVarLong(serial).writeBoolean(mayOvertake);
  }
}
