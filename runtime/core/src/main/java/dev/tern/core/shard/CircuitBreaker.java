package dev.tern.core.shard;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/**
 * Whether one kind of request has gone unanswered for so long that a call need not wait for it.
 * Calls that sit out their whole time hold thousands of connections, and come back at the last
 * moment. Requests are still made meanwhile, and the first answer ends the silence.
 */
public final class CircuitBreaker {
  /** Longer than an election between regions, which calls should simply wait out. */
  private static final long LONG_MS = 3000;

  /** After a lull in the requests, nothing is known. */
  private static final long LULL_MS = 500;

  private final Loop loop;
  private int outstanding;
  private long sinceMs;
  private long failedAtMs = Long.MIN_VALUE / 2;

  public CircuitBreaker(Loop loop) {
    this.loop = loop;
  }

  public boolean isLong() {
    return outstanding > 0 && loop.millis() - sinceMs > LONG_MS;
  }

  public boolean failedLately() {
    return loop.millis() - failedAtMs <= LULL_MS;
  }

  /** Notes that a request is made now, and returns the callback to give it. */
  public <T> Consumer<Result<T>> watch(Consumer<Result<T>> done) {
    if (outstanding++ == 0 && loop.millis() - failedAtMs > LULL_MS) {
      sinceMs = loop.millis();
    }
    return result -> {
      outstanding--;
      if (result instanceof Result.Ok) {
        sinceMs = loop.millis();
      } else {
        failedAtMs = loop.millis();
      }
      done.accept(result);
    };
  }
}
