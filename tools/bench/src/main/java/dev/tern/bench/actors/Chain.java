package dev.tern.bench.actors;

/**
 * The hash chain over an actor's writes: {@code chain * BASE + term(id)}, modulo 2^64.
 *
 * <p>Order matters to it, yet it is cheap to reason about. Every step can be undone, two
 * neighbouring chains reveal the id between them, and a run of writes can be cut from or joined to
 * any prefix with one power of the base.
 */
public final class Chain {
  public static final int SLOTS = 64;

  private static final long BASE = 0xD1342543DE82EF95L;
  private static final long FIRST_MIXER = 0xFF51AFD7ED558CCDL;
  private static final long SECOND_MIXER = 0xC4CEB9FE1A85EC53L;
  private static final long BASE_INVERSE = inverse(BASE);
  private static final long FIRST_INVERSE = inverse(FIRST_MIXER);
  private static final long SECOND_INVERSE = inverse(SECOND_MIXER);

  private Chain() {}

  public static long after(long chain, long id) {
    return chain * BASE + term(id);
  }

  public static long before(long chain, long id) {
    return (chain - term(id)) * BASE_INVERSE;
  }

  /** The id of the one write that leads from one chain to the other. */
  public static long idBetween(long before, long after) {
    return fold(fold(fold(after - before * BASE) * SECOND_INVERSE) * FIRST_INVERSE);
  }

  /** What a chain contributes to the chain so many writes later; or earlier, if negative. */
  public static long shift(long chain, long writes) {
    long power = writes < 0 ? BASE_INVERSE : BASE;
    long shifted = chain;
    for (long left = Math.abs(writes); left != 0; left >>>= 1) {
      shifted *= (left & 1) == 0 ? 1 : power;
      power *= power;
    }
    return shifted;
  }

  /** A reversible scramble of an id. */
  public static long term(long id) {
    return fold(fold(fold(id) * FIRST_MIXER) * SECOND_MIXER);
  }

  public static int slot(long id) {
    return Math.floorMod(term(id), SLOTS);
  }

  private static long fold(long value) {
    return value ^ (value >>> 33);
  }

  /** Newton's iteration, which doubles the number of right bits each time. */
  private static long inverse(long odd) {
    long inverse = odd;
    for (int i = 0; i < 5; i++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
