package dev.tern.server.config;

import dev.tern.core.port.Address;
import dev.tern.transport.OpenFiles;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [network]} table.
 *
 * @param host where others reach this node
 * @param bind the interface on which both ports listen
 * @param maxSockets how many WebSockets that have said hello the node holds
 * @param regionProxy takes, by HTTP CONNECT, every connection to another region
 * @param allowedOrigins of the web pages that may call; the port may be {@code *}
 * @param allowedHosts further names by which browsers and tools may reach a node without TLS
 */
public record NetworkConfig(
    String host,
    InetAddress bind,
    int port,
    int httpPort,
    int maxSockets,
    List<Address> seeds,
    @Nullable InetSocketAddress regionProxy,
    List<String> allowedOrigins,
    List<String> allowedHosts) {

  static NetworkConfig read(SettingsReader settings, String region, boolean secured) {
    String host = settings.get("network.host", "127.0.0.1", ValueParsers::text);
    InetAddress bind = resolve(settings.get("network.bind", host, ValueParsers::text));
    int port = settings.number("network.port", 7100, 1, 65_535);
    int httpPort = settings.number("network.http_port", 7101, 1, 65_535);
    // trust_everyone lets a node listen beyond loopback unsecured, which spares the 18% of calls a
    // CPU-second that security costs. Off, since whoever reaches a port can then change every
    // actor. Turn it on only where no untrusted machine can. See journal/security.md.
    if (!settings.flag("network.trust_everyone") && !secured && !bind.isLoopbackAddress()) {
      throw new BadConfig(
          "this node would listen on "
              + bind.getHostAddress()
              + ", beyond loopback, and it neither encrypts nor asks for credentials; add a [security] table (docs/security.md), or, if only"
              + " trusted machines can reach it, set network.trust_everyone = true");
    }
    if (host.equals("0.0.0.0") || host.equals("::")) {
      throw new BadConfig(
          "network.host must be an address that others can reach; put "
              + host
              + " in network.bind");
    }
    if (port == httpPort) {
      throw new BadConfig("network.port and network.http_port are both " + port + "; change one");
    }
    // Reaches other regions where only a proxy may; it has no measured gain. Off, since it adds a
    // hop that can fail. Set it on such a network, or to emulate distant links. See
    // journal/local-cluster.md.
    Address proxy =
        settings.optional("network.region_proxy", it -> ValueParsers.addressIn(region, it));
    return new NetworkConfig(
        host,
        bind,
        port,
        httpPort,
        SocketLimit.read(settings, OpenFiles.HERE, secured),
        settings.list("network.seeds", List.of(), seed -> ValueParsers.addressIn(region, seed)),
        proxy == null ? null : InetSocketAddress.createUnresolved(proxy.host(), proxy.port()),
        settings.list("network.allowed_origins", List.of(), NetworkConfig::origin),
        settings.list(
            "network.allowed_hosts",
            List.of(),
            it -> ValueParsers.text(it).toLowerCase(Locale.ROOT)));
  }

  /** Those of another region's node that shares this one's machine, and its port for Tern. */
  public NetworkConfig beside(int otherHttpPort, List<Address> otherSeeds) {
    return new NetworkConfig(
        host,
        bind,
        port,
        otherHttpPort,
        maxSockets,
        otherSeeds,
        regionProxy,
        allowedOrigins,
        allowedHosts);
  }

  private static String origin(Object value) {
    if (value instanceof String text
        && text.matches("[a-z-]+://([a-z0-9._-]+|\\[[0-9a-f:]+])(:([0-9]+|\\*))?")) {
      return text;
    }
    throw new IllegalArgumentException(
        "expected origins such as \"https://game.example\" or \"http://localhost:*\", with no path");
  }

  private static InetAddress resolve(String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new BadConfig(
          "cannot listen on "
              + host
              + ", which does not resolve; mend network.host or network.bind",
          e);
    }
  }
}
