package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;

/**
 * Asks that a host of another region be told, by the standby itself, once that holds a group's log
 * through a position under a term.
 *
 * @param ticket of the message that waits at that host
 */
public record StoredNotice(long term, long position, Address host, long ticket) {
  public static StoredNotice read(Input in) {
    return new StoredNotice(in.readVarLong(), in.readVarLong(), Address.read(in), in.readLong());
  }

  public void write(Output out) {
    host.write(out.writeVarLong(term).writeVarLong(position));
    out.writeLong(ticket);
  }
}
