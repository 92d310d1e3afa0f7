package dev.tern.server.config;

import dev.tern.core.port.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [network]} table.
 *
 * @param host where others reach this node
 * @param bind the interface on which both ports listen
 * @param regionProxy takes, by HTTP CONNECT, every connection to another region
 */
public record NetworkConfig(
    String host,
    InetAddress bind,
    int port,
    int httpPort,
    List<Address> seeds,
    @Nullable InetSocketAddress regionProxy) {

  static NetworkConfig read(Settings settings, String region) {
    String host = settings.get("network.host", "127.0.0.1", Values::text);
    InetAddress bind = resolve(settings.get("network.bind", host, Values::text));
    int port = settings.number("network.port", 7100, 1, 65_535);
    int httpPort = settings.number("network.http_port", 7101, 1, 65_535);
    if (!settings.flag("network.trust_everyone") && !bind.isLoopbackAddress()) {
      throw new BadConfig(
          "this node would listen on "
              + bind.getHostAddress()
              + ", beyond loopback, and it neither encrypts nor asks for credentials; if only"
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
    Address proxy = settings.optional("network.region_proxy", it -> Values.addressIn(region, it));
    return new NetworkConfig(
        host,
        bind,
        port,
        httpPort,
        settings.list("network.seeds", List.of(), seed -> Values.addressIn(region, seed)),
        proxy == null ? null : InetSocketAddress.createUnresolved(proxy.host(), proxy.port()));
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
