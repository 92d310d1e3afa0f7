package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Lease;
import dev.tern.core.cluster.ClusterMessage.Relay;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A host's part in passing others' heartbeats on to the coordinator, several in a message. Its
 * wards are whoever has sent it one lately; see {@link HeartbeatRoute}.
 */
final class HeartbeatRelay {
  private static final long GATHER_MS = MembershipTimeouts.HEARTBEAT_MS / 2;

  private final Loop loop;
  private final PauseAwareClock clock;
  private final Network network;
  private final Address self;
  private final ClusterView chart;
  private final CoordinatorElection election;
  private final Map<Address, Long> wardHeardAtMs = new LinkedHashMap<>();
  private final Map<Address, Lease> leases = new HashMap<>();
  private @Nullable Relay lastRelay;
  private List<Heartbeat> gathered = new ArrayList<>();

  HeartbeatRelay(
      Loop loop,
      PauseAwareClock clock,
      Network network,
      Address self,
      ClusterView chart,
      CoordinatorElection election) {
    this.loop = loop;
    this.clock = clock;
    this.network = network;
    this.self = self;
    this.chart = chart;
    this.election = election;
  }

  List<Address> wards() {
    wardHeardAtMs.values().removeIf(atMs -> loop.millis() - atMs > MembershipTimeouts.DEAD_MS);
    leases.keySet().retainAll(wardHeardAtMs.keySet());
    return List.copyOf(wardHeardAtMs.keySet());
  }

  /** Keeps each ward's part of the answer to the last relay, until its next heartbeat. */
  void keep(Lease granted) {
    if (lastRelay != null && lastRelay.sentMs() == granted.sentMs()) {
      for (Heartbeat it : lastRelay.heartbeats()) {
        if (Lease.isEarnedBy(it, chart)) {
          leases.put(it.from().address(), new Lease(it.sentMs(), granted.lessMs(), false));
        }
      }
    }
  }

  Lease leaseOf(Address ward) {
    return leases.getOrDefault(ward, Lease.NONE);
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
    CoordinatorInfo office = election.liveOffice();
    if (office != null && !(gathered.isEmpty() && broken.isEmpty())) {
      lastRelay = new Relay(self, clock.uptimeMs(), chart.known(), gathered, broken);
      network.peer(office.holder()).send(lastRelay);
    }
    gathered = new ArrayList<>();
  }
}
