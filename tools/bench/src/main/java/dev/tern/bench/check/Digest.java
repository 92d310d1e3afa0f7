package dev.tern.bench.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tern.bench.actors.Chain;
import dev.tern.core.Check;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A summary of confirmed writes that adds up across generators, and does not grow with their
 * number.
 *
 * <p>A write is a step from one (version, chain) to the next, and adds a hash of where it ends less
 * a hash of where it starts. If an actor's writes form one unbroken order, the sum telescopes to
 * its last state less its first, which the read-back takes away again. A fork or a lost, repeated
 * or reordered write leaves a remainder, whichever generators saw the pieces.
 *
 * <p>So does a write in doubt that was applied. Each actor is therefore in one sum of each of three
 * tables, and those with writes in doubt are listed, so that {@link DigestSolver} can take them
 * out.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
public final class Digest {
  private final int actors;

  /** By sum: its remainder, and then the versions read back less the writes confirmed. */
  private final long[] sums;

  /** By actor: how many of its writes ended in doubt. */
  private final Map<Integer, Long> doubts = new TreeMap<>();

  private final transient DigestTables tables;

  /**
   * The judgement of a whole run's digest.
   *
   * @param exactShare of all actors, those whose order was verified, and not just their number of
   *     writes
   */
  public record Judgement(Findings findings, double exactShare) {}

  /** An empty digest for actors that are numbered from 0 up to the given count. */
  public Digest(int actors) {
    this.actors = actors;
    this.tables = new DigestTables(actors);
    this.sums = new long[2 * tables.sums()];
  }

  @JsonCreator
  Digest(
      @JsonProperty("actors") int actors,
      @JsonProperty("sums") long[] sums,
      @JsonProperty("doubts") Map<Integer, Long> doubts) {
    this(actors);
    add(sums, doubts);
  }

  /** The sum of digests of one run, of which there must be at least one. */
  public static Digest sumOf(List<Digest> digests) {
    Digest sum = new Digest(digests.getFirst().actors);
    digests.forEach(sum::add);
    return sum;
  }

  public void add(Digest other) {
    add(other.sums, other.doubts);
  }

  /** Judges the sum of every generator's digest and every read-back's. */
  public Judgement judge() {
    return new DigestSolver(tables, sums, doubts).judge(actors);
  }

  void confirm(int actor, long id, long version, long chain) {
    add(actor, hash(actor, version, chain) - hash(actor, version - 1, Chain.before(chain, id)), -1);
  }

  void doubt(int actor) {
    doubts.merge(actor, 1L, Long::sum);
  }

  void readBack(int actor, long firstVersion, long firstChain, long version, long chain) {
    add(
        actor,
        hash(actor, firstVersion, firstChain) - hash(actor, version, chain),
        version - firstVersion);
  }

  private void add(int actor, long remainder, long unexplained) {
    for (int table = 0; table < DigestTables.COUNT; table++) {
      int sum = tables.sumOf(actor, table);
      sums[2 * sum] += remainder;
      sums[2 * sum + 1] += unexplained;
    }
  }

  private void add(long[] moreSums, Map<Integer, Long> moreDoubts) {
    Check.that(moreSums.length == sums.length, "digests of different runs do not add up");
    Arrays.setAll(sums, i -> sums[i] + moreSums[i]);
    moreDoubts.forEach((actor, count) -> doubts.merge(actor, count, Long::sum));
  }

  private static long hash(int actor, long version, long chain) {
    return Chain.term(Chain.term(((long) actor << 32) + version) ^ chain);
  }
}
