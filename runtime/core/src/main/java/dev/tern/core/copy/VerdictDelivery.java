package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.SendPacer;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes a copy's verdicts to the clients that made the updates, and to whoever else has asked. */
final class VerdictDelivery {
  /** Slow enough that no client is kept long from its new calls. */
  static final int BYTES_A_MS = 32 << 10;

  /** What a verdict weighs beyond its payload, by the work that it is for a client. */
  private static final int VERDICT_BYTES = 8;

  /** What a run holds beyond its payloads until it is sent. */
  private static final int RUN_BYTES = 200;

  private static final int MAX_WATCHERS = 16;
  private static final int WATCHED_UPDATE_BYTES = 160;

  private record Unsent(VerdictRun run, @Nullable ClientVerdicts account) {}

  private final Shard shard;
  private final ActorId id;
  private final ViewGate gate;
  private final SendPacer conveyor;
  private final UnheardVerdicts unheard;
  private final Map<CallId, List<Peer>> watchers = new HashMap<>();

  /** The keys by which the watchers of pooled updates know them. */
  private final Map<CallId, CallId> keys = new HashMap<>(0);

  private int numberedWatchers;
  private List<Unsent> unsent = new ArrayList<>();
  private boolean held;

  VerdictDelivery(Shard shard, ActorId id, ViewGate gate, UnheardVerdicts unheard) {
    this.unheard = unheard;
    this.gate = gate;
    this.shard = shard;
    this.id = id;
    this.conveyor = new SendPacer(shard, BYTES_A_MS);
  }

  long weightBytes() {
    return (long) WATCHED_UPDATE_BYTES * watchers.size();
  }

  UnheardVerdicts unheard() {
    return unheard;
  }

  /** Sends one update's verdict to a peer, when it comes. */
  void watch(CallId call, Peer peer) {
    unheard.heardFrom(peer);
    List<Peer> peers = watchers.computeIfAbsent(call, _ -> new ArrayList<>(1));
    numberedWatchers += peers.isEmpty() && !call.named() ? 1 : 0;
    if (!peers.contains(peer)) {
      peers.add(peer);
    }
    if (peers.size() > MAX_WATCHERS) {
      peers.removeFirst();
    }
  }

  /** The same for a pooled update, to a peer that has asked by its key. */
  void watch(CallId number, CallId key, Peer peer) {
    keys.put(number, key);
    watch(number, peer);
  }

  /** Queues a run until the next {@link #release}. A named update has no account. */
  void add(VerdictRun run, @Nullable ClientVerdicts account) {
    if (run.first().named() && !watchers.containsKey(run.first())) {
      unheard.unsent(id, run.first(), run.verdictOn(run.start()));
    }
    shard.tracking().take(RUN_BYTES + run.payloads().length);
    unsent.add(new Unsent(run, account));
  }

  /** While they are held, {@link #release} sends nothing. */
  void hold(boolean holds) {
    held = holds;
  }

  boolean held() {
    return held;
  }

  /** Sends what is queued once the open batch is confirmed. */
  void release() {
    if (unsent.isEmpty() || held) {
      return;
    }
    List<Unsent> released = unsent;
    unsent = new ArrayList<>();
    gate.hold(() -> send(released));
  }

  /** The copy stays awake meanwhile, or its next activation's verdicts would pass these. */
  private void send(List<Unsent> released) {
    released.forEach(it -> conveyor.add(weightBytes(it.run()), () -> deliver(it)));
    if (conveyor.isBehind()) {
      conveyor.add(0, gate.pinCopy());
    }
  }

  private void deliver(Unsent it) {
    shard.tracking().take(-RUN_BYTES - it.run().payloads().length);
    if (shard.exit().mayBeFenced()) {
      it.run().forEach((call, _) -> takeWatchers(call)); // Their callers will ask again.
      return;
    }
    if (it.account() instanceof ClientVerdicts account && account.peer != null) {
      account.peer.send(new CallMessage.Verdicts(id, it.run()));
    }
    if (it.account() == null || numberedWatchers > 0) {
      it.run().forEach(this::tellWatchers);
    }
  }

  private void tellWatchers(CallId call, Answer verdict) {
    CallId known = keys.getOrDefault(call, call);
    for (Peer peer : takeWatchers(call)) {
      peer.send(new CallMessage.Verdict(id, known, verdict));
      unheard.sent(peer, id, call, verdict);
    }
  }

  private List<Peer> takeWatchers(CallId call) {
    List<Peer> peers = watchers.remove(call);
    keys.remove(call);
    numberedWatchers -= peers == null || call.named() ? 0 : 1;
    return peers == null ? List.of() : peers;
  }

  private static int weightBytes(VerdictRun run) {
    return run.payloads().length + VERDICT_BYTES * (run.count() + 4);
  }
}
