package dev.tern.transport;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;

/** A message of text. */
record Note(String text) implements Message {
  @Override
  public Protocol protocol() {
    return Protocol.CALL;
  }

  @Override
  public void write(Output out) {
    out.writeString(text);
  }
}
