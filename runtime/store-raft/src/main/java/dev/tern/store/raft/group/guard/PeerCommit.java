package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;

/**
 * A committed entry that a member had on its disk. No leader overwrites it, so a log of that member
 * which ends before it has gone back.
 */
public record PeerCommit(Address member, LogPosition held) {
  public static PeerCommit read(Input in) {
    return new PeerCommit(Address.read(in), LogPosition.read(in));
  }

  public void write(Output out) {
    member.write(out);
    held.write(out);
  }
}
