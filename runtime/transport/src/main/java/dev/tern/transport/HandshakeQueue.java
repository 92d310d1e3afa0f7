package dev.tern.transport;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Does the arithmetic of handshakes and tokens, which takes as long as hundreds of calls, beside
 * the loops. Each kind of caller has threads of its own, so that no crowd holds up another kind.
 *
 * <p>What has begun is finished first. Of the rest the newest goes first, since its client has most
 * patience left. A connection has one step here at a time, so their limit bounds the queue.
 */
public final class HandshakeQueue {
  private static final int QUARTER = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  /** For the HTTP port. */
  public static final HandshakeQueue PLAYERS = new HandshakeQueue("web", QUARTER);

  /** For the clients of a node's own port, and for the nodes that dial it. */
  static final HandshakeQueue CLIENTS = new HandshakeQueue("cli", QUARTER);

  static final HandshakeQueue NODES = new HandshakeQueue("node", 2);

  /** For this process's own dials. */
  static final HandshakeQueue DIALS = new HandshakeQueue("dial", 2);

  private static final int PURGE_EVERY = 1024;

  /** The lowest rank goes first. */
  private record Step(long rank, Channel channel, Runnable work)
      implements Runnable, Comparable<Step> {
    boolean abandoned() {
      return !channel.isOpen();
    }

    @Override
    public void run() {
      if (rank > 0 && HandshakePacer.hasHungUp(channel)) {
        channel.close();
      } else if (!abandoned()) {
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
    this("web", count);
  }

  private HandshakeQueue(String name, int count) {
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("tern-tls-" + name + "-", 0).daemon().factory());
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
