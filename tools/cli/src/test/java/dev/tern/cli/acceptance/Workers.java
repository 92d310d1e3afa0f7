package dev.tern.cli.acceptance;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Threads that each repeat a step until closed. Closing rethrows the first failure of any. */
final class Workers implements AutoCloseable {
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  void repeat(long meanPauseMs, Runnable step) {
    threads.add(
        Thread.ofVirtual()
            .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
            .start(
                () -> {
                  while (!closed) {
                    step.run();
                    Patience.sleepMs(ThreadLocalRandom.current().nextLong(2 * meanPauseMs));
                  }
                }));
  }

  @Override
  public void close() {
    closed = true;
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    if (!failures.isEmpty()) {
      Throwable first = failures.getFirst();
      failures.clear();
      throw new AssertionError("a worker failed", first);
    }
  }

  static <T> T anyOf(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }
}
