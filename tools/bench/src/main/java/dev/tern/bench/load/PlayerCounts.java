package dev.tern.bench.load;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * How real players fared in each second. The counts of lanes, and of generators, add up.
 *
 * @param served those who had a socket, a value of their watch and their place in a room
 * @param missing those who had been served before, and were not then
 * @param stayedCalls the calls of those who had not had to reconnect
 * @param leavesSeen of sessions that had ended, and were found to have left their room
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PlayerCounts(
    long[] served, long[] missing, long[] stayedCalls, long[] stayedOnTime, long[] leavesSeen) {
  /** Calls to a failed node's actors are late at first, whoever makes them. */
  private static final int FAILOVER_S = 2;

  private static final int STORM_S = 10;

  public static PlayerCounts none(Workload workload) {
    int seconds = workload.durationMs() / 1000 + 1;
    return new PlayerCounts(
        new long[seconds],
        new long[seconds],
        new long[seconds],
        new long[seconds],
        new long[seconds]);
  }

  public PlayerCounts plus(PlayerCounts other) {
    return new PlayerCounts(
        sum(served, other.served),
        sum(missing, other.missing),
        sum(stayedCalls, other.stayedCalls),
        sum(stayedOnTime, other.stayedOnTime),
        sum(leavesSeen, other.leavesSeen));
  }

  /** The lines for a report. A workload without sockets has none. */
  public List<String> notes(Workload workload) {
    List<String> notes = new ArrayList<>();
    if (workload.sockets() instanceof Workload.PlayerSockets sockets) {
      notes.add(
          format(
              "each session was a WebSocket over TLS, with a token and a watch; up to %,d were served at once",
              Arrays.stream(served).max().orElse(0)));
      if (sockets.roomSize() > 0) {
        notes.add(
            format(
                "each was present in a room of about %d, and %,d were seen to leave it",
                sockets.roomSize(), Arrays.stream(leavesSeen).sum()));
      }
      workload.faults().stream()
          .filter(Fault.OnNodes.class::isInstance)
          .forEach(it -> notes.add(noteOn(it)));
    }
    return notes;
  }

  private String noteOn(Fault fault) {
    int atS = fault.startMs() / 1000;
    int[] seconds =
        IntStream.range(atS, Math.min(missing.length, fault.recoveredMs() / 1000 + 1))
            .filter(it -> missing[it] > 0)
            .toArray();
    long calls = total(stayedCalls, atS + FAILOVER_S);
    return format(
        "%s at %d s: up to %,d players were away, the last %d s later; from %d to %d s those who kept their sockets were %.2f%% on time, in %,d calls",
        fault.type(),
        atS,
        IntStream.of(seconds).mapToLong(it -> missing[it]).max().orElse(0),
        IntStream.of(seconds).max().orElse(atS) - atS,
        atS + FAILOVER_S,
        atS + FAILOVER_S + STORM_S,
        100.0 * total(stayedOnTime, atS + FAILOVER_S) / Math.max(1, calls),
        calls);
  }

  private static long total(long[] counts, int fromS) {
    return Arrays.stream(counts).skip(fromS).limit(STORM_S).sum();
  }

  private static long[] sum(long[] some, long[] more) {
    return IntStream.range(0, some.length).mapToLong(it -> some[it] + more[it]).toArray();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
