package dev.tern.core.cluster;

import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reign of one host as its region's coordinator: heartbeats go in, assignments come out.
 *
 * <p>An assignment is durable in the system shard before it reaches the {@link ClusterView}, and so
 * before anyone hears of it. That makes numbers rise across reigns, silences a deposed coordinator,
 * and leaves every shard where it is while the store is down. It answers heartbeats from the start,
 * fenced or not, so a slow store causes no further election.
 */
final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** When a whole region starts, how long the first assignment waits for hosts that are late. */
  static final long BOOT_WAIT_MS = 3000;

  /** The loops of one process start and drain nearly together; one assignment should cover them. */
  private static final long BOOT_SETTLE_MS = 300;

  private static final long SETTLE_MS = 30;

  /**
   * For the coordinator whose silence began this reign, and which has had its full time already.
   * With the canvass it makes up for the age of the last word that the candidate had from it, so
   * that its copies fall silent first.
   */
  static final long LAST_CHANCE_MS = 20;

  /** Moves by choice wait until every host has reported its load. */
  private static final long BALANCE_AFTER_MS = 1500;

  private static final long ROUND_MS = 500;
  private static final long SLOW_SAVE_MS = 250;
  private static final long SLOW_STORE_ROUND_MS = 3000;

  /** Another host may have better luck with the store. */
  private static final long GIVE_UP_MS = 4000;

  /** A new site's assignments come after any that an old one can have made. */
  private static final long ASSIGNMENTS_A_SITE = 1 << 30;

  private final Loop loop;
  private final PauseAwareClock clock;
  private final MembershipSettings settings;
  private final ClusterView chart;
  private final LeaseBarrier clearance;
  private final SystemShard systemShard;
  private final SilenceLimits limits;
  private final FailureDetector roll;
  private final StallDetector stallJudge;
  private final TopologyUpdater registrar;
  private final Balancer balancer;
  private final DrainPacer drainPacer = new DrainPacer();
  private final long startedAtMs;
  private final long epochHeardOf;
  private final int siteTerm;

  /** The charter last announced; null until the last coordinator's is read. */
  private @Nullable CoordinatorRecord charter;

  private List<String> slowNodes = List.of();
  private long lastNumber;
  private boolean saving;
  private boolean booting;
  private boolean succeededOthers;
  private boolean vacancy = true;
  private long openedAtMs;
  private long plannedAtMs = MembershipTimeouts.NEVER;
  private long nextRoundAtMs = MembershipTimeouts.NEVER;
  private long inTouchAtMs = MembershipTimeouts.NEVER;

  Coordinator(MembershipContext parts, PauseAwareClock clock, BuildGate gate, long epochHeardOf) {
    this.loop = parts.loop();
    this.clock = clock;
    this.settings = parts.settings();
    this.chart = parts.chart();
    this.clearance = parts.clearance();
    this.systemShard = new SystemShard(loop, clock, parts.store());
    this.limits = new SilenceLimits(settings.silenceMs());
    this.roll = new FailureDetector(clock, limits);
    this.balancer = new Balancer(roll::condition, parts.store());
    this.stallJudge = new StallDetector(clock, parts.store(), roll);
    this.registrar = new TopologyUpdater(clock, parts, roll, gate);
    this.startedAtMs = clock.nowMs();
    this.epochHeardOf = epochHeardOf;
    this.siteTerm = parts.siteTerm();
  }

  /** Begins the reign. {@code missing} is the last coordinator, if it fell silent. */
  void start(@Nullable Address missing, long silentMs) {
    Assignment known = chart.assignment();
    booting = known.number() == 0;
    for (Member member : known.members()) {
      boolean lost = missing != null && Member.sameProcess(member.address(), missing);
      long leaseMs = lost ? MembershipTimeouts.UNSURE_MS : MembershipTimeouts.LONGEST_LEASE_MS;
      roll.presume(
          member, lost ? LAST_CHANCE_MS : MembershipTimeouts.SUSPECT_MS, leaseMs, silentMs);
    }
    systemShard.open(saved -> opened(saved.atSite(siteTerm), known));
  }

  private void opened(CoordinatorRecord saved, Assignment known) {
    LOG.info("{} coordinates its region, in epoch {}", settings.self(), systemShard.epoch());
    charter = saved;
    succeededOthers = namesOthers(saved.assignment());
    // After an accepted loss, hosts may know of assignments that the store has forgotten.
    long sinceLoss = systemShard.epoch() - systemShard.epoch() % Store.EPOCHS_BETWEEN_LOSSES;
    lastNumber = Math.max(saved.assignment().number(), sinceLoss + siteTerm * ASSIGNMENTS_A_SITE);
    openedAtMs = clock.nowMs();
    for (Member member : saved.assignment().membersNotIn(known)) {
      roll.presume(
          member,
          booting ? BOOT_WAIT_MS : MembershipTimeouts.DEAD_MS,
          MembershipTimeouts.LONGEST_LEASE_MS,
          0);
    }
    chart.learn(new ViewUpdate(saved.topology(), saved.assignment()));
    if (clearance.inMs() == LeaseBarrier.NOT_YET) {
      roll.inheritLeases();
    }
    advance();
  }

  void stop() {
    systemShard.close();
  }

  CoordinatorInfo office() {
    boolean fenced = systemShard.epoch() != 0;
    return new CoordinatorInfo(
        settings.self(),
        fenced ? systemShard.epoch() : epochHeardOf,
        fenced,
        vacancy,
        registrar.emptiedShards(),
        clock.uptimeMs(),
        registrar.problem());
  }

  long reignMs() {
    return clock.since(startedAtMs);
  }

  boolean deposed() {
    return systemShard.deposed();
  }

  /**
   * Whether this reign has seen any sign of another process. If not, what deposed it is most likely
   * a fence of its own that landed late. A real rival leaves an assignment for the next reign to
   * find.
   */
  boolean mayHaveRival() {
    return succeededOthers || chart.region() == 0 || namesOthers(chart.assignment());
  }

  private boolean namesOthers(Assignment assignment) {
    return assignment.processes().stream().anyMatch(it -> !Member.sameProcess(it, settings.self()));
  }

  boolean helpless() {
    return systemShard.failingMs() >= GIVE_UP_MS
        && roll.takers().stream()
            .anyMatch(host -> !Member.sameProcess(host, settings.self()) && roll.heardLately(host));
  }

  /** When this host last knew that it had not been replaced: by its peers, or by the store. */
  long inTouchAtMs() {
    return Math.max(inTouchAtMs, systemShard.confirmedAtMs());
  }

  /** When, by its uptime, most of the region is last known to have heard this coordinator. */
  long backedAtMs() {
    return roll.mostBackedAtMs(chart.assignment());
  }

  /** The hosts to tell of a change. The rest hear of it from their deputies. */
  List<Address> audience() {
    return roll.entries().stream()
        .filter(entry -> !entry.relayed)
        .map(FailureDetector.Entry::address)
        .toList();
  }

  /** The hosts that may be alive and yet not know of this coordinator. */
  List<Address> absentees() {
    return Stream.concat(audience().stream(), settings.seeds().stream())
        .filter(host -> !roll.answered(host))
        .distinct()
        .toList();
  }

  void heard(Heartbeat heartbeat) {
    note(heartbeat, false);
  }

  /** A deputy that was paused passes on old heartbeats, which must not bring back the dead. */
  void heardByRelay(Heartbeat heartbeat) {
    Member from = heartbeat.from();
    if (roll.find(from) != null
        || (!roll.answered(from.address()) && chart.assignment().members().contains(from))) {
      note(heartbeat, true);
    }
  }

  private void note(Heartbeat heartbeat, boolean relayed) {
    long graceMs = relayed && heartbeat.mayRelay() ? MembershipTimeouts.RELAY_GRACE_MS : 0;
    long backedAtMs =
        heartbeat.heardTag() == CoordinatorInfo.tagOf(settings.self())
                && heartbeat.heardMs() <= clock.uptimeMs()
            ? Math.min(clock.uptimeMs(), heartbeat.heardMs() + graceMs)
            : MembershipTimeouts.NEVER;
    roll.heard(heartbeat, relayed, !chart.isBehind(heartbeat.known()), backedAtMs);
    for (Load load : heartbeat.loads()) {
      balancer.observe(load.shard(), load.workPerS());
      registrar.heard(load);
    }
    clear();
  }

  private void clear() {
    if (charter != null && clearance.inMs() == LeaseBarrier.NOT_YET) {
      Assignment present = charter.assignment();
      if (charter.voters().next(present, roll).know(present)) {
        clearance.learn(present.number(), roll.earlierLeasesLeftMs(startedAtMs));
      }
    }
  }

  /** Returns whether to dial the host again, to tell a reset from a death. */
  boolean disconnected(Address address) {
    return !Member.sameProcess(address, settings.self()) && roll.disconnected(address);
  }

  /**
   * Returns how soon a silent host is due to be dropped. Nobody's silence counts while this host is
   * {@code isolated} from both its peers and its store, since its links will return one by one.
   */
  long tick(boolean isolated) {
    if (isolated) {
      roll.excuse(chart.assignment().members());
    }
    List<Address> processes = chart.assignment().processes();
    inTouchAtMs = Math.max(inTouchAtMs, roll.mostVouchedAtMs(processes));
    long dueInMs =
        roll.expire(clock.since(roll.halfHeardAtMs(processes.size())) >= limits.suspectMs());
    judgeSpeeds();
    systemShard.tick();
    if (charter != null && charter.token() != 0) {
      registrar.tick(charter.token());
      stallJudge.tick();
    }
    advance();
    return dueInMs;
  }

  private void judgeSpeeds() {
    roll.speeds.judge(clock.nowMs());
    List<String> slow =
        roll.entries().stream().filter(roll::slow).map(it -> it.member.node()).distinct().toList();
    if (!slow.equals(slowNodes)) {
      LOG.info("the nodes that are much slower than their peers are now {}", slow);
      slowNodes = slow;
    }
  }

  List<String> slowNodes() {
    return slowNodes;
  }

  /** Saves the next change, if there is one and no other is on its way. */
  private void advance() {
    if (charter == null || saving) {
      return;
    }
    if (charter.token() == 0) {
      chart.found();
      save(charter, charter.withToken(loop.random().nextLong() | 1), false);
      return;
    }
    Topology.Region region = TopologyUpdater.entryOf(chart.topology(), charter.token());
    if (region != null && region.standby().siteTerm() != siteTerm) {
      return; // This site has been replaced, or has yet to hear that it has replaced another.
    }
    if (region != null && settled()) {
      plan(charter, region.id());
    }
    LeaseQuorums voters = charter.voters().next(charter.assignment(), roll);
    if (!saving
        && (chart.topology().version() > charter.topology().version()
            || !voters.equals(charter.voters()))) {
      save(charter, charter.withVoters(voters), false);
    }
  }

  private void plan(CoordinatorRecord last, int region) {
    booting = false;
    plannedAtMs = clock.nowMs();
    List<Address> takers = roll.takers();
    vacancy = !takers.isEmpty();
    AssignmentDraft layout = new AssignmentDraft(last);
    lastNumber = Math.max(lastNumber, chart.highestNumber());
    boolean rivalsHeard =
        !last.assignment().rivals().nodes().isEmpty()
            && last.voters().unheardMajority(roll).isEmpty();
    if (vacate(layout, takers)
        || !roll.members().equals(last.assignment().members())
        || rivalsHeard
        || chart.highestNumber() > last.assignment().number()) {
      save(last, draft(last, layout, region), false);
    } else if (vacancy
        && clock.nowMs() >= nextRoundAtMs
        && roll.steadyMs() >= BALANCE_AFTER_MS
        && roll.calm()) {
      nextRoundAtMs = clock.nowMs() + ROUND_MS;
      balancer.improve(layout, takers, clock.nowMs());
      if (layout.changed()) {
        save(last, draft(last, layout, region), true);
      }
    }
  }

  /**
   * Saves a charter and announces it, unless the wait has shown it to be a mistake: a host that it
   * drops came back, or its moves are by choice and would each keep calls waiting on a slow store.
   */
  private void save(CoordinatorRecord last, CoordinatorRecord draft, boolean byChoice) {
    CoordinatorRecord next = draft.withTopology(chart.topology());
    Check.that(
        next.assignment().number() >= last.assignment().number(),
        "the number of an assignment fell");
    long startMs = clock.nowMs();
    saving = true;
    lastNumber = Math.max(lastNumber, next.assignment().number());
    systemShard.save(
        next,
        () -> {
          saving = false;
          boolean tooSlow = byChoice && clock.since(startMs) > SLOW_SAVE_MS;
          if (tooSlow) {
            nextRoundAtMs = clock.nowMs() + SLOW_STORE_ROUND_MS;
          }
          if (tooSlow || dropsLiveHost(last.assignment(), next.assignment())) {
            retract(last);
          } else {
            logChanges(last.assignment(), next.assignment());
            charter = next;
            chart.learn(new ViewUpdate(next.topology(), next.assignment()));
          }
        });
  }

  /** Overwrites a plan that nobody has heard of, so that the next coordinator does not find it. */
  private void retract(CoordinatorRecord last) {
    AssignmentDraft layout = new AssignmentDraft(last);
    vacate(layout, roll.takers());
    save(last, draft(last, layout, last.assignment().region()), false);
  }

  private boolean dropsLiveHost(Assignment last, Assignment next) {
    return last.membersNotIn(next).stream().anyMatch(member -> roll.find(member) != null);
  }

  private static void logChanges(Assignment last, Assignment next) {
    List<Address> gone = last.membersNotIn(next).stream().map(Member::address).toList();
    List<Address> come = next.membersNotIn(last).stream().map(Member::address).toList();
    if (!gone.isEmpty() || !come.isEmpty()) {
      LOG.info("assignment {} drops {} and adds {}", next.number(), gone, come);
    }
  }

  private boolean settled() {
    if (booting) {
      return clock.since(openedAtMs) >= BOOT_WAIT_MS
          || (absentees().isEmpty() && roll.steadyMs() >= BOOT_SETTLE_MS);
    }
    boolean justDrained =
        roll.steadyMs() < SETTLE_MS && roll.entries().stream().anyMatch(entry -> entry.draining);
    return !justDrained || clock.since(plannedAtMs) >= ROUND_MS;
  }

  /**
   * Takes the shards of hosts that are gone, draining or benched. Returns whether there were any.
   */
  private boolean vacate(AssignmentDraft layout, List<Address> takers) {
    Set<Address> keepers = new HashSet<>(takers);
    for (FailureDetector.Entry entry : roll.entries()) {
      if (!entry.answered || takers.isEmpty()) {
        keepers.add(entry.address());
      }
    }
    if (layout.wasOwnedBy(keepers)) {
      drainPacer.forgetHeirs();
      return false;
    }
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      Address heir = drainPacer.takeHeir(shard, takers);
      if (!keepers.contains(layout.owner(shard))) {
        layout.setOwner(shard, heir);
      }
    }
    if (!takers.isEmpty()) {
      balancer.place(
          layout,
          takers,
          roll.entries().stream()
              .filter(it -> it.draining)
              .map(FailureDetector.Entry::address)
              .toList());
      for (FailureDetector.Entry entry : roll.entries()) {
        if (entry.draining && !entry.stalled && !roll.benched(entry)) {
          drainPacer.holdBack(
              layout, entry.member, clock.since(entry.drainingSinceMs), takers, balancer::workPerS);
        }
      }
    }
    return !takers.isEmpty();
  }

  private CoordinatorRecord draft(CoordinatorRecord last, AssignmentDraft layout, int region) {
    List<Member> letsGo =
        roll.entries().stream()
            .filter(entry -> !roll.benched(entry))
            .map(entry -> entry.member)
            .toList();
    LeaseQuorums voters = last.voters().after(last.assignment(), roll);
    StaleLeaseHolders rivals = StaleLeaseHolders.after(last.assignment(), voters, layout, roll);
    return layout
        .toCharter(region, lastNumber + 1, roll.members(), letsGo, rivals)
        .withVoters(voters);
  }
}
