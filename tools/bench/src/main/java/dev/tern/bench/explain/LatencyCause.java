package dev.tern.bench.explain;

import dev.tern.bench.load.RunClock;
import dev.tern.server.sight.Stall;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Something that may have made calls late, in the run's time.
 *
 * @param rank of two that cover a call alike, the lower is taken for the cause of both
 * @param timed whether its start and end were measured, rather than its being a condition
 * @param region whose calls it touches, or {@link #EVERYWHERE}
 */
public record LatencyCause(
    String cause, int rank, boolean timed, String where, int region, int startMs, int endMs) {
  public static final int EVERYWHERE = -1;
  private static final String GENERATOR_LAG = "generator lag";

  /** The stalls of the run that a node logged. The clock must be of the node's machine. */
  public static List<LatencyCause> inLog(Path log, String node, int region, RunClock clock)
      throws IOException {
    try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      return lines
          .flatMap(it -> Stall.parse(it).stream())
          .map(it -> of(it, node, region, clock))
          .filter(it -> it.endMs > 0)
          .toList();
    }
  }

  public static LatencyCause of(Stall stall, String process, int region, RunClock clock) {
    int endMs = Math.clamp(stall.endMs() - clock.startNanos() / 1_000_000, -1, Integer.MAX_VALUE);
    return new LatencyCause(
        stall.cause().label(),
        2 * stall.cause().ordinal(),
        stall.cause().timed(),
        switch (stall.cause()) {
          case LOOP -> process + " " + stall.detail();
          case STEAL, CPU_PRESSURE, IO_PRESSURE, MEMORY_PRESSURE -> "the machine of " + process;
          case COLLECTION, MACHINE, SYNC, SHARD_MOVES, COLD_READS -> process;
        },
        region,
        endMs - (int) stall.lengthMs(),
        endMs);
  }

  /** A stall of a whole process explains a lag, and a lag needs no server to explain it. */
  static LatencyCause generatorLag(int region, int startMs, int endMs) {
    return new LatencyCause(
        GENERATOR_LAG, 2 * Stall.Cause.MACHINE.ordinal() + 1, true, "", region, startMs, endMs);
  }
}
