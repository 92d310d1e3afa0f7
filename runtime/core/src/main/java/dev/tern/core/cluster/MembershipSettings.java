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
 */
public record MembershipSettings(
    Address self,
    String node,
    String zone,
    List<Address> seeds,
    int formerRegions,
    boolean standby) {
  public MembershipSettings(
      Address self, String node, String zone, List<Address> seeds, int formerRegions) {
    this(self, node, zone, seeds, formerRegions, false);
  }

  public MembershipSettings(Address self, String node, String zone, List<Address> seeds) {
    this(self, node, zone, seeds, 0);
  }

  public MembershipSettings {
    seeds = List.copyOf(seeds);
  }
}
