package dev.tern.simulator.raft;

import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.log.BackgroundJobs;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The threads of one simulated process, other than its loop. A job runs as one step, some time
 * after it was given; jobs of the {@link BackgroundJobs} may overtake each other.
 */
public final class SimThreads implements BackgroundJobs {
  private static final long LONGEST_WAKE_UP_NANOS = 300_000;

  private final Loop loop;
  private final LongSupplier diskNanos;
  private final Set<Job> waiting = new LinkedHashSet<>();

  private final class Job implements Runnable {
    private final Runnable work;

    Job(Runnable work) {
      this.work = work;
    }

    @Override
    public void run() {
      if (waiting.remove(this)) {
        work.run();
      }
    }
  }

  /** A thread that runs its jobs in order, and all that are waiting each time that it wakes. */
  public final class Serial implements Executor {
    private final Queue<Runnable> jobs = new ArrayDeque<>();
    private final LongSupplier delayNanos;
    private boolean running;

    private Serial(LongSupplier delayNanos) {
      this.delayNanos = delayNanos;
    }

    @Override
    public void execute(Runnable job) {
      jobs.add(job);
      if (jobs.size() == 1) {
        loop.schedule(delayNanos.getAsLong(), this::finish);
      }
    }

    /** Stands for blocking until the thread is idle. */
    void finish() {
      if (!running) {
        running = true;
        while (!jobs.isEmpty()) {
          jobs.remove().run();
        }
        running = false;
      }
    }
  }

  /**
   * @param diskNanos draws how long a job waits for the disk
   */
  public SimThreads(Loop loop, LongSupplier diskNanos) {
    this.loop = loop;
    this.diskNanos = diskNanos;
  }

  public Serial diskThread() {
    return new Serial(diskNanos);
  }

  public Serial memoryThread() {
    return new Serial(() -> loop.random().nextLong(LONGEST_WAKE_UP_NANOS));
  }

  @Override
  public void execute(Runnable work) {
    Job job = new Job(work);
    waiting.add(job);
    loop.schedule(diskNanos.getAsLong(), job);
  }

  /** No job can block here, so those that it might be waiting for are run early. */
  @Override
  public void await(CompletableFuture<?> future) {
    while (!future.isDone()) {
      Check.that(!waiting.isEmpty(), "a job waits for something that no other job will do");
      waiting.iterator().next().run();
    }
    future.join();
  }

  @Override
  public void rest(long nanos) {}

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }
}
