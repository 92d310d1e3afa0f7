package dev.tern.server.config;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.Hashtable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import javax.naming.Context;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.directory.DirContext;
import javax.naming.directory.InitialDirContext;

/**
 * One DNS name for all of a region's store nodes.
 *
 * @param port of each node if the name has their IP addresses, or 0 if it has SRV records
 */
public record SeedName(String region, String name, int port) {
  static SeedName parse(String region, String text) {
    if (text.matches("_[\\w-]+\\._tcp\\.[\\w.-]+")) {
      return new SeedName(region, text, 0);
    }
    if (!text.matches("[\\w.-]+:\\d+")) {
      throw new IllegalArgumentException(
          "expected a list in [brackets], or one DNS name such as \"nodes.example:7100\" or \"_tern._tcp.nodes.example\"");
    }
    Address parsed = ValueParsers.addressIn(region, text);
    return new SeedName(region, parsed.host(), parsed.port());
  }

  /** Asks the name server, which may take seconds. The answer is never empty. */
  public List<Address> lookUp() throws IOException {
    return (port == 0 ? services() : addresses())
        .distinct()
        .sorted(Comparator.comparing(Address::node))
        .toList();
  }

  /** A node that has an address of each family is still one node. */
  private Stream<Address> addresses() throws IOException {
    List<InetAddress> all = List.of(InetAddress.getAllByName(name));
    boolean hasV4 = all.stream().anyMatch(Inet4Address.class::isInstance);
    return all.stream()
        .filter(it -> !hasV4 || it instanceof Inet4Address)
        .map(it -> new Address(region, it.getHostAddress(), port, 0));
  }

  @SuppressWarnings({
    "JdkObsolete",
    "BanJNDI"
  }) // The JDK's only way to SRV records. It loads no object.
  private Stream<Address> services() throws IOException {
    try {
      DirContext dns =
          new InitialDirContext(
              new Hashtable<>(
                  Map.of(Context.INITIAL_CONTEXT_FACTORY, "com.sun.jndi.dns.DnsContextFactory")));
      try {
        if (!(dns.getAttributes(name, new String[] {"SRV"}).get("SRV")
            instanceof Attribute found)) {
          throw new IOException(name + " has no SRV record");
        }
        return Collections.list(found.getAll()).stream().map(it -> serviceIn(it.toString()));
      } finally {
        dns.close();
      }
    } catch (NamingException e) {
      throw new IOException(name + ": " + e.getExplanation(), e);
    }
  }

  /** A record has a priority, a weight, a port, and a name that ends in a dot. */
  private Address serviceIn(String record) {
    String[] parts = record.split(" ", -1);
    return new Address(
        region,
        parts[3].replaceFirst("\\.$", "").toLowerCase(Locale.ROOT),
        Integer.parseInt(parts[2]),
        0);
  }
}
