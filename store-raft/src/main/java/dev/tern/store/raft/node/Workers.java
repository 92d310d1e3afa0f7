package dev.tern.store.raft.node;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that may wait for the disk, so that the loop never does. They end when idle. */
public final class Workers implements AutoCloseable {
  private static final int READERS = 3;
  private static final int MAX_QUEUED = 4096;
  private static final long IDLE_SECONDS = 30;

  private final ThreadPoolExecutor readers = pool("tern-store-read-", READERS);
  private final ThreadPoolExecutor chores = pool("tern-store-chore-", 1);

  /** Returns false if too much is queued already. */
  boolean read(Runnable task) {
    return offer(readers, task);
  }

  /** As {@link #read}, for changes to files. They run in order. */
  boolean chore(Runnable task) {
    return offer(chores, task);
  }

  @Override
  public void close() {
    readers.shutdown();
    chores.shutdown();
  }

  private static boolean offer(ThreadPoolExecutor pool, Runnable task) {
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
