package dev.tern.bench.check;

import java.math.BigInteger;

/**
 * Says which sums of a {@link Digest} an actor is in. Each table takes its number modulo another
 * prime, so no two actors share all their sums.
 */
final class DigestTables {
  static final int COUNT = 3;

  private static final int LEAST_WIDTH = 1 << 13;

  /** Solving needs 1.23 sums for each actor in doubt, so up to 1.3% of the actors may be. */
  private static final int ACTORS_A_SUM = 200;

  private final int[] widths = new int[COUNT];
  private final int[] firsts = new int[COUNT + 1];

  DigestTables(int actors) {
    int least = Math.max(LEAST_WIDTH, actors / ACTORS_A_SUM);
    for (int table = 0; table < COUNT; table++) {
      widths[table] = BigInteger.valueOf(least).nextProbablePrime().intValueExact();
      firsts[table + 1] = firsts[table] + widths[table];
      least = widths[table] + widths[table] / 11;
    }
  }

  /** How many there are in all tables together. */
  int sums() {
    return firsts[COUNT];
  }

  int width(int table) {
    return widths[table];
  }

  int sumOf(int actor, int table) {
    return firsts[table] + actor % widths[table];
  }
}
