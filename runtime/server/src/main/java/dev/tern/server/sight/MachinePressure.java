package dev.tern.server.sight;

import dev.tern.server.sight.Stall.Cause;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** What Linux says the whole machine was short of. Elsewhere it finds nothing. */
final class MachinePressure {
  private static final int STEAL_COLUMN = 7;
  private static final int LEAST_STEAL_PCT = 2;
  private static final int LEAST_MEMORY_PCT = 2;
  private static final int LEAST_CPU_PCT = 20;

  /** A replica that syncs without a pause waits for its disk much of the time, and is well. */
  private static final int LEAST_IO_PCT = 50;

  private final Path proc;
  private final Map<Cause, Long> totals = new EnumMap<>(Cause.class);
  private long ticks;

  MachinePressure() {
    this(Path.of("/proc"));
  }

  MachinePressure(Path proc) {
    this.proc = proc;
  }

  /** What was short since the last sample, and for what percentage of that time. */
  Map<Cause, Long> sample(long periodMs) {
    Map<Cause, Long> found = new EnumMap<>(Cause.class);
    pressure(found, Cause.CPU_PRESSURE, "cpu", periodMs, LEAST_CPU_PCT);
    pressure(found, Cause.IO_PRESSURE, "io", periodMs, LEAST_IO_PCT);
    pressure(found, Cause.MEMORY_PRESSURE, "memory", periodMs, LEAST_MEMORY_PCT);
    long[] columns = numbersOf("stat");
    if (columns.length > STEAL_COLUMN) {
      long all = Arrays.stream(columns, 0, STEAL_COLUMN + 1).sum();
      compare(found, Cause.STEAL, columns[STEAL_COLUMN], all - ticks, LEAST_STEAL_PCT);
      ticks = all;
    }
    return found;
  }

  private void pressure(
      Map<Cause, Long> found, Cause cause, String file, long periodMs, int leastPct) {
    // The first line ends in the microseconds for which some task has waited.
    long[] numbers = numbersOf("pressure/" + file);
    if (numbers.length > 0) {
      compare(found, cause, numbers[numbers.length - 1], periodMs * 1000, leastPct);
    }
  }

  private void compare(Map<Cause, Long> found, Cause cause, long total, long of, int leastPct) {
    Long before = totals.put(cause, total);
    if (before != null && of > 0 && 100 * (total - before) / of >= leastPct) {
      found.put(cause, 100 * (total - before) / of);
    }
  }

  private long[] numbersOf(String file) {
    try (BufferedReader lines = Files.newBufferedReader(proc.resolve(file))) {
      return Arrays.stream(String.valueOf(lines.readLine()).split("\\D+"))
          .filter(it -> !it.isEmpty())
          .mapToLong(Long::parseLong)
          .toArray();
    } catch (IOException | NumberFormatException _) {
      return new long[0];
    }
  }
}
