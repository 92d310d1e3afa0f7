package dev.tern.bench.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import dev.tern.bench.actors.Chain;
import java.util.Arrays;

/**
 * A summary of confirmed writes, of fixed size, that adds up across generators.
 *
 * <p>A write is a step from one (version, chain) to the next, and adds a hash of where it ends less
 * a hash of where it starts. If an actor's writes form one unbroken order, the sum telescopes to
 * its last state less its first, which the read-back takes away again. A fork or a lost, repeated
 * or reordered write leaves a remainder, whichever generators saw the pieces.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
public final class Digest {
  private static final int BUCKETS = 1 << 14;

  private final long[] remainders = new long[BUCKETS];

  /** Versions read back, less writes confirmed. */
  private final long[] unexplained = new long[BUCKETS];

  private final long[] doubts = new long[BUCKETS];

  public void add(Digest other) {
    Arrays.setAll(remainders, i -> remainders[i] + other.remainders[i]);
    Arrays.setAll(unexplained, i -> unexplained[i] + other.unexplained[i]);
    Arrays.setAll(doubts, i -> doubts[i] + other.doubts[i]);
  }

  /** Judges the sum of every generator's digest and every read-back's. */
  public Findings judge() {
    Findings findings = new Findings();
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      String actors = "an actor whose number is " + bucket + " modulo " + BUCKETS;
      if (unexplained[bucket] < 0) {
        findings.violate(
            5, actors, "has " + -unexplained[bucket] + " fewer writes than were confirmed", 1);
      } else if (unexplained[bucket] > doubts[bucket]) {
        findings.violate(
            3,
            actors,
            "has "
                + unexplained[bucket]
                + " more writes than were confirmed, with "
                + doubts[bucket]
                + " in doubt",
            1);
      } else if (unexplained[bucket] == 0 && remainders[bucket] != 0) {
        findings.violate(5, actors, "does not hold its confirmed writes in the confirmed order", 1);
      }
    }
    return findings;
  }

  /**
   * The share of actors whose order was verified, and not just counted, because no write in doubt
   * was applied near them.
   */
  public double exactShare() {
    return (double) Arrays.stream(unexplained).filter(it -> it == 0).count() / BUCKETS;
  }

  void confirm(int actor, long id, long version, long chain) {
    remainders[actor % BUCKETS] +=
        hash(actor, version, chain) - hash(actor, version - 1, Chain.before(chain, id));
    unexplained[actor % BUCKETS]--;
  }

  void doubt(int actor) {
    doubts[actor % BUCKETS]++;
  }

  void readBack(int actor, long firstVersion, long firstChain, long version, long chain) {
    remainders[actor % BUCKETS] -=
        hash(actor, version, chain) - hash(actor, firstVersion, firstChain);
    unexplained[actor % BUCKETS] += version - firstVersion;
  }

  private static long hash(int actor, long version, long chain) {
    return Chain.term(Chain.term(((long) actor << 32) + version) ^ chain);
  }
}
