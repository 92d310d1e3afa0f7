package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Does the arithmetic of players' handshakes and tokens on a quarter of the cores, so that a crowd
 * that reconnects holds up neither the loops nor the dials between nodes.
 *
 * <p>What has begun is finished first. Of the rest the newest goes first, since its client has most
 * patience left, and a probe need not wait behind the crowd. A connection has one step here at a
 * time, so their limit bounds the queue.
 */
public final class HandshakeQueue {
  public static final HandshakeQueue PLAYERS =
      new HandshakeQueue(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private static final int PURGE_EVERY = 1024;

  /**
   * Between the handshakes that a thread begins, since each also brings work for a loop. A node of
   * four cores then takes half of what another could hold in 30 s.
   */
  private static final long LEAST_GAP_NANOS = 500_000;

  private static final ThreadLocal<long[]> BEGAN_NANOS =
      ThreadLocal.withInitial(() -> new long[] {System.nanoTime() - LEAST_GAP_NANOS});

  /** The lowest rank goes first. */
  private record Step(long rank, Channel channel, Runnable work)
      implements Runnable, Comparable<Step> {
    boolean abandoned() {
      return !channel.isOpen();
    }

    @Override
    public void run() {
      if (rank > 0 && channel instanceof DuplexChannel it && it.isInputShutdown()) {
        channel.close();
      } else if (!abandoned()) {
        if (rank > 0) {
          long[] beganNanos = BEGAN_NANOS.get();
          LockSupport.parkNanos(beganNanos[0] + LEAST_GAP_NANOS - System.nanoTime());
          beganNanos[0] = System.nanoTime();
        }
        work.run();
      }
    }

    @Override
    public int compareTo(Step other) {
      return Long.compare(rank, other.rank);
    }
  }

  private final AtomicLong steps = new AtomicLong();
  private final ThreadPoolExecutor threads;

  public HandshakeQueue(int count) {
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("tern-tls-web-", 0).daemon().factory());
  }

  /** For the steps of one channel's TLS handshake. */
  public Executor handshakeOf(Channel channel) {
    AtomicBoolean begun = new AtomicBoolean();
    return work -> add(begun.getAndSet(true), channel, work);
  }

  /** For a later step, such as the check of a token. It is dropped if its channel closes first. */
  public void finish(Channel channel, Runnable work) {
    add(true, channel, work);
  }

  private void add(boolean begun, Channel channel, Runnable work) {
    long serial = steps.incrementAndGet();
    if (serial % PURGE_EVERY == 0) {
      threads.getQueue().removeIf(it -> ((Step) it).abandoned());
    }
    threads.execute(
        new Step(begun ? Long.MIN_VALUE + serial : Long.MAX_VALUE - serial, channel, work));
  }
}
