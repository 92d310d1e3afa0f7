package dev.tern.local.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One direction of one connection: holds what its source sent until the link would have delivered
 * it. The end of the stream travels like any byte. Source and sink share one event loop.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
  /** How often a sender tries a cut link again, as TCP's retransmission timer would. */
  static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  /** The most in flight, like a TCP window. Past it the sender's own socket fills up. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** The longest queue in front of a capped link, like a router's buffer. */
  private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(20);

  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);

  private record Flight(ByteBuf bytes, long arrivalNanos, boolean last) {}

  private final Link link;
  private final Channel source;
  private final Channel sink;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private long heldBytes;
  private boolean backlogged;
  private boolean timerSet;
  private boolean stalled;

  Pipe(Link link, Channel source, Channel sink) {
    this.link = link;
    this.source = source;
    this.sink = sink;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    send((ByteBuf) message, false);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    send(Unpooled.EMPTY_BUFFER, true);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
    source.close();
  }

  /** Queues bytes behind all earlier ones, so one late packet holds up the stream, as in TCP. */
  void send(ByteBuf bytes, boolean last) {
    long nowNanos = System.nanoTime();
    int size = bytes.readableBytes();
    long departureNanos = link.departureNanos(size, nowNanos);
    flights.add(
        new Flight(
            bytes, departureNanos + link.flightNanos(size, ThreadLocalRandom.current()), last));
    heldBytes += size;
    if (!backlogged && departureNanos - nowNanos > BACKLOG_NANOS) {
      backlogged = true;
      after(
          departureNanos - nowNanos - BACKLOG_NANOS / 2,
          () -> {
            backlogged = false;
            paceSource();
          });
    }
    paceSource();
    if (!timerSet) {
      deliverIn(flights.getFirst().arrivalNanos - nowNanos);
    }
  }

  private void deliver() {
    timerSet = false;
    if (link.isCut() && sink.isActive()) {
      stalled = true;
      deliverIn(RETRY_NANOS);
    } else if (stalled) {
      // What the cut swallowed has to cross the link again.
      stalled = false;
      deliverIn(link.flightNanos(0, ThreadLocalRandom.current()));
    } else {
      deliverArrivals();
    }
  }

  private void deliverArrivals() {
    // Timers fire up to a tick late. Going half a tick early makes up for part of that.
    long nowNanos = System.nanoTime() + TICK_NANOS / 2;
    while (!flights.isEmpty() && flights.getFirst().arrivalNanos <= nowNanos) {
      Flight flight = flights.removeFirst();
      int size = flight.bytes.readableBytes();
      sink.write(flight.bytes)
          .addListener(
              flight.last
                  ? ChannelFutureListener.CLOSE
                  : (ChannelFutureListener)
                      written -> {
                        if (written.isSuccess()) {
                          link.delivered(size);
                        }
                        heldBytes -= size;
                        paceSource();
                      });
    }
    sink.flush();
    if (!flights.isEmpty()) {
      deliverIn(flights.getFirst().arrivalNanos - nowNanos + TICK_NANOS / 2);
    }
  }

  private void deliverIn(long nanos) {
    timerSet = true;
    after(nanos - TICK_NANOS / 2, this::deliver);
  }

  private void after(long nanos, Runnable task) {
    var _ = source.eventLoop().schedule(task, nanos, NANOSECONDS);
  }

  private void paceSource() {
    source.config().setAutoRead(!backlogged && heldBytes < WINDOW_BYTES);
  }
}
