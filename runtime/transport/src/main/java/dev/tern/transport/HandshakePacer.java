package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lets the strangers on one loop begin their handshakes a few in each round. A round lasts as long
 * as the node's slowest loop lags, so a crowd comes in no faster than it is served, and those who
 * wait have cost next to nothing.
 *
 * <p>There are no places to hold. A connection waits here only once it has asked in full, and only
 * once: what has been let in is finished at once. The newest goes first, since its client has most
 * patience left. Use it only on its loop.
 */
public final class HandshakePacer {
  /** Longer than any of Tern's clients waits, so only one that never gives up is sent away. */
  static final long LONGEST_WAIT_MS = 10_000;

  /** A thousand a second, on a node that keeps up. */
  private static final long LEAST_NANOS_EACH = 1_000_000;

  /** Beyond the round's room, so that whoever poses as a prober takes nothing from the rest. */
  private static final int PROBES_A_ROUND = 2;

  private static final AttributeKey<Boolean> LET_IN = AttributeKey.valueOf("tern-let-in");

  private record Waiting(long sinceNanos, Runnable begin) {}

  private final EventExecutor loop;
  private final LongSupplier lagNanos;
  private final int mostARound;
  private final ProberAddresses probers;

  /** The port's {@link ConnectionLimiter} bounds them, since one that closes is withdrawn. */
  private final SequencedMap<Channel, Waiting> waiting = new LinkedHashMap<>();

  private int begun;
  private int probes;

  HandshakePacer(
      EventExecutor loop, LongSupplier lagNanos, int mostARound, ProberAddresses probers) {
    this.probers = probers;
    this.loop = loop;
    this.lagNanos = lagNanos;
    this.mostARound = mostARound;
  }

  /** Runs it now if this round has room, or the channel has been let in before. */
  public void submit(Channel channel, Runnable begin) {
    if (channel.hasAttr(LET_IN)) {
      begin.run();
    } else if (begun < mostARound) {
      letIn(channel, begin);
    } else if (probes < PROBES_A_ROUND && probers.has(channel)) {
      probes++;
      letIn(channel, begin);
    } else {
      waiting.put(channel, new Waiting(loop.ticker().nanoTime(), begin));
      channel.closeFuture().addListener(_ -> waiting.remove(channel));
    }
  }

  /** Says that a channel has brought a probe, so that the next from its address need not wait. */
  public void noteProbe(Channel channel) {
    probers.add(channel);
  }

  private void letIn(Channel channel, Runnable begin) {
    if (begun++ == 0) {
      long roundNanos = Math.max(mostARound * LEAST_NANOS_EACH, lagNanos.getAsLong());
      loop.schedule(this::nextRound, roundNanos, TimeUnit.NANOSECONDS);
    }
    channel.attr(LET_IN).set(true);
    begin.run();
  }

  private void nextRound() {
    begun = 0;
    probes = 0;
    long oldestNanos = loop.ticker().nanoTime() - TimeUnit.MILLISECONDS.toNanos(LONGEST_WAIT_MS);
    while (!waiting.isEmpty() && waiting.firstEntry().getValue().sinceNanos - oldestNanos < 0) {
      waiting.pollFirstEntry().getKey().close();
    }
    while (begun < mostARound && !waiting.isEmpty()) {
      Map.Entry<Channel, Waiting> newest = waiting.pollLastEntry();
      if (hasHungUp(newest.getKey())) {
        newest.getKey().close();
      } else {
        letIn(newest.getKey(), newest.getValue().begin);
      }
    }
  }

  static boolean hasHungUp(Channel channel) {
    return channel instanceof DuplexChannel it && it.isInputShutdown();
  }
}
