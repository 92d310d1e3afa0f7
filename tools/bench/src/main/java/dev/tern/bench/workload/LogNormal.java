package dev.tern.bench.workload;

import java.util.random.RandomGenerator;

/** A lognormal distribution through a median and a 99th percentile, clipped at a maximum. */
public record LogNormal(double p50, double p99, double max) {
  private static final double Z_OF_P99 = 2.3263478740408408;

  public static LogNormal exactly(double value) {
    return new LogNormal(value, value, value);
  }

  public double draw(RandomGenerator random) {
    return p99 == p50 ? p50 : Math.min(max, p50 * Math.exp(sigma() * random.nextGaussian()));
  }

  public int drawInt(RandomGenerator random) {
    return (int) Math.round(draw(random));
  }

  /** The mean, or a little more: clipping is allowed for only roughly. */
  public double mean() {
    return p99 == p50 ? p50 : Math.min(max, p50 * Math.exp(sigma() * sigma() / 2));
  }

  private double sigma() {
    return Math.log(p99 / p50) / Z_OF_P99;
  }
}
