package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;

/** A node, with the very disk that it had when a cluster or a store was founded. */
public record FoundingDisk(Address node, long disk) {
  static FoundingDisk read(Input in) {
    return new FoundingDisk(Address.read(in), in.readLong());
  }

  void write(Output out) {
    node.write(out);
    out.writeLong(disk);
  }
}
