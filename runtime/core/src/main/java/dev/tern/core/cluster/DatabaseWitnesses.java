package dev.tern.core.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The nodes that may witness a region's database, by name, and an operator's word that the others
 * are gone for good. The word holds until a node comes or goes.
 */
public final class DatabaseWitnesses {
  public static final String TOO_FEW =
      "Too few of the nodes that witnessed this region's database are left, and the others may know of commits that it has lost, so the region confirms nothing. Start them on their own disks or, if they are gone for good and the database has every commit, run 'tern vouch'.";

  private final BitSet lacking = new BitSet();
  private Map<LocalWitness, String> nodes = Map.of();
  private List<String> preferred = List.of();
  private long runs;
  private long vouchedRuns;
  private volatile boolean tooFew;

  void assigned(Assignment latest) {
    nodes = LocalWitness.names(latest);
    preferred = LocalWitness.among(latest).stream().map(nodes::get).toList();
    long before = runs;
    runs = nodes.keySet().stream().mapToLong(LocalWitness::run).sum();
    if (runs != before && runs != vouchedRuns) {
      vouchedRuns = 0;
    }
  }

  /** Every node of the latest assignment, with its name. */
  public Map<LocalWitness, String> nodes() {
    return nodes;
  }

  /** The names of the {@link LocalWitness}es, those that are spread best over the zones first. */
  public List<String> preferred() {
    return preferred;
  }

  /** Stands for the present runs of the nodes, which are random numbers. */
  long runs() {
    return runs;
  }

  /** Takes an operator's word, which was given while the region had these {@link #runs}. */
  void vouch(long then) {
    vouchedRuns = then;
  }

  /** Whether a shard may do without those of its witnesses that are no members. */
  public boolean absenteesWaived() {
    return runs != 0 && runs == vouchedRuns;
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
