package dev.tern.server.config;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@code [standby]} table.
 *
 * @param atFounding whether a cluster that this node's region founds has standbys from its start
 * @param declined whether the operator has said that the cluster is not to get them by default
 * @param httpPorts by region, where that answers HTTP on this machine once it is promoted here
 */
public record StandbyConfig(boolean atFounding, boolean declined, Map<String, Integer> httpPorts) {
  /** A promotion needs most of the directory's members. */
  public static final int LEAST_REGIONS = 3;

  private static final int PORTS_ABOVE_HTTP = 100;

  static StandbyConfig read(SettingsReader settings, StoreConfig store) {
    long regions = store.directory().stream().map(Address::region).distinct().count();
    Map<String, Integer> ports = new HashMap<>();
    for (Map.Entry<String, Integer> it :
        settings.list(
            "standby.http_ports", List.<Map.Entry<String, Integer>>of(), StandbyConfig::port)) {
      if (ports.containsValue(it.getValue()) || ports.put(it.getKey(), it.getValue()) != null) {
        throw new BadConfig("standby.http_ports must give each region one port of its own");
      }
    }
    boolean usual = regions >= LEAST_REGIONS && store.postgresUrl() == null;
    return new StandbyConfig(
        settings.flag("standby.at_founding", usual),
        !settings.flag("standby.at_founding", true),
        Map.copyOf(ports));
  }

  private static Map.Entry<String, Integer> port(Object value) {
    if (value instanceof Map<?, ?> fields
        && fields.keySet().equals(Set.of("region", "port"))
        && fields.get("port") instanceof Integer port
        && port >= 1
        && port <= 65_535) {
      return Map.entry(ValueParsers.name(fields.get("region")), port);
    }
    throw new IllegalArgumentException(
        "expected entries such as { region = \"frankfurt\", port = 7201 }");
  }

  /** Where a promoted region answers HTTP, beside a node that does so at {@code ownPort}. */
  public int httpPortOf(Topology.Region region, int ownPort) {
    return httpPorts.getOrDefault(region.name(), ownPort + PORTS_ABOVE_HTTP + region.id());
  }
}
