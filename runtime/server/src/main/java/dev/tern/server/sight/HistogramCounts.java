package dev.tern.server.sight;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tern.core.sight.Histogram;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The counts of a {@link Histogram}, as a value. The empty buckets at its end are left off. */
final class HistogramCounts {
  private final long[] counts;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  HistogramCounts(long[] counts) {
    int length = counts.length;
    while (length > 0 && counts[length - 1] == 0) {
      length--;
    }
    this.counts = Arrays.copyOf(counts, length);
  }

  static HistogramCounts of(Collection<Histogram> histograms) {
    Histogram sum = new Histogram();
    histograms.forEach(sum::add);
    return new HistogramCounts(sum.counts());
  }

  @JsonValue
  long[] counts() {
    return counts.clone();
  }

  HistogramCounts plus(HistogramCounts other) {
    return combine(other, 1);
  }

  HistogramCounts minus(HistogramCounts other) {
    return combine(other, -1);
  }

  /** Interpolated within its bucket, as Prometheus does. Null if nothing was counted. */
  @Nullable Double quantileMs(double quantile) {
    double rank = quantile * LongStream.of(counts).sum();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (rank <= counts[bucket]) {
        double low = bucket == 0 ? 0 : Histogram.boundMicros(bucket - 1);
        double high = Histogram.boundMicros(bucket);
        double micros = Double.isInfinite(high) ? low : low + (high - low) * rank / counts[bucket];
        return Math.round(micros / 10) / 100.0;
      }
      rank -= counts[bucket];
    }
    return null;
  }

  private HistogramCounts combine(HistogramCounts other, int sign) {
    long[] result = Arrays.copyOf(counts, Math.max(counts.length, other.counts.length));
    for (int bucket = 0; bucket < other.counts.length; bucket++) {
      result[bucket] += sign * other.counts[bucket];
    }
    return new HistogramCounts(result);
  }
}
