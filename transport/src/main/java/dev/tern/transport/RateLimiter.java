package dev.tern.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's clients to their {@link Rates}. A subject pays for what it asks. An address pays
 * only for what no subject answers for, so the players behind it do not add up. Any thread may use
 * it.
 */
public final class RateLimiter {
  /** Which of the {@link Rates} a client has gone past. */
  public enum Limit {
    SUBJECT_CALLS,
    STRANGER_REQUESTS,
    STRANGER_CONNECTIONS
  }

  private static final Logger LOG = LoggerFactory.getLogger(RateLimiter.class);
  private static final long REPORT_EVERY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int BURST_S = 4;

  /** Long, because all who are behind one address connect at once when a node has gone. */
  private static final int CONNECTION_BURST_S = 20;

  private static final long WAIT_MS = 1000;
  private static final int MOST_WAITING = 2048;
  private static final int MOST_NODE_ADDRESSES = 4096;

  final RateTable subjects;
  final RateTable strangers;
  private final RateTable connections;
  private final Rates rates;
  private final Traffic traffic;
  private final Set<String> nodeDoors = ConcurrentHashMap.newKeySet();
  private final AtomicLong reportedNanos = new AtomicLong(System.nanoTime() - REPORT_EVERY_NANOS);

  /** Only the accepting thread uses it. */
  private int waiting;

  RateLimiter(Rates rates, Traffic traffic) {
    this.rates = rates;
    this.traffic = traffic;
    this.subjects = new RateTable(rates.subjectCalls(), BURST_S, System::nanoTime);
    this.strangers = new RateTable(rates.strangerRequests(), BURST_S, System::nanoTime);
    this.connections =
        new RateTable(rates.strangerConnections(), CONNECTION_BURST_S, System::nanoTime);
  }

  /**
   * Passes on a channel that was just accepted, before any byte of it is read. One too many waits,
   * and then has a second chance. Closing it at once would only bring the next one sooner.
   */
  void arrive(Channel channel, Consumer<Channel> arrivals) {
    if (mayEnter(channel)) {
      arrivals.accept(channel);
      return;
    }
    report(Limit.STRANGER_CONNECTIONS, Crowd.Client.strangerAt(channel).name());
    if (waiting == MOST_WAITING) {
      channel.unsafe().closeForcibly();
      return;
    }
    waiting++;
    channel
        .parent()
        .eventLoop()
        .schedule(() -> {}, WAIT_MS, TimeUnit.MILLISECONDS)
        .addListener(
            waited -> {
              waiting--;
              if (waited.isSuccess() && channel.parent().isOpen() && mayEnter(channel)) {
                arrivals.accept(channel);
              } else {
                channel.unsafe().closeForcibly();
              }
            });
  }

  private boolean mayEnter(Channel channel) {
    String door = doorOf(channel);
    return isProxy(channel)
        || nodeDoors.contains(door)
        || connections.take(connections.bucketOf(door), 1);
  }

  /** Gives an address back what a connection cost it. */
  void refund(Channel channel) {
    connections.charge(connections.bucketOf(doorOf(channel)), -1);
  }

  /**
   * Stops limiting connections to this port from a node's address. Dials that time out while this
   * node is paused or cold prove nothing, and must not keep the next ones out.
   */
  void exemptNode(Channel channel) {
    if (nodeDoors.size() < MOST_NODE_ADDRESSES) {
      nodeDoors.add(doorOf(channel));
    }
  }

  boolean isProxy(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress it && rates.isProxy(it);
  }

  /** Each port counts apart, so that a flood of HTTP keeps no node out. */
  private static String doorOf(Channel channel) {
    return Crowd.Client.strangerAt(channel).name() + " to " + channel.parent().localAddress();
  }

  void report(Limit limit, String client) {
    traffic.throttled(limit).increment();
    long last = reportedNanos.get();
    long now = System.nanoTime();
    if (now - last >= REPORT_EVERY_NANOS && reportedNanos.compareAndSet(last, now)) {
      LOG.warn(
          "Slowing {}, which is past its limit of {}; if it speaks for many players, see [limits] in docs/security.md",
          client,
          limit);
    }
  }
}
