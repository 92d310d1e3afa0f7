package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.cluster.ListeningClock;
import dev.tern.core.cluster.Routes;
import dev.tern.core.cluster.WatcherDelays;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.watch.LargeValues;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The queries that one caller watches, and its {@link HostLease} with each host that has some. */
final class ClientWatches {
  private static final Answer NO_ROOM =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this node holds too many large watched values; close some watches");

  /** A gateway's loop may have a hundred thousand, and its calls must not wait for all. */
  private static final int ROUTED_A_TURN = 1024;

  /** To be asking for watches for longer is to be behind. */
  private static final long PROMPT_MS = 1000;

  final Loop loop;
  final ListeningClock listening;
  final Routes routes;
  final UpkeepPacer pacer;
  final BiConsumer<Request, Consumer<Answer>> queries;
  private final Network network;
  private final Map<WatchKey, SharedWatch> byQuestion = new HashMap<>();
  private final Long2ObjectLinkedOpenHashMap<SharedWatch> byId =
      new Long2ObjectLinkedOpenHashMap<>(2);
  private final Map<Address, HostLease> leaseOfHost = new HashMap<>();
  private final Long2ObjectOpenHashMap<HostLease> leaseOfId = new Long2ObjectOpenHashMap<>(2);
  private final LargeValues<SharedWatch> large = new LargeValues<>(shared -> shared.end(NO_ROOM));
  private Iterator<SharedWatch> unrouted = Collections.emptyIterator();
  private long routingSinceMs;
  private int listeners;
  private long valueBytes;
  private long mostValueBytes = Long.MAX_VALUE;

  ClientWatches(
      Loop loop,
      Network network,
      Routes routes,
      UpkeepPacer pacer,
      BiConsumer<Request, Consumer<Answer>> queries) {
    this.loop = loop;
    this.listening = new ListeningClock(loop);
    this.network = network;
    this.routes = routes;
    this.pacer = pacer;
    this.queries = queries;
  }

  int count() {
    return listeners;
  }

  void limitValues(long mostBytes) {
    mostValueBytes = mostBytes;
  }

  OpenWatch add(Request query, WatchCursor after, Consumer<Change> tell) {
    SharedWatch shared =
        byQuestion.computeIfAbsent(WatchKey.of(query), it -> new SharedWatch(this, it, query));
    byId.put(shared.id, shared);
    WatchListener listener = new WatchListener(shared, query.caller(), after, tell);
    shared.add(listener);
    listeners++;
    loop.execute(() -> shared.welcome(listener));
    return listener;
  }

  void receive(Change change) {
    if (leaseOfId.get(change.place().lease()) instanceof HostLease lease) {
      lease.take(change.place());
    }
    if (byId.get(change.watch()) instanceof SharedWatch shared) {
      shared.receive(change);
    }
  }

  void receive(CallMessage.Renewed renewed) {
    if (leaseOfId.get(renewed.place().lease()) instanceof HostLease lease) {
      lease.renewed(renewed.place());
    }
  }

  void routesChanged() {
    boolean idle = !unrouted.hasNext();
    unrouted = List.copyOf(byId.values()).iterator();
    if (idle) {
      routingSinceMs = loop.millis();
      routeSome();
    }
  }

  private void routeSome() {
    for (int i = 0; i < ROUTED_A_TURN && unrouted.hasNext(); i++) {
      unrouted.next().followOwner();
    }
    if (unrouted.hasNext()) {
      loop.scheduleMs(1, this::routeSome);
    } else {
      unrouted = Collections.emptyIterator();
    }
  }

  void disconnected(Address address) {
    if (leaseOfHost.get(address) instanceof HostLease lease) {
      end(lease);
      loop.scheduleMs(SharedWatch.RETRY_MS, () -> lease.watches.forEach(SharedWatch::await));
    }
  }

  void endAll(Answer failure) {
    List.copyOf(byId.values()).forEach(shared -> shared.end(failure));
  }

  HostLease leaseWith(Address host) {
    HostLease lease = leaseOfHost.get(host);
    if (lease == null) {
      lease = new HostLease(loop, host, network.peer(host), this::replace, this::isBehind);
      leaseOfHost.put(host, lease);
      leaseOfId.put(lease.id, lease);
    }
    return lease;
  }

  /** A host forgets a lease that has no watches, so that one must not be used again. */
  void leave(HostLease lease, SharedWatch shared) {
    if (!lease.hasEnded()) {
      pacer.charge();
      lease.unwatch(shared);
      if (lease.watches.isEmpty()) {
        end(lease);
      }
    }
  }

  /** Counts a watch's next value in place of its last, or else ends the watch and returns false. */
  boolean admitsValue(SharedWatch shared, int bytesBefore, int bytes) {
    if (bytes > bytesBefore && !large.makeRoom(bytes, () -> valueBytes > mostValueBytes)) {
      shared.end(NO_ROOM);
      return false;
    }
    valueBytes += bytes - bytesBefore;
    large.note(shared, bytes);
    return true;
  }

  void listenerLeft() {
    listeners--;
  }

  void remove(SharedWatch shared, int bytes) {
    byQuestion.remove(shared.question);
    byId.remove(shared.id);
    valueBytes -= bytes;
    large.note(shared, 0);
  }

  private boolean isBehind() {
    return listening.unbrokenMs() < WatcherDelays.COMEBACK_MS
        || pacer.backlogMs() > PROMPT_MS
        || (unrouted.hasNext() && loop.millis() - routingSinceMs > PROMPT_MS);
  }

  private void replace(HostLease lapsed) {
    end(lapsed);
    lapsed.watches.forEach(SharedWatch::await);
  }

  private void end(HostLease lease) {
    lease.end();
    leaseOfHost.remove(lease.host);
    leaseOfId.remove(lease.id);
  }
}
