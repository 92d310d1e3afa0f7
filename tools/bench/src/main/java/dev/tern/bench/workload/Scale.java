package dev.tern.bench.workload;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** The one factor that multiplies a workload's counts, rates and bandwidths. */
public record Scale(double factor) {
  public Scale {
    if (!(factor > 0) || Double.isInfinite(factor)) {
      throw new BadWorkload("the scale is " + factor + "; give a number above 0");
    }
  }

  /** Rounds up, in decimal, so that a tenth of 200,000 is not 20,001. */
  public long count(long unscaled) {
    return BigDecimal.valueOf(factor)
        .multiply(BigDecimal.valueOf(unscaled))
        .setScale(0, RoundingMode.CEILING)
        .longValueExact();
  }

  public double rate(double unscaled) {
    return factor * unscaled;
  }
}
