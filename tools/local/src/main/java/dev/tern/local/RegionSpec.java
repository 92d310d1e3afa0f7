package dev.tern.local;

import java.util.regex.Pattern;

/**
 * One region of a local cluster.
 *
 * @param loops host loops in each node
 * @param heapMib the heap of each node
 * @param absentAtStart whether the region has no nodes until it is asked to join
 */
public record RegionSpec(String name, int nodes, int loops, int heapMib, boolean absentAtStart) {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,39}");

  public RegionSpec {
    if (!NAME.matcher(name).matches()) {
      throw new LocalClusterException(
          "'%s' cannot name a region. Use up to 40 lower-case letters, digits and dashes, starting with a letter."
              .formatted(name));
    }
    if (nodes < 1 || loops < 1 || heapMib < 64) {
      throw new LocalClusterException(
          "Region %s needs at least 1 node, 1 loop and 64 MiB of heap, but has %d, %d and %d."
              .formatted(name, nodes, loops, heapMib));
    }
  }

  /** A region of the same size that is yet to join. */
  RegionSpec newcomer(String otherName) {
    return new RegionSpec(otherName, nodes, loops, heapMib, true);
  }
}
