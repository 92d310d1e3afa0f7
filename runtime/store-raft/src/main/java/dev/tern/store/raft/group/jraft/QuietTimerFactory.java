package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * One sleeping thread for the whole process, in place of timer wheels that each tick a thousand
 * times a second. The timers that would start elections and snapshots never fire: the replica
 * decides both itself.
 */
@SPI(priority = 100)
public final class QuietTimerFactory implements RaftTimerFactory {
  private static final ScheduledThreadPoolExecutor CLOCK =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("raft-timer").daemon().factory());

  static {
    CLOCK.setRemoveOnCancelPolicy(true);
  }

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new SharedTimer(false);
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new SharedTimer(false);
  }

  @Override
  public Timer getSnapshotTimer(boolean shared, String name) {
    return new SharedTimer(false);
  }

  @Override
  public Timer getStepDownTimer(boolean shared, String name) {
    return createTimer(name);
  }

  @Override
  public Timer createTimer(String name) {
    return new SharedTimer(true);
  }

  @Override
  public Scheduler getRaftScheduler(boolean shared, int workers, String name) {
    return createScheduler(workers, name);
  }

  @Override
  public Scheduler createScheduler(int workers, String name) {
    return new SharedScheduler();
  }

  private record SharedTimer(boolean fires) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      if (!fires) {
        return new Pending(this, task, new CompletableFuture<Void>());
      }
      // JRaft's tasks ignore the timeout that they are handed.
      FutureTask<Boolean> firing =
          new FutureTask<>(
              () -> {
                task.run(null);
                return true;
              });
      return new Pending(this, task, CLOCK.schedule(firing, delay, unit));
    }

    @Override
    public Set<Timeout> stop() {
      return Set.of();
    }
  }

  private record Pending(Timer timer, TimerTask task, Future<?> future) implements Timeout {
    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }

  private static final class SharedScheduler implements Scheduler {
    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      return CLOCK.schedule(task, delay, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(
        Runnable task, long delay, long period, TimeUnit unit) {
      return CLOCK.scheduleAtFixedRate(task, delay, period, unit);
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(
        Runnable task, long delay, long period, TimeUnit unit) {
      return CLOCK.scheduleWithFixedDelay(task, delay, period, unit);
    }

    @Override
    public void shutdown() {}
  }
}
