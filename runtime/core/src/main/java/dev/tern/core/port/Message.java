package dev.tern.core.port;

import dev.tern.api.spi.Output;

/** Something to send. It is encoded during the send, so it may refer to buffers that are reused. */
public interface Message {
  Protocol protocol();

  void write(Output out);

  /** Whether it may wait some tens of milliseconds for company. It is never overtaken. */
  default boolean patient() {
    return false;
  }
}
