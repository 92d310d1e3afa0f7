package dev.tern.core.port;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Where one loop of one node listens.
 *
 * @param endpoint tells apart the loops behind a node's port; host loops count from 0
 */
public record Address(String region, String host, int port, int endpoint) {
  public Address withEndpoint(int other) {
    return new Address(region, host, port, other);
  }

  public static Address read(Input in) {
    return new Address(in.readString(), in.readString(), in.readVarInt(), in.readVarInt());
  }

  public void write(Output out) {
    out.writeString(region).writeString(host).writeVarLong(port).writeVarLong(endpoint);
  }

  /** The node that has this endpoint, as an operator writes it. */
  public String node() {
    return region + "/" + host + ":" + port;
  }

  @Override
  public String toString() {
    return node() + "#" + endpoint;
  }
}
