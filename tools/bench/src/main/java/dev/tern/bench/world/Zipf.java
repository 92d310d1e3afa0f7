package dev.tern.bench.world;

import java.util.random.RandomGenerator;

/**
 * Draws ranks in constant time and memory, by rejection-inversion (Hörmann and Derflinger, 1996).
 */
final class Zipf {
  private final int size;
  private final double exponent;
  private final double lowestArea;
  private final double highestArea;
  private final double surelyAccepted;

  Zipf(int size, double exponent) {
    this.size = size;
    this.exponent = exponent;
    this.lowestArea = area(1.5) - 1;
    this.highestArea = area(size + 0.5);
    this.surelyAccepted = 2 - pointOfArea(area(2.5) - Math.pow(2, -exponent));
  }

  /** A rank from 0, the most popular. */
  int draw(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(size);
    }
    while (true) {
      double area = lowestArea + random.nextDouble() * (highestArea - lowestArea);
      double point = pointOfArea(area);
      int rank = Math.clamp(Math.round(point), 1, size);
      if (rank - point <= surelyAccepted || area >= area(rank + 0.5) - Math.pow(rank, -exponent)) {
        return rank - 1;
      }
    }
  }

  /** The integral of the density from 1 to the point. */
  private double area(double point) {
    return exponent == 1 ? Math.log(point) : (Math.pow(point, 1 - exponent) - 1) / (1 - exponent);
  }

  private double pointOfArea(double area) {
    return exponent == 1 ? Math.exp(area) : Math.pow(1 + area * (1 - exponent), 1 / (1 - exponent));
  }
}
