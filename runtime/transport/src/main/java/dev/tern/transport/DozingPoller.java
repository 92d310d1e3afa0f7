package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a loop {@linkplain dev.tern.core.port.Loop#doze doze}. It then uses a second epoll set,
 * which has only the urgent sockets. Without epoll it never dozes. Use it only on its loop.
 */
final class DozingPoller extends ForwardingPoller {
  private static final Logger LOG = LoggerFactory.getLogger(DozingPoller.class);

  /** A longer turn is taken for a pause of the process. */
  private static final long LONGEST_TURN_NANOS = 10_000_000;

  /** Any more between two dozes might fill a socket's buffer, and so slow its sender. */
  private static final int MOST_READ_BYTES = 60 << 10;

  /** A turn that ends a little late costs less than one that ends early, and must sleep again. */
  private static final long OVERRUN_NANOS = 600_000;

  private static final long ALERT_NANOS = 1_000_000_000;

  final TurnMeter turns = new TurnMeter();

  private final Supplier<IoHandler> sets;
  private final Runnable dozeEnded;
  private final boolean epoll;

  /** By file descriptor. */
  private final Map<Integer, KnownSocket> sockets = new HashMap<>();

  /** Made at the first doze, since most loops have none. */
  private volatile @Nullable IoHandler urgentSet;

  /** How many were left when the closed ones were last forgotten. */
  private int openSockets;

  private PlainSocket.@Nullable Passage passage;
  private long readBytes;
  private long alertUntilNanos = System.nanoTime();
  private boolean dozing;
  private long dozeUntilNanos;
  private boolean catchingUp;
  private long wokeNanos;

  /** How long the first turn after a doze has lately taken. */
  private long catchUpNanos;

  DozingPoller(IoHandler all, Supplier<IoHandler> sets, Runnable dozeEnded) {
    super(all);
    this.dozeEnded = dozeEnded;
    this.sets = sets;
    this.epoll = all.isCompatible(EpollIoHandle.class);
  }

  /** Has this channel read even during a doze. */
  void wakeFor(Channel channel) {
    if (socketOf(channel) instanceof KnownSocket socket) {
      socket.urgent = true;
      socket.joinUrgentSet();
      // At once, for the number may soon be another socket's.
      channel.closeFuture().addListener(_ -> socket.leaveUrgentSet());
    }
  }

  /** See {@link ReadShortcut#reader}. */
  void readFirst(Channel channel, BooleanSupplier reader) {
    if (socketOf(channel) instanceof KnownSocket socket) {
      socket.channel.reader = reader;
    }
  }

  private @Nullable KnownSocket socketOf(Channel channel) {
    return channel instanceof UnixChannel unix && channel.isOpen()
        ? sockets.get(unix.fd().intValue())
        : null;
  }

  PlainSocket.Passage passage() {
    if (passage == null) {
      passage = new PlainSocket.Passage();
    }
    return passage;
  }

  /** No doze is prolonged, so all sockets are read between any two. */
  boolean doze(long nanos) {
    if (dozing || !epoll) {
      return dozing;
    }
    catchUpNanos -= catchUpNanos / 8;
    long lengthNanos = nanos - Math.max(0, catchUpNanos * 3 / 2 - OVERRUN_NANOS);
    long nowNanos = System.nanoTime();
    if (readBytes > MOST_READ_BYTES) {
      alertUntilNanos = nowNanos + Math.max(nanos, alertUntilNanos - nowNanos);
    }
    readBytes = 0;
    if (lengthNanos <= 0 || alertUntilNanos - nowNanos > 0) {
      return false;
    }
    if (urgentSet == null) {
      IoHandler set = sets.get();
      set.initialize();
      urgentSet = set;
      sockets.values().forEach(KnownSocket::joinUrgentSet);
    }
    dozing = true;
    dozeUntilNanos = nowNanos + lengthNanos;
    return true;
  }

  void read(int bytes) {
    readBytes += bytes;
  }

  /** Ignores requests to doze for a while. */
  void stayAlert() {
    alertUntilNanos = System.nanoTime() + ALERT_NANOS;
  }

  long dozeLeftNanos(long atNanos) {
    return dozing ? dozeUntilNanos - atNanos : 0;
  }

  void turnEnded() {
    long nowNanos = System.nanoTime();
    turns.turnEnded(nowNanos);
    if (catchingUp) {
      catchingUp = false;
      catchUpNanos += Math.min(nowNanos - wokeNanos, LONGEST_TURN_NANOS) / 8;
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle it)) {
      return super.register(handle);
    }
    int fd = it.fd().intValue();
    ReadShortcut channel = new ReadShortcut(it);
    IoRegistration registration = super.register(channel);
    if (sockets.size() > 2 * openSockets) {
      sockets.values().removeIf(known -> !known.inFullSet.isValid());
      openSockets = sockets.size();
    }
    sockets.put(fd, new KnownSocket(channel, registration));
    return registration;
  }

  @Override
  public int run(IoHandlerContext loop) {
    int handled = poll(loop);
    turns.pollEnded(System.nanoTime());
    return handled;
  }

  private int poll(IoHandlerContext loop) {
    if (!dozing || !(urgentSet instanceof IoHandler set)) {
      return super.run(turns.around(loop));
    }
    int handled =
        dozeUntilNanos - System.nanoTime() > 0
            ? set.run(turns.around(new ShortWait(loop, true, dozeUntilNanos)))
            : 0;
    wokeNanos = System.nanoTime();
    if (dozeUntilNanos - wokeNanos > 0) {
      return handled;
    }
    dozing = false;
    catchingUp = true;
    dozeEnded.run();
    return handled + super.run(turns.around(new ShortWait(loop, false, wokeNanos)));
  }

  /** Each set heeds this only while the loop sleeps on it. */
  @Override
  public void wakeup() {
    super.wakeup();
    if (urgentSet instanceof IoHandler set) {
      set.wakeup();
    }
  }

  @Override
  public void destroy() {
    super.destroy();
    if (urgentSet instanceof IoHandler set) {
      set.prepareToDestroy();
      set.destroy();
    }
  }

  /** The loop's own wait, cut short. */
  private record ShortWait(IoHandlerContext loop, boolean sleeps, long untilNanos)
      implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return sleeps && loop.canBlock();
    }

    @Override
    public long delayNanos(long nowNanos) {
      return Math.clamp(untilNanos - nowNanos, 0, loop.delayNanos(nowNanos));
    }

    /** Netty only compares it with the last, to see whether its timer is still right. */
    @Override
    public long deadlineNanos() {
      long nowNanos = System.nanoTime();
      return nowNanos + delayNanos(nowNanos);
    }
  }

  /** A socket of the full set, as the urgent set sees it. */
  private final class KnownSocket implements EpollIoHandle {
    private final ReadShortcut channel;
    private final IoRegistration inFullSet;
    private @Nullable IoRegistration inUrgentSet;
    boolean urgent;

    KnownSocket(ReadShortcut channel, IoRegistration inFullSet) {
      this.channel = channel;
      this.inFullSet = inFullSet;
    }

    void joinUrgentSet() {
      if (urgent && urgentSet instanceof IoHandler set) {
        try {
          inUrgentSet = set.register(this);
          inUrgentSet.submit(EpollIoOps.EPOLLIN);
        } catch (Exception e) {
          LOG.warn(
              "A node's messages may wait a few milliseconds; see fs.epoll.max_user_watches", e);
        }
      }
    }

    void leaveUrgentSet() {
      urgent = false;
      if (inUrgentSet != null) {
        inUrgentSet.cancel();
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void handle(IoRegistration from, IoEvent event) {
      channel.handle(inFullSet, event);
    }

    /** The full set closes it. */
    @Override
    public void close() {}
  }
}
