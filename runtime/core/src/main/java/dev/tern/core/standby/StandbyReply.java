package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * How a {@link StandbyGroup} durably stands after a request, whether or not it took it.
 *
 * @param tail empty, but in answer to {@link StandbyRequest.ReadTail}
 */
public record StandbyReply(StandbyHeader header, LogSpan tail) {
  public static StandbyReply read(Input in) {
    return new StandbyReply(StandbyHeader.read(in), LogSpan.read(in));
  }

  public Output write(Output out) {
    return tail.write(header.write(out));
  }
}
