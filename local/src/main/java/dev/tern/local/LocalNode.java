package dev.tern.local;

import dev.tern.core.port.Address;
import java.net.URI;
import java.nio.file.Path;

/**
 * A node, as it was when asked for.
 *
 * @param zone counts from 0
 * @param pid of its latest process, or 0 if it never ran
 */
public record LocalNode(
    String name,
    String region,
    int zone,
    int port,
    int httpPort,
    Path dataDir,
    Path log,
    long pid,
    NodeState state) {

  public URI http() {
    return Ports.http(httpPort);
  }

  /** The node's first host loop, which a client may use as a seed. */
  public Address address() {
    return new Address(region, Ports.HOST, port, 0);
  }
}
