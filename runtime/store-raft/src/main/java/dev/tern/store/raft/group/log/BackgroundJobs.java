package dev.tern.store.raft.group.log;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Runs the jobs that may wait for a disk, and gives them their clock, their chance and their ways
 * to wait. The defaults are the real ones. The simulator replaces them all, so a job must use no
 * others.
 */
public interface BackgroundJobs extends Executor {
  int MAX_THREADS = 1024;

  /** Its jobs wait on disks and on each other, so none may queue. Idle, it holds no thread. */
  static BackgroundJobs threads() {
    Executor pool =
        new ThreadPoolExecutor(
            0,
            MAX_THREADS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("raft-background-", 0).daemon().factory());
    return pool::execute;
  }

  /** Blocks a job until other jobs have completed the future, and throws as {@code join} does. */
  default void await(CompletableFuture<?> future) {
    future.join();
  }

  /** Has a job leave the disk to others for a while. */
  default void rest(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  /** Hears how long each append to a log took, with its sync, on the thread that made it. */
  default void synced(long tookNanos) {}

  /** The real threads, with a listener to {@link #synced}. */
  static BackgroundJobs threads(LongConsumer onSync) {
    BackgroundJobs threads = threads();
    return new BackgroundJobs() {
      @Override
      public void execute(Runnable job) {
        threads.execute(job);
      }

      @Override
      public void synced(long tookNanos) {
        onSync.accept(tookNanos);
      }
    };
  }

  default long nanos() {
    return System.nanoTime();
  }

  /** For the calling thread alone. */
  default RandomGenerator random() {
    return ThreadLocalRandom.current();
  }
}
