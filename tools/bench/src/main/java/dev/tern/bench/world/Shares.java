package dev.tern.bench.world;

import java.util.List;
import java.util.random.RandomGenerator;

/** Weights by region. */
final class Shares {
  static final int NONE = -1;

  private final double[] weights;

  Shares(List<Double> weights) {
    this.weights = weights.stream().mapToDouble(it -> it).toArray();
  }

  /** One of the regions in the set, pro rata, or {@link #NONE} if they have no weight. */
  int draw(int regionSet, RandomGenerator random) {
    double left = total(regionSet) * random.nextDouble();
    int last = NONE;
    for (int region = 0; region < weights.length && left >= 0; region++) {
      if ((regionSet >> region & 1) != 0 && weights[region] > 0) {
        left -= weights[region];
        last = region;
      }
    }
    return last;
  }

  /** A region's part of the weight of the regions in the set. */
  double among(int regionSet, int region) {
    return (regionSet >> region & 1) == 0 || weights[region] == 0
        ? 0
        : weights[region] / total(regionSet);
  }

  /** Splits a count so that the parts add up to it and none is above its cap. */
  int[] split(int count, int[] caps) {
    int[] parts = new int[weights.length];
    int left = count;
    for (int region = 0; region < parts.length; region++) {
      parts[region] = Math.min(caps[region], (int) (count * among(-1, region)));
      left -= parts[region];
    }
    for (int region = 0; left > 0; region = (region + 1) % parts.length) {
      if (weights[region] > 0 && parts[region] < caps[region]) {
        parts[region]++;
        left--;
      }
    }
    return parts;
  }

  private double total(int regionSet) {
    double total = 0;
    for (int region = 0; region < weights.length; region++) {
      total += (regionSet >> region & 1) * weights[region];
    }
    return total;
  }
}
