package dev.tern.core.watch;

import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.call.Silences;
import dev.tern.core.cluster.ListeningClock;
import dev.tern.core.cluster.WatcherDelays;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leases that callers keep with one host. A watch lasts as long as its lease, so a quiet one
 * costs no message.
 *
 * <p>A renewal is confirmed only while every message of the lease has come, once and in order, and
 * each of its watches is in its shard. Otherwise the caller, which is told of a gap, starts another
 * lease, and asks for all its watches again. So both ends agree on what is watched, or soon will.
 *
 * <p>Who has fallen silent is judged here, by the {@link Silences} of the renewals. So it makes no
 * difference whether a client falls silent, or its gateway, or one after the other. Silence counts
 * only while this host listens, and a gateway that is known to be behind gets longer.
 */
public final class CallerLeases {
  private static final long SWEEP_MS = 500;

  /**
   * A watch that is closed counts as silent for at least this long, so that {@code left} is never
   * late.
   */
  private static final long GOODBYE_MS = 1000;

  /** A message that is later than this was held up by more than a lost packet. */
  private static final long HELD_UP_MS = 1500;

  /** How much longer a caller may be silent that was behind when it was last heard. */
  private static final long PATIENCE_MS = 12_000;

  private final Loop loop;
  private final WatcherDelays delays;
  private final ListeningClock listening;

  /** The longest unrenewed comes first. None is empty. */
  private final Long2ObjectLinkedOpenHashMap<Lease> leases = new Long2ObjectLinkedOpenHashMap<>();

  /** The leases that have late watchers. */
  private final Set<Lease> withLate = new LinkedHashSet<>();

  private boolean sweeping;

  CallerLeases(Loop loop, WatcherDelays delays) {
    this.loop = loop;
    this.delays = delays;
    this.listening = delays.listening();
  }

  /** Takes a request, and returns what is to be done with its shard, or with none. */
  public Consumer<@Nullable StandingQueries> await(Peer from, Await await) {
    Lease lease = leases.get(await.place().lease());
    if (lease == null) {
      lease = new Lease(await.place().lease(), from);
      leases.put(lease.id, lease);
      sweepLater();
    }
    lease.take(from, await.place());
    if (await.audience().silentMs() > 0) {
      lease.noteIfRenewalIsHeldUp();
    }
    Leased watcher = lease.watchers.get(await.watch());
    if (watcher == null || !watcher.question.equals(await.question())) {
      watcher = new Leased(lease, await);
      if (lease.watchers.put(watcher.id, watcher) instanceof Leased replaced) {
        replaced.close();
      }
    }
    watcher.noteSilence(await.audience().silentMs());
    lease.entering++;
    Leased asking = watcher;
    return topics -> asking.enter(topics, await);
  }

  public void unwatch(Peer from, CallMessage.Unwatch unwatch) {
    if (leases.get(unwatch.place().lease()) instanceof Lease lease) {
      lease.take(from, unwatch.place());
      if (lease.watchers.get(unwatch.watch()) instanceof Leased watcher) {
        watcher.leave(loop.millis() - Math.max(unwatch.silentMs(), GOODBYE_MS));
      }
    }
  }

  public void renew(Peer from, CallMessage.Renew renew) {
    Lease lease = leases.get(renew.place().lease());
    Silences silences = renew.silences();
    boolean behind = silences.behind();
    if (lease != null) {
      lease.take(from, renew.place());
      behind |= lease.delayMs(silences) > HELD_UP_MS;
      lease.behind = behind;
    }
    if (behind) {
      delays.note();
    }
    if (lease == null || lease.broken) {
      from.send(new CallMessage.Renewed(renew.place().declined()));
      return;
    }
    leases.getAndMoveToLast(lease.id);
    lease.renewedAtMs = loop.millis();
    lease.everRenewed = true;
    if (lease.entering == 0) {
      from.send(new CallMessage.Renewed(lease.nextPlace()));
    }
    lease.take(silences);
  }

  private void sweepLater() {
    if (!sweeping && !leases.isEmpty()) {
      sweeping = true;
      listening.keepRunning();
      loop.schedule(LeasePlace.inRoundsNanos(SWEEP_MS, loop.nanos()), this::sweep);
    }
  }

  private void sweep() {
    // First, so that a sweep that fails is not the last.
    sweeping = false;
    sweepLater();
    List<Lease> unrenewed = new ArrayList<>();
    for (Lease lease : leases.values()) {
      if (listening.since(lease.renewedAtMs) <= Silences.GONE_MS - Silences.LATE_MS) {
        break;
      }
      unrenewed.add(lease);
    }
    for (Lease lease : unrenewed) {
      if (lease.behind && listening.since(lease.renewedAtMs) < PATIENCE_MS) {
        // Its watchers whose shards have moved get as long as those here.
        delays.note();
      }
      lease.review();
      if (lease.silentMs(lease.renewedAtMs) > Await.FORGOTTEN_AFTER_MS) {
        List.copyOf(lease.watchers.values()).forEach(Leased::close);
      }
    }
    for (Lease lease : List.copyOf(withLate)) {
      List.copyOf(lease.late).forEach(Leased::review);
    }
    withLate.removeIf(it -> it.late.isEmpty());
  }

  private final class Lease {
    final long id;
    final Long2ObjectLinkedOpenHashMap<Leased> watchers = new Long2ObjectLinkedOpenHashMap<>(2);
    Peer caller;
    long renewedAtMs = loop.millis();
    long received;
    long sent;

    /** How many requests wait for their shard to open. */
    int entering;

    /** Whether the caller may believe in other watches than these. That is never undone. */
    boolean broken;

    /** All its watchers showed life at this time or later, but for those who are late. */
    long aliveAtMs = renewedAtMs;

    final Set<Leased> late = new LinkedHashSet<>(0);

    /** Whether that is too long ago. */
    boolean silent;

    /** Whether its caller, or the way from there, was slow when it was last heard. */
    boolean behind;

    boolean everRenewed;

    /** When its caller began it, plus the least time that a message has taken. */
    long beganAtMs = renewedAtMs;

    Lease(long id, Peer caller) {
      this.id = id;
      this.caller = caller;
    }

    void take(Peer from, LeasePlace place) {
      caller = from;
      broken |= place.number() != ++received;
    }

    /** The measure creeps, for the two clocks may drift apart. */
    long delayMs(Silences silences) {
      long seemsBegunAtMs = loop.millis() - silences.leaseAgeMs();
      beganAtMs = Math.min(beganAtMs + 1, seemsBegunAtMs);
      return seemsBegunAtMs - beganAtMs;
    }

    /**
     * A gateway's renewal waits behind the watches that it asked for before. Those of a new lease
     * may be in any other here, where they seem silent until this host has read that far.
     */
    void noteIfRenewalIsHeldUp() {
      if (loop.millis() - renewedAtMs > LeasePlace.RENEW_MS + HELD_UP_MS) {
        behind = true;
        delays.note();
        if (!everRenewed && !broken) {
          listening.missedSince(renewedAtMs);
        }
      }
    }

    long silentMs(long sinceMs) {
      return listening.since(sinceMs)
          - (behind ? Math.min(listening.since(renewedAtMs), PATIENCE_MS) : 0);
    }

    boolean isTooOld(long signAtMs) {
      return silentMs(signAtMs) > Silences.GONE_MS;
    }

    LeasePlace nextPlace() {
      return new LeasePlace(id, ++sent);
    }

    void take(Silences silences) {
      aliveAtMs = loop.millis() - silences.longestMs();
      List<Leased> wereLate = List.copyOf(late);
      late.clear();
      for (Silences.Late it : silences.late()) {
        if (watchers.get(it.watch()) instanceof Leased watcher) {
          watcher.noteSilence(it.silentMs());
        }
      }
      wereLate.forEach(Leased::review);
      review();
    }

    void review() {
      if (silent != isTooOld(aliveAtMs)) {
        silent = !silent;
        List.copyOf(watchers.values()).forEach(Leased::review);
      }
    }
  }

  private final class Leased extends Watcher {
    final Lease lease;

    /** The last sign of life that was told of this watcher alone. */
    private long toldAliveAtMs;

    private boolean present;

    Leased(Lease lease, Await first) {
      super(first);
      this.lease = lease;
    }

    void enter(@Nullable StandingQueries topics, Await await) {
      if (lease.watchers.get(id) == this) {
        if (topics != null) {
          present = showsLife();
          topics.await(this, await, await.audience());
        } else {
          send(Change.ending(id, StandingQueries.NOT_HERE));
          close();
        }
      }
      lease.entering--;
    }

    void noteSilence(int silentMs) {
      toldAliveAtMs = loop.millis() - silentMs;
      if (silentMs > 0) {
        lease.late.add(this);
        withLate.add(lease);
      }
    }

    void review() {
      if (present != showsLife()) {
        present = !present;
        if (topic != null) {
          topic.reviewPresence(this);
        }
      }
    }

    private boolean showsLife() {
      return !lease.silent && !lease.isTooOld(aliveAtMs());
    }

    void close() {
      leave(aliveAtMs());
    }

    @Override
    void send(Change change) {
      lease.caller.send(change.at(lease.nextPlace()));
    }

    @Override
    void dropped() {
      lease.late.remove(this);
      if (lease.watchers.remove(id, this) && lease.watchers.isEmpty()) {
        leases.remove(lease.id, lease);
      }
    }

    /** Its caller has left the lease, unless the other watcher came of a message that was late. */
    @Override
    void replaced() {
      lease.broken = true;
      super.replaced();
    }

    @Override
    boolean isPresent() {
      return present;
    }

    @Override
    long aliveAtMs() {
      return lease.late.contains(this) ? toldAliveAtMs : Math.max(toldAliveAtMs, lease.aliveAtMs);
    }
  }
}
