package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way that a host's heartbeats take. In a large region they go to a {@link HeartbeatRelay}, so
 * that no host deals with many more others than the square root of their number. A heartbeat that
 * the deputy does not answer at once goes to the coordinator itself, so losing a deputy costs
 * nothing.
 */
final class HeartbeatRoute {
  /** A region of no more hosts than this has no deputies. */
  static final int MOST_DIRECT = 16;

  private static final long ANSWER_WITHIN_MS = 100;

  private final Loop loop;
  private final Network network;
  private final Member self;
  private final boolean inHaste;
  private @Nullable Address deputy;
  private boolean mayRelay;
  private boolean trusted;
  private Loop.@Nullable Timer overdue;

  /**
   * One that is {@code inHaste} takes no deputy, whose news of the coordinator would be too old.
   */
  HeartbeatRoute(Loop loop, Network network, Member self, boolean inHaste) {
    this.inHaste = inHaste;
    this.loop = loop;
    this.network = network;
    this.self = self;
  }

  /** Deputies are picked by hashing, so a host that comes or goes changes few others' deputies. */
  void choose(List<Member> members) {
    Address before = deputy;
    deputy = null;
    mayRelay |= members.size() > MOST_DIRECT;
    if (!inHaste && members.size() > MOST_DIRECT && members.contains(self)) {
      List<Address> deputies =
          members.stream()
              .map(Member::address)
              .sorted(Comparator.comparingInt(host -> HashCommon.murmurHash3(host.hashCode())))
              .limit((long) Math.ceil(Math.sqrt(members.size())))
              .toList();
      if (!deputies.contains(self.address())) {
        deputy = deputies.stream().max(Comparator.comparingInt(this::affinity)).orElseThrow();
      }
    }
    trusted &= Objects.equals(before, deputy);
  }

  private int affinity(Address host) {
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(self.address().hashCode()) ^ host.hashCode());
  }

  boolean mayRelay() {
    return mayRelay;
  }

  boolean isDeputy(Address host) {
    return host.equals(deputy);
  }

  /**
   * Says whether the deputy has just shown that it hears the coordinator that this host follows.
   */
  void trust(boolean now) {
    trusted = now;
    if (now && overdue != null) {
      overdue.cancel();
      overdue = null;
    }
  }

  void send(Heartbeat heartbeat, Address coordinator) {
    // The coordinator's own process gets the shortest leases, which would not bear a detour.
    if (deputy == null
        || deputy.equals(coordinator)
        || heartbeat.draining()
        || Member.sameProcess(coordinator, self.address())) {
      network.peer(coordinator).send(heartbeat);
      return;
    }
    network.peer(deputy).send(heartbeat);
    if (!trusted) {
      network.peer(coordinator).send(heartbeat);
    } else if (overdue == null) {
      overdue =
          loop.scheduleMs(
              ANSWER_WITHIN_MS,
              () -> {
                overdue = null;
                trusted = false;
                network.peer(coordinator).send(heartbeat);
              });
    }
  }
}
