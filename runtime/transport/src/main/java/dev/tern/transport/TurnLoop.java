package dev.tern.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A Netty event loop that says when a turn (reads, then timers and tasks) has ended. */
final class TurnLoop extends SingleThreadIoEventLoop {
  /** Tasks that keep adding tasks give way to the network and the timers after this long. */
  private static final long TASK_SLICE_MS = 2;

  private static final long STOP_WITHIN_MS = 5000;
  private static final long NO_TIMER = -1;

  final TurnPace pace = new TurnPace(System.nanoTime());

  private final TimerSlack slack = new TimerSlack();
  private final Runnable turnEnded;

  /** A loop that never dozes. */
  TurnLoop(String name, IoHandlerFactory ioHandlers, Runnable turnEnded) {
    this(name, ioHandlers, turnEnded, () -> {});
  }

  TurnLoop(String name, IoHandlerFactory ioHandlers, Runnable turnEnded, Runnable dozeEnded) {
    super(
        null,
        daemon(name),
        loop ->
            new DozingPoller(
                ioHandlers.newHandler(loop),
                () -> EpollIoHandler.newFactory().newHandler(loop),
                dozeEnded),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_SLICE_MS);
    this.turnEnded = turnEnded;
  }

  private static ThreadFactory daemon(String name) {
    return body -> {
      Thread thread = new FastThreadLocalThread(body, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  DozingPoller poller() {
    return (DozingPoller) ioHandler();
  }

  /** Netty would only try to log what ends a loop, and leave the process running without it. */
  @Override
  protected void run() {
    try {
      super.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      throw e;
    }
  }

  /**
   * Gives timers and tasks as long as the sockets have just had. A slice alone would starve them on
   * a loop that is behind, and among them are the deadlines and the responses.
   */
  @Override
  protected int runIo() {
    if (!hasTasks()) {
      long waitNanos = pace.waitNanos(System.nanoTime());
      if (waitNanos > 0) {
        LockSupport.parkNanos(waitNanos);
      }
      return super.runIo(); // It may sleep, and nothing is behind.
    }
    long beganNanos = System.nanoTime();
    int handled = super.runIo();
    long owedNanos = System.nanoTime() - beganNanos - TimeUnit.MILLISECONDS.toNanos(TASK_SLICE_MS);
    if (owedNanos > 0) {
      runAllTasks(owedNanos);
    }
    return handled;
  }

  /**
   * As {@link #schedule}, which may oversleep by {@link TimerSlack#SLACK_NANOS} or a doze, but does
   * not.
   */
  Future<?> scheduleExactly(Runnable task, long delayNanos) {
    long dueNanos = ticker().nanoTime() + delayNanos;
    Future<?> timer = schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    if (inEventLoop()) {
      slack.keepExact(dueNanos, timer);
    } else {
      execute(() -> slack.keepExact(dueNanos, timer));
    }
    return timer;
  }

  @Override
  protected long deadlineNanos() {
    long dueNanos = super.deadlineNanos();
    return dueNanos == NO_TIMER ? NO_TIMER : dueNanos + slack.afterNanos(dueNanos, 0);
  }

  @Override
  protected long delayNanos(long nowNanos) {
    long delayNanos = super.delayNanos(nowNanos);
    return delayNanos == 0
        ? 0
        : delayNanos
            + slack.afterNanos(
                super.deadlineNanos(), poller().dozeLeftNanos(nowNanos + delayNanos));
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    turnEnded.run();
    poller().turnEnded();
  }

  /** Closes the loop's channels, and waits for its thread to end unless called on it. */
  void stop() {
    Future<?> stopped = shutdownGracefully(0, STOP_WITHIN_MS, TimeUnit.MILLISECONDS);
    if (!inEventLoop()) {
      stopped.awaitUninterruptibly(STOP_WITHIN_MS);
    }
  }
}
