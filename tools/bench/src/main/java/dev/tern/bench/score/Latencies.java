package dev.tern.bench.score;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A distribution of times, to within one part in a hundred. */
public final class Latencies {
  private static final long FINEST_US = 16;
  private static final long LONGEST_US = 600_000_000;

  private final Histogram micros = new Histogram(FINEST_US, LONGEST_US, 2);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Latencies decode(byte[] bytes) throws DataFormatException {
    Latencies latencies = new Latencies();
    latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    return latencies;
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  void record(double ms) {
    micros.recordValue(Math.clamp((long) (ms * 1000), 0, LONGEST_US));
  }

  void add(Latencies other) {
    micros.add(other.micros);
  }

  public double percentileMs(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
