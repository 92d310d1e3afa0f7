package dev.tern.testkit.junit;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the simulation on a thread of its own while the test's thread watches. Nothing can end a
 * join or a spin from outside, so a thread that is stuck in one is left behind.
 */
final class WatchedThread {
  static final String PATIENCE_PROPERTY = "tern.testkit.stuckMs";
  private static final long LOOK_MS = 100;

  /** A thread that stands at a breakpoint is not stuck. */
  private static final boolean DEBUGGED =
      ManagementFactory.getRuntimeMXBean().getInputArguments().toString().contains("jdwp");

  private final long patienceMs =
      Long.getLong(PATIENCE_PROPERTY, DEBUGGED ? Long.MAX_VALUE : 10_000);
  private final AtomicLong steps = new AtomicLong();
  private volatile @Nullable AssertionError stuck;

  boolean isStuck() {
    return stuck != null;
  }

  /**
   * @param simulation runs until the condition that it is given holds, and asks after each step
   */
  boolean run(Predicate<BooleanSupplier> simulation, BooleanSupplier done) {
    if (stuck instanceof AssertionError earlier) {
      throw new AssertionError("the cluster is stuck", earlier);
    }
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    BooleanSupplier stepped =
        () -> {
          steps.incrementAndGet();
          return isStuck() || done.getAsBoolean();
        };
    Thread thread =
        Thread.ofPlatform()
            .name("simulated-tern")
            .daemon()
            .start(
                () -> {
                  try {
                    outcome.complete(simulation.test(stepped));
                  } catch (Throwable e) {
                    outcome.completeExceptionally(new CompletionException(e));
                  }
                });
    // Looks are counted, and not time, so that a pause of the whole process is no hang.
    for (long stillMs = 0; stillMs < patienceMs; ) {
      long before = steps.get();
      try {
        return outcome.get(LOOK_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        stillMs = steps.get() == before ? stillMs + LOOK_MS : 0;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        break;
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case RuntimeException it -> throw it;
          case Error it -> throw it;
          default -> throw new AssertionError(e.getCause());
        }
      }
    }
    throw abandon(thread);
  }

  private AssertionError abandon(Thread thread) {
    AssertionError failure =
        new AssertionError(
            (thread.getState() == Thread.State.RUNNABLE
                    ? "the code at the top of this stack does not return; bound its loop"
                    : "the code at the top of this stack blocks; chain a future instead of joining it")
                + ". If it is only slow, raise -D"
                + PATIENCE_PROPERTY);
    failure.setStackTrace(thread.getStackTrace());
    stuck = failure;
    thread.interrupt();
    return failure;
  }
}
