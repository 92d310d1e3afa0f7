package dev.tern.transport;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;

/**
 * Measures how busy one thread is. Time spent waiting for a core was not the thread's to use, so
 * one that never rests is fully busy, however little a quota or a neighbour leaves it.
 */
final class BusyMeter {
  private long readAtNanos = System.nanoTime();
  private long cpuNanos;
  private long queuedNanos;
  private double lastShare;

  /** From 0 to 1, since the last call. Call it on that thread. */
  double takeShare() {
    long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    lastShare = takeShare(System.nanoTime(), cpu, readQueuedNanos());
    return lastShare;
  }

  double lastShare() {
    return lastShare;
  }

  /** A thread whose CPU time is not known, and so is negative, counts as busy. */
  double takeShare(long nowNanos, long cpuNowNanos, long queuedNowNanos) {
    long usableNanos = nowNanos - readAtNanos - (queuedNowNanos - queuedNanos);
    double share = (double) (cpuNowNanos - cpuNanos) / Math.max(1, usableNanos);
    readAtNanos = nowNanos;
    cpuNanos = cpuNowNanos;
    queuedNanos = queuedNowNanos;
    return cpuNowNanos < 0 ? 1 : Math.min(1, share);
  }

  private long readQueuedNanos() {
    try (InputStream in = new FileInputStream("/proc/thread-self/schedstat")) {
      String[] fields = new String(in.readAllBytes(), StandardCharsets.US_ASCII).split(" ", -1);
      return fields.length > 2 ? Long.parseLong(fields[1]) : queuedNanos;
    } catch (IOException | NumberFormatException _) {
      return queuedNanos;
    }
  }
}
