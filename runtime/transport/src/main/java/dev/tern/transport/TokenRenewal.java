package dev.tern.transport;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;

/** A client's newer token, for a connection that is open already. */
record TokenRenewal(String token) implements Message {
  @Override
  public Protocol protocol() {
    return Protocol.TOKEN;
  }

  @Override
  public void write(Output out) {
    out.writeString(token);
  }

  @Override
  public String toString() {
    return "a renewal";
  }
}
