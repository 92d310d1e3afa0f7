package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.List;

/**
 * What a host must be told to find its place.
 *
 * @param self where this host's loop listens; its region is the region's name
 * @param node the name of the process, shared by all its loops
 * @param seeds hosts of this region to ask at start, such as loop 0 of a few nodes; may include
 *     {@code self}
 * @param formerRegions in a cluster that is founded for a restore, how many ids the old one used
 * @param standby whether the region asks for a standby if it founds the cluster. One that joins
 *     does as the others do.
 * @param silenceMs after which a node is replaced; see {@link SilenceLimits}
 */
public record MembershipSettings(
    Address self,
    String node,
    String zone,
    List<Address> seeds,
    int formerRegions,
    boolean standby,
    int silenceMs) {
  public static final int USUAL_SILENCE_MS = (int) MembershipTimeouts.DEAD_MS;

  /** Still longer than the time between the usual heartbeats. */
  public static final int LEAST_SILENCE_MS = 250;

  public MembershipSettings(
      Address self, String node, String zone, List<Address> seeds, int formerRegions) {
    this(self, node, zone, seeds, formerRegions, false, USUAL_SILENCE_MS);
  }

  public MembershipSettings(Address self, String node, String zone, List<Address> seeds) {
    this(self, node, zone, seeds, 0);
  }

  public MembershipSettings {
    seeds = List.copyOf(seeds);
  }
}
