package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.port.Address;
import org.jspecify.annotations.Nullable;

/** Hears, on the caller's loop, how each attempt ended. It must neither block nor make calls. */
@FunctionalInterface
public interface AttemptObserver {
  AttemptObserver NONE = (request, host, latencyNanos, answer) -> {};

  /**
   * Reports one attempt that was sent.
   *
   * @param answer null if the caller stopped waiting: the attempt timed out, its connection broke,
   *     its shard moved, or the call ended in another way
   */
  void ended(Request request, Address host, long latencyNanos, @Nullable Answer answer);
}
