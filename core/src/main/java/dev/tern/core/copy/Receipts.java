package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.sequencer.Verdicts;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Outcomes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides what became of a region's updates of one actor, and tells those who wait to know. */
final class Receipts {
  /**
   * Bounds the turn that one {@link CallMessage.Track} takes. The client asks again for the rest.
   */
  private static final int VERDICTS_A_TRACK = 32_768;

  /**
   * A few bytes from a client can name any number of lost updates, and each takes twelve in the
   * copy's header. Beyond this many, more are rejected only as floors rise or clients expire.
   */
  private static final int MOST_LOST = 2_000_000;

  private static final int VERDICTS_A_TURN = 2048;

  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int JOURNAL_WAIT_MS = 1000;

  private static final int MAX_WATCHERS = 16;

  private final Shard shard;
  private final ActorId id;
  private final QueuedIds queued;
  private Outcomes outcomes = new Outcomes();

  private final Long2ObjectOpenHashMap<Peer> clients = new Long2ObjectOpenHashMap<>(2);
  private final Map<CallId, List<Peer>> watchers = new HashMap<>();

  /** Verdicts that leave once the copy is next saved. */
  private List<CallMessage.Verdict> unsent = new ArrayList<>();

  /** How many updates have an answer that waits for the journal. */
  private int unanswered;

  Receipts(Shard shard, ActorId id, QueuedIds queued) {
    this.shard = shard;
    this.id = id;
    this.queued = queued;
  }

  void restore(Outcomes stored) {
    outcomes = stored;
  }

  Outcomes outcomes() {
    return outcomes;
  }

  byte[] key(CallId call) {
    return Keys.memory(id, shard.site().cluster().region(), call);
  }

  /** Sends this client's verdicts to its latest connection. */
  void follow(long client, Peer peer) {
    clients.put(client, peer);
  }

  /**
   * Gives an update its tentative answer. A named one may be sent again by anyone, and if this host
   * died unjournaled the next could not tell the repeat from a new update. So its answer waits for
   * the journal, unless the store is so slow that serving on matters more.
   */
  void issue(Attempt attempt, Answer tentative, long issuedAtS) {
    CallId call = attempt.call().id();
    if (call.named()) {
      watch(call, attempt.from());
    }
    if (!call.named() || shard.storeSlow()) {
      attempt.answer(tentative, issuedAtS);
      return;
    }
    attempt.expose();
    unanswered++;
    shard.afterCommit(() -> unanswered--);
    answerOnceJournaled(attempt, tentative, issuedAtS);
  }

  /**
   * Answers a query. A view must not show an update whose own answer waits, and may yet be retried.
   */
  void show(Attempt query, Answer answer) {
    if (unanswered > 0 && answer instanceof Answer.Tentative && !shard.storeSlow()) {
      answerOnceJournaled(query, answer, 0);
    } else {
      query.answer(answer);
    }
  }

  private void answerOnceJournaled(Attempt attempt, Answer tentative, long issuedAtS) {
    Loop.Timer patience =
        shard
            .site()
            .loop()
            .scheduleMs(
                JOURNAL_WAIT_MS,
                () -> {
                  if (!shard.closed() && !shard.site().cluster().mayBeReplaced()) {
                    attempt.answer(tentative, issuedAtS);
                  }
                });
    shard.afterCommit(
        () -> {
          patience.cancel();
          attempt.answer(tentative, issuedAtS);
        });
  }

  /** Sends one update's verdict to a peer. */
  void watch(CallId call, Peer peer) {
    List<Peer> peers = watchers.computeIfAbsent(call, _ -> new ArrayList<>(1));
    if (!peers.contains(peer)) {
      peers.add(peer);
    }
    if (peers.size() > MAX_WATCHERS) {
      peers.removeFirst();
    }
  }

  /**
   * What became of an update that is not queued and has no memory, or null if it left no trace.
   * {@code version} is the copy's.
   */
  @Nullable Answer outcomeOf(UpdateReceipt receipt, long version) {
    CallId call = receipt.id();
    Answer outcome = call.named() ? null : outcomes.find(call);
    if (outcome != null) {
      return outcome;
    }
    if (!Estate.recent(receipt.issuedAtS(), shard.clockS())) {
      return Estate.FORGOTTEN;
    }
    boolean taken = !call.named() && call.sequence() < outcomes.floor(call.client());
    return taken ? new Answer.Confirmed(version, null) : null;
  }

  /** Records the ends of a page of updates. The copy must be saved afterwards. */
  void decide(Verdicts page) {
    page.forEach((_, call, method, verdict) -> decide(call, method, verdict));
  }

  private void decide(CallId call, int method, Answer verdict) {
    // A confirmed numbered update needs no memory: a floor above it, and no rejection, say as much.
    if (call.named() || verdict instanceof Answer.Rejected) {
      shard.memories().keep(key(call), method, verdict);
    }
    if (!call.named()) {
      queued.remove(call);
      outcomes.add(call, verdict, shard.clockS());
    }
    unsent.add(new CallMessage.Verdict(id, call, verdict));
  }

  /** Whether there is room to record more lost updates now. Whoever asked will ask again. */
  boolean mayLose() {
    if (outcomes.lostCount() >= MOST_LOST) {
      forgetExpired();
    }
    return outcomes.lostCount() < MOST_LOST && shard.backlog() == null;
  }

  /**
   * Rejects an update that no epoch journaled, so that a late repeat of it cannot be accepted
   * either.
   */
  void lose(CallId call, int method) {
    shard.site().stats().add(Stats.Event.UPDATE_LOST);
    decide(call, method, Estate.LOST);
  }

  /** Queues the verdicts that a client asks for, and returns whether the copy must be saved. */
  boolean track(CallMessage.Track track, Peer from) {
    follow(track.client(), from);
    if (track.onlyFloor()) {
      outcomes.raiseFloor(track.client(), track.from(), shard.clockS());
      return true;
    }
    int before = unsent.size();
    long sequence = Math.max(track.from(), outcomes.floor(track.client()));
    boolean remembered = Estate.recent(track.issuedAtS(), shard.clockS());
    boolean mayLose = mayLose();
    for (int steps = 0; sequence <= track.to() && steps < VERDICTS_A_TRACK; steps++) {
      CallId call = CallId.numbered(track.client(), sequence);
      long endOfRun = queued.endOfRun(call);
      Answer outcome = endOfRun == sequence ? outcomes.find(call) : null;
      if (outcome != null) {
        unsent.add(new CallMessage.Verdict(id, call, outcome));
      }
      if (outcome != null || endOfRun != sequence) {
        // A client is forgotten all at once, and never while it has an update queued. So if this
        // update is known, every later one that was journaled is known too, however old.
        remembered = true;
      } else if (!mayLose) {
        break;
      } else if (Collections.binarySearch(track.except(), sequence) < 0) {
        loseOrForget(call, remembered);
      }
      sequence = Math.max(endOfRun, sequence + 1);
    }
    return unsent.size() > before;
  }

  /**
   * Drops the outcomes of clients that have long been silent and await nothing, and excess results.
   */
  void forgetExpired() {
    outcomes.forgetExpired(shard.clockS(), queued::hasAny);
    outcomes.shedResults();
  }

  private void loseOrForget(CallId call, boolean remembered) {
    if (remembered) {
      lose(call, 0);
      return;
    }
    // Kept, or once the client's floor had passed the update, its receipt would read as confirmed.
    Answer unknown = new Answer.InDoubt("the client was away for longer than outcomes are kept");
    shard.memories().keep(key(call), 0, unknown);
    unsent.add(new CallMessage.Verdict(id, call, unknown));
  }

  /** The task that delivers the verdicts queued so far. */
  Runnable takeUnsent() {
    List<CallMessage.Verdict> verdicts = unsent;
    unsent = new ArrayList<>();
    return () -> deliverFrom(verdicts, 0);
  }

  /** A few at a time, so that neither this loop nor a client's is long away from new calls. */
  private void deliverFrom(List<CallMessage.Verdict> verdicts, int start) {
    int end = Math.min(verdicts.size(), start + VERDICTS_A_TURN);
    verdicts.subList(start, end).forEach(this::deliver);
    if (end < verdicts.size()) {
      shard.schedule(1, () -> deliverFrom(verdicts, end));
    }
  }

  private void deliver(CallMessage.Verdict verdict) {
    Peer client = verdict.id().named() ? null : clients.get(verdict.id().client());
    if (client != null) {
      client.send(verdict);
    }
    List<Peer> peers = watchers.isEmpty() ? null : watchers.remove(verdict.id());
    if (peers != null) {
      peers.forEach(peer -> peer.send(verdict));
    }
  }
}
