package dev.tern.bench.control;

import dev.tern.bench.load.RunClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * How one region's control went.
 *
 * @param micros what each write took from its scheduled time, or {@link #UNANSWERED}
 */
public record ControlWrites(int region, List<Integer> micros) {
  public static final int PER_SECOND = 100;
  public static final int UNANSWERED = Integer.MAX_VALUE;
  private static final double GAP_MS = 1000.0 / PER_SECOND;
  private static final int LAST_ANSWERS_MS = 1000;

  /** Writes through the leader for the whole run, taking no notice of the answers. */
  public static ControlWrites play(
      int region, InetSocketAddress leader, RunClock clock, int seconds)
      throws IOException, InterruptedException {
    int writes = seconds * PER_SECOND;
    AtomicIntegerArray micros =
        new AtomicIntegerArray(IntStream.range(0, writes).map(_ -> UNANSWERED).toArray());
    try (ControlPort port = new ControlPort(new InetSocketAddress(0))) {
      port.serve(
          "control-client",
          (_, write) -> {
            if (write >= 0 && write < writes) {
              micros.set(write, (int) (1000 * (clock.nowMs() - write * GAP_MS)));
            }
          });
      // The writes before the start warm the path up.
      for (int write = -PER_SECOND; write < writes; write++) {
        clock.sleepUntil(write * GAP_MS);
        port.send(write, leader);
      }
      clock.sleepUntil(seconds * 1000.0 + LAST_ANSWERS_MS);
    }
    return new ControlWrites(region, IntStream.range(0, writes).mapToObj(micros::get).toList());
  }

  /** The times of the writes that were scheduled in these seconds. */
  public IntStream microsIn(List<Integer> seconds) {
    return seconds.stream()
        .flatMap(it -> micros.subList(it * PER_SECOND, (it + 1) * PER_SECOND).stream())
        .mapToInt(it -> it);
  }
}
