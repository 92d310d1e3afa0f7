package dev.tern.local;

import dev.tern.local.ClusterState.Founding;
import dev.tern.local.ClusterState.Seat;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes the same configuration file that an operator would. */
final class NodeConfigFile {
  private NodeConfigFile() {}

  static void write(ClusterFolder folder, ClusterState ledger, Seat seat) {
    Ports ports = ledger.ports();
    Founding founding = ledger.founding(seat.region);
    List<String> neighbours =
        ledger.seatsOf(seat.region).stream().map(other -> address(ports, other)).toList();

    var settings = new TreeMap<String, Object>();
    settings.put("name", seat.name);
    settings.put("region", seat.region);
    settings.put("zone", zone(seat));
    settings.put("data_dir", folder.data(seat).toString());
    settings.put("network.host", Ports.HOST);
    settings.put("network.port", ports.ternOf(seat.ordinal));
    settings.put("network.http_port", ports.httpOf(seat.ordinal));
    settings.put("network.seeds", neighbours);
    settings.put("network.region_proxy", Ports.HOST + ":" + ports.emulatorProxy());
    settings.put("host.apps", ledger.hostedCode());
    if (!ledger.countedDrops.isEmpty()) {
      settings.put("host.counted_drops", List.copyOf(ledger.countedDrops));
    }
    if (ledger.typesUnchanged) {
      settings.put("host.types_unchanged", true);
    }
    settings.put("host.loops", ledger.spec.region(seat.region).loops());
    settings.put(
        "store.founders",
        founding.founders().stream()
            .map(
                founder ->
                    Map.of(
                        "name",
                        founder.name,
                        "zone",
                        zone(founder),
                        "address",
                        address(ports, founder)))
            .toList());
    settings.put("store.seeds", neighbours);
    settings.put(
        "store.directory",
        directory(ledger, seat, founding)
            .map(member -> member.region + "/" + address(ports, member))
            .distinct()
            .toList());
    // A page that one node served may fail over to the others.
    settings.put(
        "network.allowed_origins",
        ledger.seats.stream()
            .map(other -> folder.describe(ledger, other).http().toString())
            .flatMap(origin -> Stream.of(origin, origin.replace(Ports.HOST, "localhost")))
            .toList());
    List<Map<String, Object>> guestPorts =
        ledger.guests.stream()
            .filter(it -> it.machine().equals(seat.name))
            .map(
                it ->
                    Map.<String, Object>of(
                        "region", it.region(), "port", ports.httpOf(it.ordinal())))
            .toList();
    if (!guestPorts.isEmpty()) {
      settings.put("standby.http_ports", guestPorts);
    }
    if (folder.credentials(ledger) instanceof Credentials credentials) {
      credentials
          .issue(seat.name, List.of(Ports.HOST, "localhost"))
          .forEach((key, file) -> settings.put(key, file.toString()));
    }
    if (ledger.spec.settings().containsKey("store.postgres_url")) {
      // All else of a local cluster is on one disk too.
      settings.put("store.postgres_needs_standby", false);
    }
    settings.putAll(ledger.spec.settings());
    try {
      ConfigFile.write(folder.config(seat), settings);
    } catch (BadConfig e) {
      throw new LocalClusterException(
          "The settings for " + seat.name + " are wrong: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A region that joined later is also told of today's nodes, since those it first knew may go. One
   * that founded the cluster is told of those that join, as it must be if it is alone.
   */
  private static Stream<Seat> directory(ClusterState ledger, Seat seat, Founding founding) {
    Stream<Seat> others =
        ledger.seats.stream()
            .filter(other -> !other.region.equals(seat.region))
            .filter(other -> founding.joined() || ledger.founding(other.region).joined());
    return Stream.concat(founding.directory().stream(), others);
  }

  private static String address(Ports ports, Seat seat) {
    return Ports.HOST + ":" + ports.ternOf(seat.ordinal);
  }

  private static String zone(Seat seat) {
    return "zone-" + (seat.zone + 1);
  }
}
