package dev.tern.bench.world;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Picks among consecutive actors by Zipf rank, with the ranks scattered afresh in each shuffle. */
final class Popularity {
  private final int first;
  private final int count;
  private final Zipf ranks;
  private final long[] strides;
  private final long[] offsets;

  Popularity(int first, int count, double exponent, int shuffles, SplittableRandom random) {
    this.first = first;
    this.count = count;
    this.ranks = new Zipf(count, exponent);
    this.strides = new long[shuffles];
    this.offsets = new long[shuffles];
    for (int i = 0; i < shuffles; i++) {
      // A stride that shares no factor with the count gives each rank its own actor.
      do {
        strides[i] = 1L + random.nextInt(count);
      } while (!BigInteger.valueOf(strides[i])
          .gcd(BigInteger.valueOf(count))
          .equals(BigInteger.ONE));
      offsets[i] = random.nextInt(count);
    }
  }

  int draw(int shuffle, RandomGenerator random) {
    return first + (int) ((ranks.draw(random) * strides[shuffle] + offsets[shuffle]) % count);
  }
}
