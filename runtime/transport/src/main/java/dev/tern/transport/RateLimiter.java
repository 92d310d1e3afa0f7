package dev.tern.transport;

import dev.tern.api.Identity;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.call.Role;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's clients to their {@link RateLimits}. A subject pays for what it asks. An address
 * pays only for what no subject answers for, so the players behind it do not add up. Any thread may
 * use it.
 */
public final class RateLimiter {
  /** Which of the {@link RateLimits} a client has gone past. */
  public enum Limit {
    SUBJECT_CALLS,
    STRANGER_REQUESTS,
    STRANGER_CONNECTIONS
  }

  private static final Logger LOG = LoggerFactory.getLogger(RateLimiter.class);
  private static final long REPORT_EVERY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int BURST_S = 1;

  /** Short, because handshakes are dear. A crowd of players gets in on refunds, not on this. */
  private static final int CONNECTION_BURST_S = 1;

  /** A subject pays this many times what its address is given back, since it is only one client. */
  private static final int SUBJECT_CONNECTION_UNITS = 4;

  /** Above this rate of calls, the bounds on upkeep grow with it. */
  private static final int USUAL_SUBJECT_CALLS = 60;

  private static final int SUBJECT_BURST_CALLS = 50;
  private static final long TRY_EVERY_MS = 50;

  /** They end before a dialler gives up. */
  private static final int MOST_TRIES = 40;

  private static final int MOST_NODE_ADDRESSES = 4096;

  final RateTable subjects;
  final RateTable strangers;
  private final RateTable connections;
  private final Map<ClientUpkeep, RateTable> upkeep = new EnumMap<>(ClientUpkeep.class);
  private final RateLimits rates;
  private final int mostWaiting;
  private final TrafficCounters traffic;
  private final Set<String> nodeDoors = ConcurrentHashMap.newKeySet();
  private final AtomicLong reportedNanos = new AtomicLong(System.nanoTime() - REPORT_EVERY_NANOS);

  /** Only the accepting thread uses it. */
  private int waiting;

  RateLimiter(RateLimits rates, int mostWaiting, TrafficCounters traffic) {
    this.mostWaiting = mostWaiting;
    this.rates = rates;
    this.traffic = traffic;
    this.subjects =
        new RateTable(rates.subjectCalls(), subjectBurst(rates.subjectCalls()), System::nanoTime);
    this.strangers = new RateTable(rates.strangerRequests(), BURST_S, System::nanoTime);
    this.connections =
        new RateTable(rates.strangerConnections(), CONNECTION_BURST_S, System::nanoTime);
    long scale = Math.max(rates.subjectCalls(), USUAL_SUBJECT_CALLS);
    for (ClientUpkeep kind : ClientUpkeep.values()) {
      int aSecond = Math.clamp(kind.aSecond() * scale / USUAL_SUBJECT_CALLS, 1, Integer.MAX_VALUE);
      upkeep.put(kind, new RateTable(aSecond, kind.burstS(), System::nanoTime));
    }
  }

  /** Counts one message of a subject's upkeep, unless that is used up. */
  boolean takeUpkeep(ClientUpkeep kind, Identity caller) {
    RateTable table = Objects.requireNonNull(upkeep.get(kind));
    return table.take(table.bucketOf(caller.subject()), 1);
  }

  /** A burst runs ahead of others' calls, so at a high rate it is less than a second's worth. */
  private static Duration subjectBurst(int callsASecond) {
    return Duration.ofMillis(Math.clamp(1000L * SUBJECT_BURST_CALLS / callsASecond, 250, 1000));
  }

  /**
   * Passes on a channel that was just accepted, before any byte of it is read. One too many waits
   * for its turn, and is closed if that does not come.
   */
  void arrive(Channel channel, Consumer<Channel> arrivals) {
    String door = doorOf(channel);
    int bucket = connections.bucketOf(door);
    if (isProxy(channel) || nodeDoors.contains(door) || connections.take(bucket, 1)) {
      arrivals.accept(channel);
    } else {
      waitForTurn(channel, bucket, MOST_TRIES, arrivals);
    }
  }

  private void waitForTurn(Channel channel, int bucket, int tries, Consumer<Channel> arrivals) {
    if (tries == 0 || waiting >= mostWaiting) {
      report(Limit.STRANGER_CONNECTIONS, ConnectionLimiter.Client.strangerAt(channel).name());
      channel.unsafe().closeForcibly();
      return;
    }
    waiting++;
    channel
        .parent()
        .eventLoop()
        .schedule(() -> {}, TRY_EVERY_MS, TimeUnit.MILLISECONDS)
        .addListener(
            waited -> {
              waiting--;
              if (!waited.isSuccess() || !channel.parent().isOpen()) {
                channel.unsafe().closeForcibly();
              } else if (connections.take(bucket, 1)) {
                arrivals.accept(channel);
              } else {
                waitForTurn(channel, bucket, tries - 1, arrivals);
              }
            });
  }

  /** Moves the cost of a connection from its address to its subject, if that can bear it. */
  void refund(Channel channel, Identity caller) {
    if (Role.SERVICE.isHeldBy(caller)
        || connections.take(
            connections.bucketOf("subject " + caller.subject()), SUBJECT_CONNECTION_UNITS)) {
      connections.charge(connections.bucketOf(doorOf(channel)), -1);
    }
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
    return ConnectionLimiter.Client.strangerAt(channel).name()
        + " to "
        + channel.parent().localAddress();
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
