package dev.tern.server.sight;

import dev.tern.core.cluster.Membership;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.host.Host;
import dev.tern.core.port.Address;
import dev.tern.core.shard.HostStats;
import dev.tern.core.sight.HotActors;
import dev.tern.core.state.ActorFailures;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.transport.Endpoint;
import dev.tern.transport.TrafficCounters;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps one host loop's last few minutes, so that whoever comes to look after something went wrong
 * sees it begin. Use it only on that loop.
 */
public final class MetricsHistory {
  /** The loop at one instant. */
  record Reading(
      MembershipStatus view,
      long actors,
      long deadLetters,
      long stuckTasks,
      List<HotActors.Spot> hottest,
      List<MetricsInterval> history) {}

  private static final long FAILURE_SHOWN_MS = 5 * 60_000;

  private final Endpoint loop;
  private final Membership membership;
  private final StoreAdapters stores;
  private final Host host;
  private final long threadId = Thread.currentThread().threadId();
  private final ArrayDeque<MetricsInterval> history = new ArrayDeque<>();
  private MetricsInterval totals;
  private List<HotActors.Spot> hottest = List.of();

  /** It starts by itself. */
  public MetricsHistory(Endpoint loop, Membership membership, StoreAdapters stores, Host host) {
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
  Stream<ClusterOverview.Quarantined> bans() {
    return host.quarantine().bans().stream()
        .map(
            it ->
                new ClusterOverview.Quarantined(
                    it.id(), host.quarantine().describe(it), it.sinceMs()));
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
        host.stuckTaskCount(),
        hottest,
        history.stream().skip(Math.max(0, history.size() - periods)).toList());
  }

  /** A timer that fires a little early must not end the same period twice. */
  private void awaitNextPeriod() {
    loop.scheduleMs(
        MetricsInterval.MS * 5 / 4 - (loop.wallMs() + MetricsInterval.MS / 4) % MetricsInterval.MS,
        this::endPeriod);
  }

  private void endPeriod() {
    awaitNextPeriod();
    MetricsInterval latest = readTotals();
    history.add(latest.since(totals));
    totals = latest;
    if (history.size() > MetricsInterval.KEPT) {
      history.remove();
    }
    hottest = host.meters().nextPeriod();
  }

  private MetricsInterval readTotals() {
    HostStats stats = host.stats();
    return new MetricsInterval(
        (loop.wallMs() + MetricsInterval.MS / 4) / MetricsInterval.MS - 1,
        stats.count(HostStats.Event.CALL) - stats.count(HostStats.Event.CALL_FROM_ABROAD),
        stats.count(HostStats.Event.CALL_REFUSED) + stats.count(HostStats.Event.CALL_IN_DOUBT),
        // They are counted for the whole node.
        loop.id() == 0 ? TrafficCounters.of(loop).failedCalls().sum() : 0,
        stats.backlog(),
        HistogramCounts.of(host.meters().latencies().values()),
        HistogramCounts.of(List.of(stats.commits())),
        HistogramCounts.of(stats.confirmations().values()));
  }
}
