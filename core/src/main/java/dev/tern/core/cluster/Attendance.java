package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.cluster.ClusterMessage.Report;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running host's side of the conversation with its coordinator, which may be itself. */
final class Attendance {
  private static final long LOAD_MS = 1000;
  private static final long SUMMON_MS = 400;
  private static final long EXTRA_HEARTBEAT_GAP_MS = 100;

  /** A host ticks with its heartbeat, and faster only as coordinator or while it has none. */
  private static final long COORDINATOR_TICK_MS = 100;

  private static final long SEARCH_TICK_MS = 50;

  /** Time for a connection within the region to be declined. */
  private static final long REDIAL_MS = 15;

  /** The ports and parts that {@link Membership} shares with this class. */
  record Parts(
      Loop loop,
      Network network,
      Store store,
      Directory directory,
      MembershipSettings settings,
      Member self,
      Chart chart,
      Abroad abroad) {}

  private final Parts parts;
  private final Loop loop;
  private final Address self;
  private final Chart chart;
  private final Tenant tenant;
  private final Holdings holdings;
  private final WakingClock clock;
  private final Election election;
  private @Nullable Coordinator coordinator;
  private Loop.@Nullable Timer timer;
  private boolean draining;
  private long coordinatorsTopology;
  private long inTouchAtMs;

  /** The same moment by the loop's clock, which a pause does not stop. */
  private long inTouchAtLoopMs;

  private long backInTouchAtMs = Long.MIN_VALUE;
  private long waryUntilMs = Pace.NEVER;
  private long beatAtMs = Pace.NEVER;
  private long extraBeatAtMs = Pace.NEVER;
  private long sampledAtMs = Pace.NEVER;
  private long summonedAtMs = Pace.NEVER;

  Attendance(Parts parts, Tenant tenant, Holdings holdings) {
    this.parts = parts;
    this.loop = parts.loop();
    this.self = parts.self().address();
    this.chart = parts.chart();
    this.tenant = tenant;
    this.holdings = holdings;
    this.clock = new WakingClock(loop);
    this.election = new Election(clock, parts.network(), parts.settings(), chart);
    this.inTouchAtMs = clock.nowMs();
    this.inTouchAtLoopMs = loop.millis();
  }

  /** The coordinator, if there is one that this host can vouch for. */
  @Nullable Office office() {
    return coordinator != null ? coordinator.office() : election.liveOffice();
  }

  /** Whether the coordinator says that no host is left to take shards. */
  boolean noVacancy() {
    Office office = office();
    return office != null && !office.vacancy();
  }

  boolean isolated() {
    return clock.since(inTouchAtMs) > Pace.ISOLATED_MS && chart.region() != 0;
  }

  boolean mayBeReplaced() {
    return loop.millis() - inTouchAtLoopMs > Pace.UNSURE_MS || loop.millis() < waryUntilMs;
  }

  long backInTouchAtMs() {
    return backInTouchAtMs;
  }

  private void wasInTouchAt(long atMs) {
    if (atMs > inTouchAtMs) {
      long silenceMs = loop.millis() - inTouchAtLoopMs;
      if (silenceMs > Pace.UNSURE_MS) {
        backInTouchAtMs = loop.millis();
      }
      if (silenceMs > Pace.UNSURE_MS && silenceMs > clock.since(inTouchAtMs)) {
        // What arrives first after a pause was sent before it. Newer news gets time to follow.
        waryUntilMs = loop.millis() + Pace.HEARTBEAT_MS;
      }
      inTouchAtMs = atMs;
      inTouchAtLoopMs = loop.millis() - clock.since(atMs);
    }
  }

  boolean draining() {
    return draining;
  }

  void drain() {
    draining = true;
    beat(List.of());
  }

  void tickSoon() {
    tickAfter(0);
  }

  private void tickAfter(long delayMs) {
    if (timer != null) {
      timer.cancel();
    }
    clock.wind(delayMs);
    timer = loop.scheduleMs(delayMs, this::tick);
  }

  private void tick() {
    clock.wind(0);
    try {
      attend();
    } finally {
      // A turn that fails must not end the heartbeats of a host that is still serving.
      boolean searching = coordinator == null && election.liveOffice() == null;
      tickAfter(
          searching
              ? SEARCH_TICK_MS
              : coordinator != null ? COORDINATOR_TICK_MS : Pace.HEARTBEAT_MS);
    }
  }

  private void attend() {
    if (loop.millis() - beatAtMs >= Pace.HEARTBEAT_MS - SEARCH_TICK_MS / 2) {
      beatAtMs = loop.millis();
      beat(sampleIfDue());
      parts.abroad().pingAll();
    }
    if (coordinator != null) {
      coordinate(coordinator);
    } else if (election.tick(!draining)) {
      stand();
    }
  }

  private List<Load> sampleIfDue() {
    if (loop.millis() - sampledAtMs < LOAD_MS - SEARCH_TICK_MS) {
      return List.of();
    }
    sampledAtMs = loop.millis();
    return holdings.sample(chart.topology().is(chart.region(), Topology.Standing.LEAVING));
  }

  private void stand() {
    if (election.backed()) {
      wasInTouchAt(clock.nowMs());
    }
    Coordinator reign =
        new Coordinator(
            loop,
            clock,
            parts.store(),
            parts.directory(),
            parts.settings(),
            chart,
            election.highestEpoch());
    coordinator = reign;
    reign.start(election.missing());
    beat(List.of());
    summon(reign);
  }

  private void coordinate(Coordinator reign) {
    if (reign.deposed() || reign.helpless()) {
      stepDown(reign);
      tell(reign.audience(), report(chart.known()));
      return;
    }
    reign.tick();
    wasInTouchAt(reign.inTouchAtMs());
    parts.abroad().scout();
    if (clock.since(summonedAtMs) >= SUMMON_MS) {
      summon(reign);
    }
  }

  private void summon(Coordinator reign) {
    summonedAtMs = clock.nowMs();
    tell(reign.absentees(), report(chart.known()));
  }

  private void stepDown(Coordinator reign) {
    reign.stop();
    coordinator = null;
    election.steppedDown(reign.office(), reign.reignMs(), reign.deposed());
  }

  /** As coordinator, passes a change of the chart on to every host. */
  void announce(Report report) {
    if (coordinator != null) {
      tell(coordinator.audience(), report);
    }
  }

  private void tell(List<Address> hosts, Report report) {
    hosts.stream()
        .filter(host -> !host.equals(self))
        .forEach(host -> parts.network().peer(host).send(report));
  }

  Report report(Known known) {
    return report(known, List.of());
  }

  private Report report(Known known, List<Assignment> abroad) {
    int outOfTouchMs = Math.clamp(clock.since(inTouchAtMs), 0, Integer.MAX_VALUE);
    return new Report(
        self, office(), outOfTouchMs, chart.topology().version(), chart.newsFor(known), abroad);
  }

  /** Asks the coordinator for news ahead of the next heartbeat. */
  void refresh() {
    Office office = election.liveOffice();
    if (office != null && coordinator == null) {
      extraBeat(office.holder());
    }
  }

  private void extraBeat(Address to) {
    if (loop.millis() - extraBeatAtMs >= EXTRA_HEARTBEAT_GAP_MS) {
      extraBeatAtMs = loop.millis();
      parts.network().peer(to).send(heartbeat(List.of()));
    }
  }

  private void beat(List<Load> loads) {
    Office office = election.office();
    if (coordinator != null) {
      coordinator.heard(heartbeat(loads));
    } else if (office != null && !office.holder().equals(self)) {
      parts.network().peer(office.holder()).send(heartbeat(loads));
    }
  }

  private Heartbeat heartbeat(List<Load> loads) {
    boolean deaf = isolated() && office() == null;
    News news =
        new News(chart.topology().version() > coordinatorsTopology ? chart.topology() : null, null);
    return new Heartbeat(
        parts.self(),
        chart.known(),
        news,
        draining,
        tenant.stalled(),
        deaf,
        loads,
        parts.abroad().wanted());
  }

  void heard(Heartbeat heartbeat) {
    chart.learn(heartbeat.news());
    if (coordinator != null) {
      coordinator.heard(heartbeat);
    }
    // Answered by address, not down the sender's connection, so that its death breaks one of ours.
    parts
        .network()
        .peer(heartbeat.from().address())
        .send(report(heartbeat.known(), parts.abroad().newerThan(heartbeat.wanted())));
  }

  void heard(Report report) {
    wasInTouchAt(clock.nowMs() - report.outOfTouchMs());
    Office theirs = report.office();
    if (theirs != null && theirs.holder().equals(report.from())) {
      heardCoordinator(theirs, report);
    } else {
      heardHost(theirs, report);
    }
    chart.learn(report.news());
    report.abroad().forEach(parts.abroad()::learn);
  }

  private void heardCoordinator(Office theirs, Report report) {
    if (coordinator != null) {
      if (!theirs.outranks(coordinator.office())) {
        return;
      }
      stepDown(coordinator);
    }
    coordinatorsTopology = report.topologyVersion();
    if (election.follow(theirs)) {
      beat(List.of());
    }
  }

  private void heardHost(@Nullable Office theirs, Report report) {
    if (coordinator == null) {
      boolean hadOne = election.liveOffice() != null;
      election.hearsay(report);
      if (hadOne && election.liveOffice() == null) {
        tickSoon();
      }
    }
    Office own = office();
    if (theirs != null
        && !theirs.holder().equals(self)
        && (own == null || (!own.holder().equals(theirs.holder()) && theirs.outranks(own)))) {
      extraBeat(theirs.holder());
    }
  }

  void disconnected(Address address) {
    if (coordinator == null) {
      if (election.disconnected(address)) {
        tickSoon();
      }
    } else if (coordinator.disconnected(address)) {
      tell(List.of(address), report(chart.known()));
      tickAfter(REDIAL_MS);
    }
  }
}
