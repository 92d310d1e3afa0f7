package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;

/** A store node that runs, and whether its disk has room for another region's guest store. */
public record GuestSpace(Address node, String zone, boolean hasRoom) {
  static GuestSpace read(Input in) {
    return new GuestSpace(Address.read(in), in.readString(), in.readBoolean());
  }

  void write(Output out) {
    node.write(out);
    out.writeString(zone).writeBoolean(hasRoom);
  }
}
