package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Relay;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A host's part in passing others' heartbeats on to the coordinator, several in a message. Its
 * wards are whoever has sent it one lately; see {@link Uplink}.
 */
final class Deputy {
  private static final long GATHER_MS = Pace.HEARTBEAT_MS / 2;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final Chart chart;
  private final Election election;
  private final Map<Address, Long> wardHeardAtMs = new LinkedHashMap<>();
  private List<Heartbeat> gathered = new ArrayList<>();

  Deputy(Loop loop, Network network, Address self, Chart chart, Election election) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.chart = chart;
    this.election = election;
  }

  List<Address> wards() {
    wardHeardAtMs.values().removeIf(atMs -> loop.millis() - atMs > Pace.DEAD_MS);
    return List.copyOf(wardHeardAtMs.keySet());
  }

  void pass(Heartbeat heartbeat) {
    wardHeardAtMs.put(heartbeat.from().address(), loop.millis());
    if (gathered.isEmpty()) {
      loop.scheduleMs(GATHER_MS, () -> relay(List.of()));
    }
    gathered.add(heartbeat);
  }

  /** Passes on the hint of a broken connection at once, since it may mean a death. */
  void disconnected(Address host) {
    if (wards().contains(host)) {
      wardHeardAtMs.remove(host);
      relay(List.of(host));
    }
  }

  private void relay(List<Address> broken) {
    Office office = election.liveOffice();
    if (office != null && !(gathered.isEmpty() && broken.isEmpty())) {
      network.peer(office.holder()).send(new Relay(self, chart.known(), gathered, broken));
    }
    gathered = new ArrayList<>();
  }
}
