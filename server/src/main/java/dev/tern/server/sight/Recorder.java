package dev.tern.server.sight;

import dev.tern.core.cluster.Membership;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.host.Host;
import dev.tern.core.port.Address;
import dev.tern.core.shard.Stats;
import dev.tern.core.sight.Heat;
import dev.tern.core.state.ActorFailures;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.transport.Endpoint;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps one host loop's last few minutes, so that whoever comes to look after something went wrong
 * sees it begin. Use it only on that loop.
 */
public final class Recorder {
  /** The loop at one instant. */
  record Reading(
      MembershipStatus view,
      long actors,
      long deadLetters,
      List<Heat.Spot> hottest,
      List<Period> history) {}

  private static final long FAILURE_SHOWN_MS = 5 * 60_000;

  private final Endpoint loop;
  private final Membership membership;
  private final StoreAdapters stores;
  private final Host host;
  private final long threadId = Thread.currentThread().threadId();
  private final ArrayDeque<Period> history = new ArrayDeque<>();
  private Period totals;
  private List<Heat.Spot> hottest = List.of();

  /** It starts by itself. */
  public Recorder(Endpoint loop, Membership membership, StoreAdapters stores, Host host) {
    this.loop = loop;
    this.membership = membership;
    this.stores = stores;
    this.host = host;
    this.totals = readTotals();
    awaitNextPeriod();
  }

  Endpoint loop() {
    return loop;
  }

  Host host() {
    return host;
  }

  /** Unlike the rest, this may be called on any thread. */
  Stream<ActorFailures.Count> recentFailures() {
    return host.failures().counts().stream()
        .filter(it -> loop.wallMs() - it.lastAtMs() < FAILURE_SHOWN_MS);
  }

  /** Any thread may ask. */
  Stream<Overview.Quarantined> bans() {
    return host.quarantine().bans().stream()
        .map(it -> new Overview.Quarantined(it.id(), host.quarantine().describe(it), it.sinceMs()));
  }

  long threadId() {
    return threadId;
  }

  MembershipStatus view() {
    return membership.status();
  }

  List<Address> storeNodes() {
    return stores.knownNodes();
  }

  Reading read(int periods) {
    return new Reading(
        view(),
        host.actorsInMemory(),
        host.deadLetters(),
        hottest,
        history.stream().skip(Math.max(0, history.size() - periods)).toList());
  }

  /** A timer that fires a little early must not end the same period twice. */
  private void awaitNextPeriod() {
    loop.scheduleMs(
        Period.MS * 5 / 4 - (loop.wallMs() + Period.MS / 4) % Period.MS, this::endPeriod);
  }

  private void endPeriod() {
    awaitNextPeriod();
    Period latest = readTotals();
    history.add(latest.since(totals));
    totals = latest;
    if (history.size() > Period.KEPT) {
      history.remove();
    }
    hottest = host.meters().nextPeriod();
  }

  private Period readTotals() {
    Stats stats = host.stats();
    return new Period(
        (loop.wallMs() + Period.MS / 4) / Period.MS - 1,
        stats.count(Stats.Event.CALL),
        stats.count(Stats.Event.CALL_REFUSED) + stats.count(Stats.Event.CALL_IN_DOUBT),
        stats.backlog(),
        Buckets.of(host.meters().latencies().values()),
        Buckets.of(List.of(stats.commits())),
        Buckets.of(stats.confirmations().values()));
  }
}
