package dev.tern.store.raft.node;

import dev.tern.core.port.Loop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that may wait for the disk, so that the loop never does. They end when idle. */
public final class DiskWorkers implements AutoCloseable {
  interface FileChange {
    void run() throws IOException;
  }

  interface DiskRead<T> {
    T run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(DiskWorkers.class);
  private static final int READERS = 3;
  private static final int MAX_QUEUED = 4096;
  private static final long IDLE_SECONDS = 30;

  private final Executor readers;
  private final Executor chores;

  public DiskWorkers() {
    this(pool("tern-store-read-", READERS), pool("tern-store-chore-", 1));
  }

  /**
   * @param chores runs its tasks one at a time, in order
   */
  public DiskWorkers(Executor readers, Executor chores) {
    this.readers = readers;
    this.chores = chores;
  }

  /** Returns false if too much is queued already. */
  boolean read(Runnable task) {
    return offer(readers, task);
  }

  /** Reads in the background, and runs one of the two on the loop. */
  <T> void read(Loop loop, DiskRead<T> reading, Consumer<T> then, Runnable failed) {
    Runnable task =
        () -> {
          Runnable next = failed;
          try {
            T found = reading.run();
            next = () -> then.accept(found);
          } catch (IOException e) {
            LOG.debug("A read failed: {}", e.toString());
          } finally {
            loop.execute(next);
          }
        };
    if (!read(task)) {
      loop.execute(failed);
    }
  }

  /** As {@link #read}, for changes to files. They run in order. */
  public boolean chore(Runnable task) {
    return offer(chores, task);
  }

  /** A chore whose failure is only logged. */
  void attempt(String what, FileChange change) {
    chore(() -> attemptNow(what, change));
  }

  static void attemptNow(String what, FileChange change) {
    try {
      change.run();
    } catch (IOException e) {
      LOG.warn("Could not {}; check the disk", what, e);
    }
  }

  @Override
  public void close() {
    for (Executor executor : List.of(readers, chores)) {
      if (executor instanceof ExecutorService pool) {
        pool.shutdown();
      }
    }
  }

  private static boolean offer(Executor pool, Runnable task) {
    try {
      pool.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private static ThreadPoolExecutor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED),
            Thread.ofPlatform().daemon().name(name, 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
