package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.Comparator;

/**
 * One run of one host.
 *
 * @param run drawn at each start, so a restarted host never acts on what its past self was given
 */
record Member(Address address, long run, String node, String zone) {
  static final Comparator<Address> ADDRESS_ORDER =
      Comparator.comparing(Address::host)
          .thenComparingInt(Address::port)
          .thenComparingInt(Address::endpoint);

  /** Names the process behind an address by its first loop. Its loops pause and die together. */
  static Address processOf(Address address) {
    return address.endpoint() == 0 ? address : address.withEndpoint(0);
  }

  static boolean sameProcess(Address one, Address other) {
    return one.port() == other.port() && one.host().equals(other.host());
  }

  static Member read(Input in) {
    return new Member(Address.read(in), in.readLong(), in.readString(), in.readString());
  }

  void write(Output out) {
    address.write(out);
    out.writeLong(run).writeString(node).writeString(zone);
  }
}
