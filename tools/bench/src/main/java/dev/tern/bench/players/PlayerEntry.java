package dev.tern.bench.players;

import dev.tern.core.port.Address;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * The players' way into a cluster.
 *
 * @param nodes a region's, or none while it has none
 * @param tokens signs one for a subject, on any thread
 */
public record PlayerEntry(
    IntFunction<List<WebPort>> nodes, SslContext tls, UnaryOperator<String> tokens) {
  /** A node's HTTP port. */
  public record WebPort(Address node, int port) {}
}
