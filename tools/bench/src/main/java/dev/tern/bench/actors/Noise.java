package dev.tern.bench.actors;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Bytes that do not compress. */
public final class Noise {
  /** Larger than any compressor's window in a store or on a wire. */
  private static final byte[] POOL = fresh(0, 4 << 20);

  /** Up to this length, making the bytes costs less than the pool's miss in the cache. */
  private static final int SHORT_BYTES = 128;

  private Noise() {}

  /** Bytes that depend on the seed alone and repeat nothing else. */
  static byte[] fresh(long seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  /** As {@link #fresh}, but a long one is cut from a pool, which is far cheaper. */
  public static byte[] slice(long seed, int length) {
    if (length <= SHORT_BYTES || length >= POOL.length) {
      return fresh(seed, length);
    }
    int start = Math.floorMod(Chain.term(seed), POOL.length - length);
    return Arrays.copyOfRange(POOL, start, start + length);
  }
}
