package dev.tern.core;

/** A version that leaps above a floor keeps its last six digits, which go on counting updates. */
public final class VersionLeaps {
  private static final long MILLION = 1_000_000;

  /** Half the least step of a cluster's floor. */
  private static final long LEAST_LEAP = 1L << 27;

  /** The digits wrap, so a count that seems further behind is taken to be far ahead. */
  private static final long MOST_BEHIND = MILLION / 10;

  public static long leap(long version, long floor) {
    return Math.ceilDiv(floor, MILLION) * MILLION + version % MILLION;
  }

  /**
   * Whether an actor that was seen at one version, and is now at another, must have gone back. A
   * leap comes with an update, so after one even an equal count shows that.
   */
  public static boolean wentBack(long seen, long now) {
    long behind = Math.floorMod(seen - now, MILLION);
    return now < seen || (now - seen >= LEAST_LEAP && behind < Math.min(seen, MOST_BEHIND));
  }

  private VersionLeaps() {}
}
