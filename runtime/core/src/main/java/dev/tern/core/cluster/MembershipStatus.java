package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One host's view at one instant, for operators. Immutable, so any thread may read it.
 *
 * @param region the region's id, or 0 until it has joined
 * @param emptiedShards while the region is leaving: how many of its shards are wholly with the heir
 * @param problem what keeps the region from joining, leaving or serving, and how to mend it, or
 *     null
 * @param directoryWait whom the check of the directory has long been waiting for, or nothing
 * @param slowNodes those that are much slower than their peers, if this host is the coordinator
 */
public record MembershipStatus(
    int region,
    Topology topology,
    long assignment,
    @Nullable Address coordinator,
    List<Host> hosts,
    List<Link> links,
    boolean ready,
    boolean draining,
    boolean isolated,
    int emptiedShards,
    @Nullable String problem,
    String directoryWait,
    List<String> slowNodes) {

  /** A host of this region, and how many shards are assigned to it. */
  public record Host(Address address, String node, String zone, int shards) {}

  /**
   * How another region looks from this host.
   *
   * @param roundTripMs -1 until measured
   * @param silenceMs since any of its hosts last echoed
   */
  public record Link(int region, String name, long roundTripMs, long silenceMs) {
    public boolean answeredWithin(long ms) {
      return roundTripMs >= 0 && silenceMs < ms;
    }
  }
}
