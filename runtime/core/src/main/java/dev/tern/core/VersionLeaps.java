package dev.tern.core;

/** A version that leaps above a floor keeps its last six digits, which go on counting updates. */
public final class VersionLeaps {
  private static final long MILLION = 1_000_000;

  public static long leap(long version, long floor) {
    return Math.ceilDiv(floor, MILLION) * MILLION + version % MILLION;
  }

  private VersionLeaps() {}
}
