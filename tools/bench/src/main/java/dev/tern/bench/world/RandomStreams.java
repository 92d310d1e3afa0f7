package dev.tern.bench.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** Derives a separate stream of random numbers for each purpose from a workload's one seed. */
public record RandomStreams(long seed) {
  public SplittableRandom of(String purpose, long first, long second) {
    long mixed = HashCommon.murmurHash3(seed + purpose.hashCode());
    mixed = HashCommon.murmurHash3(mixed + first);
    return new SplittableRandom(HashCommon.murmurHash3(mixed + second));
  }

  public SplittableRandom of(String purpose) {
    return of(purpose, 0, 0);
  }
}
