package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.StoreMessage.Action;
import dev.tern.store.raft.wire.StoreMessage.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The requests for a group's leader. They leave in the order made, and each is sent once: retrying
 * is the caller's business. While no leader is known they wait, which paces those retries.
 */
final class LeaderRequests {
  private record Waiting(Request request, long sinceMs, Consumer<Result<Input>> done) {}

  private record Sent(ReplicaLiveness to, long atMs, Consumer<Result<Input>> done) {
    boolean isOverdue(long nowMs) {
      return nowMs - atMs > REPLY_TIMEOUT_MS || atMs <= to.peer().lostThroughMs();
    }
  }

  private static final int MAX_REQUESTS = 8192;
  private static final long MAX_WAITING_BYTES = 128 << 20;
  private static final long LEADERLESS_TIMEOUT_MS = 1500;

  /** Long, because the leader is known to live: asking a slow disk again only makes it slower. */
  private static final long REPLY_TIMEOUT_MS = 15_000;

  private final Loop loop;
  private final int group;
  private final LeaderFinder finder;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Long2ObjectLinkedOpenHashMap<Sent> sent = new Long2ObjectLinkedOpenHashMap<>();
  private long waitingBytes;
  private long nextId;

  LeaderRequests(Loop loop, int group, LeaderFinder finder) {
    this.loop = loop;
    this.group = group;
    this.finder = finder;
  }

  boolean idle() {
    return waiting.isEmpty() && sent.isEmpty();
  }

  void add(Action action, byte[] body, Consumer<Result<Input>> done) {
    if (waiting.size() + sent.size() >= MAX_REQUESTS || waitingBytes > MAX_WAITING_BYTES) {
      GroupClient.failSoon(loop, "too many requests are waiting for the store", done);
      return;
    }
    waiting.add(new Waiting(new Request(group, nextId++, action, body), loop.millis(), done));
    waitingBytes += body.length;
    flush();
  }

  /** Sends what waits. What the connection has no room for stays first in line. */
  void flush() {
    ReplicaLiveness leader = finder.leader();
    while (leader != null
        && !waiting.isEmpty()
        && leader.peer().send(waiting.getFirst().request())) {
      Waiting next = takeWaiting();
      leader.asked();
      leader.sending(next.request().body().length);
      sent.put(next.request().id(), new Sent(leader, loop.millis(), next.done()));
    }
    if (!waiting.isEmpty()) {
      finder.search();
    }
  }

  void replied(ReplicaReply reply) {
    Sent request = sent.remove(reply.id());
    if (request == null) {
      return;
    }
    request.to().replied();
    switch (reply.verdict()) {
      case DONE -> request.done().accept(new Result.Ok<>(new Input(reply.body())));
      case LATER -> GroupClient.failSoon(loop, reply.reason(), request.done());
      case NEVER, NO_VIEW -> GroupClient.failForGood(loop, reply.reason(), request.done());
      case ELSEWHERE -> {
        fail(request.done(), reply.reason());
        finder.depose(request.to());
      }
    }
  }

  /** Fails all that was sent to a node that is no longer taken for the leader. */
  void abandon(ReplicaLiveness leader) {
    List<Sent> abandoned = List.copyOf(sent.values());
    sent.clear();
    for (Sent request : abandoned) {
      request.to().excused();
      fail(request.done(), "the store's leader at " + leader.address() + " was lost");
    }
  }

  void tick() {
    long now = loop.millis();
    while (!sent.isEmpty() && sent.get(sent.firstLongKey()).isOverdue(now)) {
      Sent overdue = sent.removeFirst();
      overdue.to().excused();
      fail(overdue.done(), "the store's leader at " + overdue.to().address() + " did not answer");
    }
    while (!waiting.isEmpty() && now - waiting.getFirst().sinceMs() > LEADERLESS_TIMEOUT_MS) {
      fail(takeWaiting().done(), "no leader of the store can be reached");
    }
    flush();
  }

  private Waiting takeWaiting() {
    Waiting first = waiting.removeFirst();
    waitingBytes -= first.request().body().length;
    return first;
  }

  /** In a later turn, so that a caller which retries at once finds everything settled. */
  private void fail(Consumer<Result<Input>> done, String reason) {
    loop.execute(() -> done.accept(new Result.Failed<>(reason)));
  }
}
