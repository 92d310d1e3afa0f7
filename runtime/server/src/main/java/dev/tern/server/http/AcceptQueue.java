package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.core.port.Loop;
import dev.tern.transport.BareSocket;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The connections that one loop has yet to take. It takes a few in each turn, so a crowd comes in
 * no faster than it is served. A loop that is behind would be late with its refusals too, so the
 * accepting thread refuses the calls that have waited too long. All else is passed on even then.
 */
final class AcceptQueue {
  /** Gives a channel to the loop, with what has been read of it. Either thread may call it. */
  interface Taker {
    void take(Channel channel, long acceptedAtMs, byte[] start);
  }

  private record Waiting(Channel channel, long acceptedAtMs) {}

  private static final int TAKEN_A_TURN = 16;
  private static final long LOOK_EVERY_MS = 50;
  private static final int START_BYTES = 16 << 10;
  private static final byte[] NOTHING = {};

  private final Loop loop;
  private final Runnable onRefusal;
  private final Taker taker;
  private final Deque<Waiting> waiting = new ConcurrentLinkedDeque<>();
  private final AtomicBoolean taking = new AtomicBoolean();

  /** These three are the accepting thread's. */
  private final ByteBuffer start = ByteBuffer.allocateDirect(START_BYTES);

  private final ByteBuffer refusal = closing(LoadShedder.BEHIND);
  private boolean looking;

  AcceptQueue(Loop loop, Runnable onRefusal, Taker taker) {
    this.onRefusal = onRefusal;
    this.loop = loop;
    this.taker = taker;
  }

  /** On the accepting thread. */
  void add(Channel channel) {
    waiting.addLast(new Waiting(channel, loop.millis()));
    if (taking.compareAndSet(false, true)) {
      loop.execute(this::takeSome);
    }
    if (!looking) {
      lookLater(channel.parent());
    }
  }

  /** Has the loop take all that still wait, once the port is closed. */
  CompletableFuture<Void> drain() {
    return CompletableFuture.runAsync(this::takeAll, loop::execute);
  }

  private void takeAll() {
    while (waiting.pollFirst() instanceof Waiting next) {
      taker.take(next.channel(), next.acceptedAtMs(), NOTHING);
    }
  }

  /** The newest first, for they have most time left. */
  private void takeSome() {
    for (int i = 0; i < TAKEN_A_TURN && waiting.pollLast() instanceof Waiting next; i++) {
      taker.take(next.channel(), next.acceptedAtMs(), NOTHING);
    }
    // A timer runs only after the sockets have been read.
    loop.scheduleMs(1, this::turnEnded);
  }

  private void turnEnded() {
    taking.set(false);
    if (!waiting.isEmpty() && taking.compareAndSet(false, true)) {
      takeSome();
    }
  }

  private void lookLater(Channel port) {
    looking = true;
    port.eventLoop().schedule(() -> look(port), LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
  }

  private void look(Channel port) {
    long dueMs = loop.millis() - LoadShedder.REFUSE_FROM_MS;
    while (waiting.peekFirst() instanceof Waiting oldest && oldest.acceptedAtMs() <= dueMs) {
      if (waiting.removeFirstOccurrence(oldest)) {
        refuseOrPassOn(oldest);
      }
    }
    looking = false;
    if (!waiting.isEmpty()) {
      lookLater(port);
    }
  }

  private void refuseOrPassOn(Waiting late) {
    try {
      BareSocket.read(late.channel(), start.clear());
      byte[] bytes = new byte[start.flip().remaining()];
      start.get(bytes);
      if (!isCall(new String(bytes, ISO_8859_1))) {
        taker.take(late.channel(), late.acceptedAtMs(), bytes);
        return;
      }
      BareSocket.write(late.channel(), refusal);
    } catch (IOException _) {
      // The client has gone.
    }
    late.channel().unsafe().closeForcibly();
    onRefusal.run();
  }

  private static boolean isCall(String request) {
    return request.startsWith("POST /v1/actors/") || request.startsWith("GET /v1/receipts/");
  }

  private static ByteBuffer closing(Response response) {
    StringBuilder head =
        new StringBuilder("HTTP/1.1 " + response.code() + " Too Many Requests\r\n");
    head.append("Content-Type: " + response.contentType() + "\r\n")
        .append("Content-Length: " + response.body().length + "\r\n")
        .append("Access-Control-Allow-Origin: *\r\n")
        .append("Cache-Control: no-store\r\nConnection: close\r\n\r\n");
    return ByteBuffer.allocateDirect(head.length() + response.body().length)
        .put(head.toString().getBytes(ISO_8859_1))
        .put(response.body())
        .flip();
  }
}
