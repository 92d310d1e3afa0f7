package dev.tern.core.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** The nodes that may witness a region's database, by name. */
public final class DatabaseWitnesses {
  public static final String TOO_FEW =
      "Too few of the nodes that witnessed this region's database are left, and the others may know of commits that it has lost, so the region confirms nothing. Start them on their own disks or, if they are gone for good, start new nodes under all their names.";

  private final BitSet lacking = new BitSet();
  private Map<LocalWitness, String> nodes = Map.of();
  private List<String> preferred = List.of();
  private volatile boolean tooFew;

  void assigned(Assignment latest) {
    nodes = LocalWitness.names(latest);
    preferred = LocalWitness.among(latest).stream().map(nodes::get).toList();
  }

  /** Every node of the latest assignment, with its name. */
  public Map<LocalWitness, String> nodes() {
    return nodes;
  }

  /** The names of the {@link LocalWitness}es, those that are spread best over the zones first. */
  public List<String> preferred() {
    return preferred;
  }

  /** Says whether a shard of this host has too few witnesses. */
  public void lacks(int shard, boolean lacks) {
    lacking.set(shard, lacks);
    tooFew = !lacking.isEmpty();
  }

  /** Any thread may ask. */
  boolean tooFew() {
    return tooFew;
  }
}
