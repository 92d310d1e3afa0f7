package dev.tern.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Milliseconds since the start of the run, which are negative before it. It never steps. */
public record RunClock(long startNanos) {
  public static RunClock startingAt(Instant start) {
    return new RunClock(System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
  }

  public double nowMs() {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  public void sleepUntil(double timeMs) throws InterruptedException {
    while (nowMs() < timeMs) {
      LockSupport.parkNanos((long) ((timeMs - nowMs()) * 1e6));
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
