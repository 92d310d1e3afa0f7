package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped;
import dev.tern.core.MemoryErrors;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What woven code calls. It is public for that reason alone. */
public final class RunChecks {
  /**
   * How many threads are in a stopped run, or must give way. While none is, a check only reads
   * this.
   */
  private static final AtomicInteger STOPPING = new AtomicInteger();

  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private RunChecks() {}

  /** Takes no lock: a virtual thread would lose its carrier while it holds that of its run. */
  static void countStopping(int change) {
    STOPPING.addAndGet(change);
  }

  /** Throws {@link RunStopped} if this thread's run has been stopped. */
  public static void poll() {
    if (STOPPING.get() != 0) {
      check();
    }
  }

  /** As {@link #poll}. A loop can fill the heap between two ticks, so it also judges itself. */
  public static void pollInLoop() {
    poll();
    if (HeapReserve.reserveSpent()) {
      checkMemory();
    }
  }

  private static void checkMemory() {
    if (!(ActorThread.current() instanceof ActorThread thread)) {
      BlockingRun.checkMemory();
    } else if (thread.run() > 0 && thread.memory.exceeded(thread.run())) {
      thread.stopForMemory();
    }
  }

  private static void check() {
    if (ActorThread.current() instanceof ActorThread thread) {
      thread.check();
    } else {
      BlockingRun.check();
    }
  }

  /** Begins each handler, be it a catch or a finally block. */
  public static void unwinding(Throwable thrown) {
    if (STOPPING.get() != 0 && ActorThread.current() instanceof ActorThread thread) {
      thread.unwinds(thrown);
    }
  }

  /** Comes before each entry to a monitor, and waits for it in a way that a stop can end. */
  public static void entering(@Nullable Object monitor) {
    if (monitor != null) {
      MonitorQueues.join(monitor);
    }
  }

  public static void leaving(Object monitor) {
    MonitorQueues.leave(monitor);
  }

  public static void initializerBegins() {
    StaticFields.add(CALLERS.getCallerClass());
    if (ActorThread.current() instanceof ActorThread thread) {
      thread.initializerBegins();
    }
  }

  public static void initializerEnds() {
    if (ActorThread.current() instanceof ActorThread thread) {
      thread.initializerEnds();
    }
  }

  /** Stops a run that asks for a huge array, which would first cost two full collections. */
  public static void newArray(int length, int elementBytes) {
    if ((long) length * elementBytes > HeapReserve.MAX_ARRAY_BYTES
        && ActorThread.current() instanceof ActorThread thread) {
      thread.stopForMemory();
    }
  }

  /** Begins each catch block, so that no run can swallow a lack of memory and try again. */
  public static void caught(@Nullable Throwable thrown) {
    OutOfMemoryError error =
        thrown instanceof OutOfMemoryError bare ? bare : MemoryErrors.within(thrown);
    if (error != null && ActorThread.current() instanceof ActorThread thread) {
      thread.ranOut(error);
    }
  }

  /** As {@link #caught}, for what a future's {@code exceptionally} is given. */
  public static <T extends Throwable, R> Function<T, R> catching(Function<T, R> handler) {
    return thrown -> {
      caught(thrown);
      return handler.apply(thrown);
    };
  }

  /** The same, for {@link CompletableFuture#handle}. */
  public static <V, T extends Throwable, R> BiFunction<V, T, R> catching(
      BiFunction<V, T, R> handler) {
    return (value, thrown) -> {
      caught(thrown);
      return handler.apply(value, thrown);
    };
  }

  /** Stands in for {@link CompletableFuture#join}, which an interrupt does not end. */
  public static Object join(CompletableFuture<?> future) {
    boolean interrupted = false;
    while (!future.isDone()) {
      try {
        future.get();
      } catch (InterruptedException _) {
        interrupted = true;
        poll();
      } catch (ExecutionException | CancellationException _) {
        break;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return future.join();
  }
}
