package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Ask;
import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Lease;
import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.cluster.ClusterMessage.Relay;
import dev.tern.core.cluster.ClusterMessage.Report;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A running host's side of the conversation with its coordinator, which may be itself. */
final class MembershipAgent {
  private static final long SUMMON_MS = 400;
  private static final long EXTRA_HEARTBEAT_GAP_MS = 100;

  /** A host ticks with its heartbeat; faster as coordinator, next in line, or while it has none. */
  private static final long COORDINATOR_TICK_MS = 100;

  private static final long SEARCH_TICK_MS = 50;

  /** Time for a connection within the region to be declined. */
  private static final long REDIAL_MS = 15;

  private final MembershipContext parts;
  private final Loop loop;
  private final Address self;
  private final ClusterView chart;
  private final ShardHost tenant;
  private final LoadSamples samples;
  private final BuildGate gate;
  private final PauseAwareClock clock;
  private final SilenceLimits limits;
  private final CoordinatorElection election;
  private final HeartbeatRoute uplink;
  private final HeartbeatRelay deputy;
  private final IsolationDetector touch;
  private @Nullable Coordinator coordinator;
  private Loop.@Nullable Timer timer;
  private boolean draining;
  private boolean withdrawn;
  private long coordinatorsTopology;
  private long dropDueInMs;
  private long beatAtMs = MembershipTimeouts.NEVER;
  private long extraBeatAtMs = MembershipTimeouts.NEVER;
  private long summonedAtMs = MembershipTimeouts.NEVER;
  private long timeToldAtMs = MembershipTimeouts.NEVER;

  MembershipAgent(
      MembershipContext parts, ShardHost tenant, AssignmentApplier holdings, BuildGate gate) {
    this.gate = gate;
    this.parts = parts;
    this.loop = parts.loop();
    this.self = parts.self().address();
    this.chart = parts.chart();
    this.tenant = tenant;
    this.samples = new LoadSamples(loop, chart, holdings, tenant);
    this.clock = new PauseAwareClock(loop);
    this.limits = SilenceLimits.ofLoop(parts.settings());
    this.election = new CoordinatorElection(clock, parts.network(), parts.settings(), chart);
    this.uplink = new HeartbeatRoute(loop, parts.network(), parts.self(), limits.areShort());
    this.deputy = new HeartbeatRelay(loop, clock, parts.network(), self, chart, election);
    this.touch = new IsolationDetector(loop, clock);
  }

  /** The coordinator, if there is one that this host can vouch for. */
  @Nullable CoordinatorInfo office() {
    return coordinator != null ? coordinator.office() : election.liveOffice();
  }

  /** Whether the coordinator says that no host is left to take shards. */
  boolean noVacancy() {
    CoordinatorInfo office = office();
    return office != null && !office.vacancy();
  }

  boolean isolated() {
    return touch.silenceMs() > MembershipTimeouts.ISOLATED_MS && chart.region() != 0;
  }

  IsolationDetector touch() {
    return touch;
  }

  /** The names of the nodes that are slow, which only the coordinator knows. */
  List<String> slowNodes() {
    return coordinator == null ? List.of() : coordinator.slowNodes();
  }

  boolean draining() {
    return draining;
  }

  void drain() {
    draining = true;
    beat(List.of());
  }

  /** Has its shards go to other hosts, which find out for themselves whether their store is old. */
  void withdraw() {
    withdrawn = true;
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
      tickAfter(untilNextTickMs());
    }
  }

  /** A deadline is met when it falls due, and not at the regular tick after it. */
  private long untilNextTickMs() {
    if (coordinator != null) {
      return dropDueInMs <= 0 ? REDIAL_MS : Math.min(dropDueInMs, COORDINATOR_TICK_MS);
    }
    if (election.liveOffice() == null) {
      return Math.min(election.dueInMs(), SEARCH_TICK_MS);
    }
    return election.nextInLine()
        ? Math.min(COORDINATOR_TICK_MS, limits.heartbeatMs())
        : limits.heartbeatMs();
  }

  private void attend() {
    if (loop.millis() - beatAtMs >= MembershipTimeouts.HEARTBEAT_MS - SEARCH_TICK_MS / 2) {
      beatAtMs = loop.millis();
      beat(samples.takeIfDue());
      parts.abroad().pingAll();
      parts.abroad().keepConnected();
    } else if (coordinator == null
        && (election.nextInLine() || limits.areShort())
        && election.liveOffice() instanceof CoordinatorInfo office) {
      // The better it knows when the coordinator fell silent, the less it must allow for.
      parts.network().peer(office.holder()).send(heartbeat(office.holder(), List.of()));
    }
    if (coordinator != null) {
      coordinate(coordinator);
    } else if (election.tick(!draining)) {
      stand();
    }
  }

  private void stand() {
    if (election.backedByMost()) {
      touch.wasInTouchAt(clock.nowMs());
    }
    Coordinator reign = new Coordinator(parts, clock, gate, election.highestEpoch());
    coordinator = reign;
    dropDueInMs = Coordinator.LAST_CHANCE_MS;
    reign.start(election.missing(), election.sinceLastWordMs());
    beat(samples.lastWork());
    summon(reign);
  }

  private void coordinate(Coordinator reign) {
    if (reign.deposed() || reign.helpless()) {
      stepDown(reign);
      tell(reign.audience(), report(chart.known()));
      return;
    }
    dropDueInMs = reign.tick(isolated());
    touch.wasInTouchAt(reign.inTouchAtMs());
    touch.leasedAt(reign.backedAtMs());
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
    election.steppedDown(reign.office(), reign.reignMs(), reign.deposed(), reign.mayHaveRival());
  }

  /** A new assignment is acknowledged at once, since its {@link LeaseBarrier} waits for that. */
  void assigned() {
    uplink.choose(chart.assignment().members());
    beat(List.of());
  }

  /** Passes news on to the hosts whose heartbeats come here. */
  void passOn(Report report) {
    tell(coordinator != null ? coordinator.audience() : List.of(), report);
    tell(deputy.wards(), report);
  }

  private void tell(List<Address> hosts, Report report) {
    hosts.stream()
        .filter(host -> !host.equals(self))
        .forEach(host -> parts.network().peer(host).send(report));
  }

  Report report(ViewVersion known) {
    return report(known, List.of(), Lease.NONE, true);
  }

  private Report report(
      ViewVersion known, List<Assignment> abroad, Lease lease, boolean tellsTime) {
    return new Report(
        self,
        office(),
        coordinator != null ? 0 : election.silenceMs(),
        touch.silenceMs(),
        tenant.servedMs(),
        parts.watcherDelays().regionWaitMs(),
        chart.topology().version(),
        chart.assignment().number(),
        parts.clearance().inMs(),
        chart.newsFor(known),
        abroad,
        lease,
        tellsTime ? parts.regionClock().read() : null);
  }

  /** Asks the coordinator for news ahead of the next heartbeat. */
  void refresh() {
    CoordinatorInfo office = election.liveOffice();
    if (office != null && coordinator == null) {
      extraBeat(office.holder());
    }
  }

  private void extraBeat(Address to) {
    if (loop.millis() - extraBeatAtMs >= EXTRA_HEARTBEAT_GAP_MS) {
      extraBeatAtMs = loop.millis();
      parts.network().peer(to).send(heartbeat(to, List.of()));
    }
  }

  private void beat(List<Load> loads) {
    CoordinatorInfo office = election.office();
    if (coordinator != null) {
      coordinator.heard(heartbeat(self, loads));
    } else if (office != null && !office.holder().equals(self)) {
      uplink.send(heartbeat(office.holder(), loads), office.holder());
    }
  }

  private Heartbeat heartbeat(Address to, List<Load> loads) {
    CoordinatorInfo heard = coordinator != null ? coordinator.office() : election.office();
    boolean deaf = isolated() && office() == null;
    boolean ahead = chart.topology().version() > coordinatorsTopology;
    return new Heartbeat(
        parts.self(),
        clock.uptimeMs(),
        heard == null ? CoordinatorInfo.NO_TAG : CoordinatorInfo.tagOf(heard.holder()),
        heard == null ? 0 : heard.spokenAtMs(),
        coordinator == null || to.equals(self)
            ? election.leasesLeftMs(to)
            : (int) MembershipTimeouts.LONGEST_LEASE_MS,
        parts.watcherDelays().regionWaitMs(),
        chart.known(),
        new ViewUpdate(ahead ? chart.topology() : null, null),
        draining,
        withdrawn || !gate.problem().isEmpty(),
        tenant.stalled(),
        deaf,
        uplink.mayRelay(),
        samples.pressed(),
        tenant.headroom(),
        samples.takeStrain(),
        gate.age(),
        loads,
        parts.abroad().wanted(),
        timeIfDue());
  }

  private @Nullable ClockReading timeIfDue() {
    long nowMs = loop.millis();
    if (parts.regionClock().agreed() && nowMs - timeToldAtMs < ClockReading.EVERY_MS) {
      return null;
    }
    timeToldAtMs = nowMs;
    return parts.regionClock().read();
  }

  void heard(Heartbeat heartbeat) {
    chart.learn(heartbeat.news());
    Address host = heartbeat.from().address();
    Lease lease;
    if (coordinator != null) {
      coordinator.heard(heartbeat);
      catchUpWith(heartbeat);
      lease =
          Lease.isEarnedBy(heartbeat, chart)
              ? grant(heartbeat.sentMs(), Member.sameProcess(host, self), false)
              : Lease.NONE;
    } else {
      deputy.pass(heartbeat);
      lease = deputy.leaseOf(host);
    }
    // Answered by address, not down the sender's connection, so that its death breaks one of ours.
    parts
        .network()
        .peer(host)
        .send(
            report(
                heartbeat.known(),
                parts.abroad().newerThan(heartbeat.wanted()),
                lease,
                heartbeat.clock() != null));
  }

  void heard(Relay relay) {
    if (coordinator != null) {
      relay.heartbeats().forEach(coordinator::heardByRelay);
      relay.heartbeats().forEach(this::catchUpWith);
      relay.broken().forEach(this::disconnected);
    }
    tell(
        List.of(relay.from()),
        report(relay.known(), List.of(), grant(relay.sentMs(), false, true), false));
  }

  private Lease grant(long sentMs, boolean toOwnProcess, boolean forWards) {
    if (coordinator == null) {
      return Lease.NONE;
    }
    touch.leasedAt(coordinator.backedAtMs());
    return touch.grant(sentMs, toOwnProcess, forWards);
  }

  /** A heartbeat carries no assignment, and a coordinator without its store has no other source. */
  private void catchUpWith(Heartbeat heartbeat) {
    if (chart.isBehind(heartbeat.known())) {
      parts.network().peer(heartbeat.from().address()).send(new Ask(0, chart.known()));
    }
  }

  void heard(Report report) {
    tenant.neighbourServed(report.servedMs());
    // A summons has no news. If its sender has a later assignment, this host may be replaced in it.
    if (report.news().assignment() != null
        || report.assignmentNumber() <= chart.assignment().number()) {
      touch.wasInTouchAt(clock.nowMs() - report.outOfTouchMs());
      if (report.lease().forWards()) {
        deputy.keep(report.lease());
      } else {
        touch.leasedAt(report.lease().sentMs() - report.lease().lessMs());
      }
    }
    CoordinatorInfo theirs = report.office();
    if (theirs != null && theirs.holder().equals(report.from())) {
      heardCoordinator(theirs, report);
    } else if (coordinator == null && uplink.isDeputy(report.from())) {
      heardDeputy(theirs, report);
    } else {
      heardHost(theirs, report);
    }
    chart.learn(report.news());
    report.abroad().forEach(parts.abroad()::learn);
  }

  private void heardCoordinator(CoordinatorInfo theirs, Report report) {
    if (coordinator != null) {
      if (!theirs.outranks(coordinator.office())) {
        return;
      }
      stepDown(coordinator);
    }
    follow(theirs, report);
  }

  private void heardDeputy(@Nullable CoordinatorInfo theirs, Report report) {
    if (theirs == null || theirs.holder().equals(self)) {
      uplink.trust(false);
      refresh();
      heardHost(theirs, report);
    } else {
      follow(theirs, report);
      uplink.trust(theirs.equals(election.liveOffice()));
    }
  }

  private void follow(CoordinatorInfo theirs, Report report) {
    coordinatorsTopology = report.topologyVersion();
    if (election.follow(theirs, report.officeAgeMs())) {
      uplink.trust(false);
      beat(samples.lastWork());
    }
  }

  private void heardHost(@Nullable CoordinatorInfo theirs, Report report) {
    if (coordinator == null) {
      boolean hadOne = election.liveOffice() != null;
      election.hearsay(report);
      if (hadOne && election.liveOffice() == null) {
        lostCoordinator();
      }
    }
    CoordinatorInfo own = office();
    if (theirs != null
        && !theirs.holder().equals(self)
        && (own == null || (!own.holder().equals(theirs.holder()) && theirs.outranks(own)))) {
      extraBeat(theirs.holder());
    }
  }

  private void lostCoordinator() {
    tell(deputy.wards(), report(chart.known()));
    tickSoon();
  }

  void disconnected(Address address) {
    if (coordinator == null) {
      deputy.disconnected(address);
      if (election.disconnected(address)) {
        lostCoordinator();
      }
    } else if (coordinator.disconnected(address)) {
      tell(List.of(address), report(chart.known()));
      tickAfter(REDIAL_MS);
    }
  }
}
