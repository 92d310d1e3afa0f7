package dev.tern.server.http;

import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One loop's WebSockets. It looks at each now and then, and at many in one turn, since waking for
 * one costs more than writing to it. When the node stops or its region has left, it sends them away
 * a few at a time, so that they do not all arrive at the other nodes at once. Use it only on its
 * loop.
 */
final class OpenSockets {
  static final long LOOK_EVERY_MS = 20_000;

  private static final long LEAST_GAP_MS = 100;
  private static final long SPREAD_MS = 8000;

  private static final long ROUND_MS = 10;
  private static final int LEAST_A_ROUND = 2;

  private final Loop loop;

  /** With the time of each one's next look, the earliest first. */
  private final Object2LongLinkedOpenHashMap<SocketConnection> open =
      new Object2LongLinkedOpenHashMap<>();

  private final CompletableFuture<Void> gone = new CompletableFuture<>();
  private boolean stopping;
  private boolean looking;
  private int leftRegion;

  OpenSockets(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call it. A node with no store may come to serve a later region of its name. */
  OpenSockets closingOnceLeft(Routes routes) {
    Runnable look =
        () -> {
          if (routes.region() != leftRegion
              && routes.topology().is(routes.region(), Topology.Standing.LEFT)) {
            leftRegion = routes.region();
            sendAllAway(SocketConnection::leaveWithRegion);
          }
        };
    loop.execute(() -> routes.onChange(() -> loop.execute(look)));
    return this;
  }

  void add(SocketConnection socket) {
    open.put(socket, loop.millis() + LOOK_EVERY_MS);
    if (!looking) {
      look();
    }
    if (stopping) {
      loop.execute(socket::goAway);
    }
  }

  void remove(SocketConnection socket) {
    open.removeLong(socket);
    noteIfGone();
  }

  /** Completes once none is left. Any thread may call it. */
  CompletableFuture<Void> sendAway() {
    loop.execute(
        () -> {
          if (!stopping) {
            stopping = true;
            sendAllAway(SocketConnection::goAway);
            noteIfGone();
          }
        });
    return gone.copy();
  }

  private void sendAllAway(Consumer<SocketConnection> how) {
    long aRound = Math.max(LEAST_A_ROUND, Math.ceilDiv(open.size(), SPREAD_MS / ROUND_MS));
    sendAway(new ArrayDeque<>(open.keySet()), aRound, how);
  }

  private void sendAway(Queue<SocketConnection> left, long aRound, Consumer<SocketConnection> how) {
    for (int i = 0; i < aRound && !left.isEmpty(); i++) {
      how.accept(left.remove());
    }
    if (!left.isEmpty()) {
      loop.scheduleMs(ROUND_MS, () -> sendAway(left, aRound, how));
    }
  }

  private void look() {
    long nowMs = loop.millis();
    while (!open.isEmpty() && open.getLong(open.firstKey()) <= nowMs) {
      SocketConnection due = open.firstKey();
      open.putAndMoveToLast(due, nowMs + LOOK_EVERY_MS);
      due.look();
    }
    looking = !open.isEmpty();
    if (looking) {
      loop.scheduleMs(Math.max(LEAST_GAP_MS, open.getLong(open.firstKey()) - nowMs), this::look);
    }
  }

  private void noteIfGone() {
    if (stopping && open.isEmpty()) {
      gone.complete(null);
    }
  }
}
