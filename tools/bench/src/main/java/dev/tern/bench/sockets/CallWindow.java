package dev.tern.bench.sockets;

import org.HdrHistogram.Histogram;

/** The calls that fell due in ten seconds. One that never ends is not on time. */
final class CallWindow {
  static final int SECONDS = 10;
  private static final long ON_TIME_US = 20_000;
  private static final double LEAST_SHARE_ON_TIME = 0.99;

  private final Histogram micros = new Histogram(2);
  private long due;
  private long onTime;
  private long failed;

  void fellDue() {
    due++;
  }

  /** {@code retried} says that the call was refused or in doubt at first. */
  void ended(long tookUs, boolean retried) {
    micros.recordValue(Math.max(0, tookUs));
    failed += retried ? 1 : 0;
    onTime += !retried && tookUs <= ON_TIME_US ? 1 : 0;
  }

  void add(CallWindow other) {
    micros.add(other.micros);
    due += other.due;
    onTime += other.onTime;
    failed += other.failed;
  }

  long due() {
    return due;
  }

  boolean passed() {
    return due > 0 && onTime >= LEAST_SHARE_ON_TIME * due;
  }

  @Override
  public String toString() {
    return "%7d calls, %7.3f%% on time, %d failed, p50 %.1f p99 %.1f max %.0f ms"
        .formatted(
            due,
            100.0 * onTime / Math.max(1, due),
            failed,
            micros.getValueAtPercentile(50) / 1000.0,
            micros.getValueAtPercentile(99) / 1000.0,
            micros.getMaxValue() / 1000.0);
  }
}
