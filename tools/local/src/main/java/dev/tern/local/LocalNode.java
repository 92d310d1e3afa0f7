package dev.tern.local;

import dev.tern.core.port.Address;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node, as it was when asked for.
 *
 * @param zone counts from 0
 * @param pid of its latest process, or 0 if it never ran
 * @param credentials null unless the cluster is secured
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
    NodeState state,
    @Nullable Credentials credentials) {

  public URI http() {
    return URI.create((credentials == null ? "http://" : "https://") + Ports.HOST + ":" + httpPort);
  }

  /** The node's first host loop, which a client may use as a seed. */
  public Address address() {
    return new Address(region, Ports.HOST, port, 0);
  }
}
