package dev.tern.server.http;

import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One loop's WebSockets. When the node stops, it sends them away a few at a time, so that they do
 * not all arrive at the other nodes at once. Use it only on its loop.
 */
final class OpenSockets {
  static final long SPREAD_MS = 8000;

  private static final long ROUND_MS = 10;
  private static final int LEAST_A_ROUND = 2;

  private final Loop loop;
  private final Set<SocketConnection> open = new LinkedHashSet<>();
  private final CompletableFuture<Void> gone = new CompletableFuture<>();
  private boolean stopping;

  OpenSockets(Loop loop) {
    this.loop = loop;
  }

  void add(SocketConnection socket) {
    open.add(socket);
    if (stopping) {
      loop.execute(socket::goAway);
    }
  }

  void remove(SocketConnection socket) {
    open.remove(socket);
    noteIfGone();
  }

  /** Completes once none is left. Any thread may call it. */
  CompletableFuture<Void> sendAway() {
    loop.execute(
        () -> {
          if (!stopping) {
            stopping = true;
            long aRound = Math.max(LEAST_A_ROUND, Math.ceilDiv(open.size(), SPREAD_MS / ROUND_MS));
            sendAway(new ArrayDeque<>(open), aRound);
            noteIfGone();
          }
        });
    return gone.copy();
  }

  private void sendAway(Queue<SocketConnection> left, long aRound) {
    for (int i = 0; i < aRound && !left.isEmpty(); i++) {
      left.remove().goAway();
    }
    if (!left.isEmpty()) {
      loop.scheduleMs(ROUND_MS, () -> sendAway(left, aRound));
    }
  }

  private void noteIfGone() {
    if (stopping && open.isEmpty()) {
      gone.complete(null);
    }
  }
}
