package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Strain;
import dev.tern.core.port.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The hosts that a coordinator believes to be alive, in order of address. */
final class FailureDetector {
  /** After a pause of 600 ms that began just as a heartbeat was due, that one has time to come. */
  private static final long SLACK_MS = 40;

  /** A silent loop whose process still speaks is most likely just busy. */
  static final long BUSY_LOOP_MS = 2500;

  /** After a broken connection, a live host has time for one more heartbeat. */
  private static final long DISCONNECTED_MS = MembershipTimeouts.HEARTBEAT_MS + 100;

  /**
   * A process that is heard again this soon after being struck off was only stalled, and its
   * machine will most likely stall again. For a while it is then allowed this long a silence.
   */
  static final long STALL_MS = 2000;

  static final long INDULGED_FOR_MS = 120_000;

  /** One host. */
  static final class Entry {
    final Member member;
    long heardAtMs;

    /** False for a host known only from the last assignment. */
    boolean answered;

    /** When it was last heard knowing no later assignment than the coordinator's. */
    long vouchedAtMs = MembershipTimeouts.NEVER;

    /** The coordinator's uptime when it said what the host then had last heard. */
    long backedAtMs = MembershipTimeouts.NEVER;

    /** The number of the latest assignment that it is known to have. */
    long assignment;

    /** By when it will have stopped giving tentative answers, unless it is heard again. */
    long leaseEndsAtMs = MembershipTimeouts.NEVER;

    /** How long its lease may outlast another coordinator's last word. */
    long formerLeaseMs;

    boolean relayed;
    boolean disconnected;
    boolean draining;
    long drainingSinceMs;
    boolean unadmitted;

    /** By the topology of version {@link #topology}. */
    BuildAge build = BuildAge.UNADMITTED;

    long topology;
    Headroom headroom = Headroom.NONE;
    boolean pressed;
    int busyPercent;
    boolean stalled;
    long stalledAtMs;
    long benchedUntilMs = MembershipTimeouts.NEVER;
    int benchings;

    private Entry(Member member, long heardAtMs) {
      this.member = member;
      this.heardAtMs = heardAtMs;
    }

    Address address() {
      return member.address();
    }

    Address process() {
      return Member.processOf(member.address());
    }
  }

  final SlowNodes speeds = new SlowNodes();

  private final PauseAwareClock clock;
  private final long usuallyAllowedMs;
  private final Map<Address, Entry> entries = new TreeMap<>(Member.ADDRESS_ORDER);

  /** For each run of a host that was just struck off, when it was last heard. */
  private final Map<Member, Long> struckHeardAtMs = new HashMap<>();

  private final Map<Address, Long> processIndulgedAtMs = new HashMap<>();
  private long changedAtMs;
  private long excusedAtMs = MembershipTimeouts.NEVER;
  private long struckLeasesEndAtMs = MembershipTimeouts.NEVER;

  /** When an earlier coordinator was last heard by any host that has come over to this one. */
  private long formerWordAtMs = MembershipTimeouts.NEVER;

  private long struckFormerLeaseMs;

  /** Whether any host that was heard may have backed an earlier coordinator through a deputy. */
  private boolean anyMayRelay;

  FailureDetector(PauseAwareClock clock, SilenceLimits limits) {
    this.usuallyAllowedMs = limits.deadMs() + SLACK_MS;
    this.clock = clock;
    this.changedAtMs = clock.nowMs();
  }

  Collection<Entry> entries() {
    return entries.values();
  }

  List<Member> members() {
    return entries.values().stream().map(entry -> entry.member).toList();
  }

  /** The entry of this very run, if it is on the roll. */
  @Nullable Entry find(Member member) {
    Entry entry = entries.get(member.address());
    return entry != null && entry.member.equals(member) ? entry : null;
  }

  boolean answered(Address host) {
    Entry entry = entries.get(host);
    return entry != null && entry.answered;
  }

  /** How long since a host came, went or began to drain. */
  long steadyMs() {
    return clock.since(changedAtMs);
  }

  /** Lists a host that has not been heard yet, and gives it so long to answer. */
  void presume(Member member, long graceMs, long leaseMs, long silentMs) {
    Entry entry = new Entry(member, clock.nowMs() - usuallyAllowedMs + graceMs);
    entry.leaseEndsAtMs = clock.nowMs() + leaseMs - silentMs;
    entry.formerLeaseMs = leaseMs;
    entries.putIfAbsent(member.address(), entry);
  }

  /** Counts every host's silence afresh, and lists these members again if they were struck off. */
  void excuse(List<Member> members) {
    excusedAtMs = clock.nowMs();
    for (Member member : members) {
      struckHeardAtMs.remove(member);
      presume(member, 0, MembershipTimeouts.LONGEST_LEASE_MS, MembershipTimeouts.LONGEST_LEASE_MS);
    }
  }

  private long silenceMs(Entry entry) {
    return clock.since(Math.max(entry.heardAtMs, excusedAtMs));
  }

  boolean heardLately(Address host) {
    return entries.get(host) instanceof Entry entry && heardLately(entry);
  }

  boolean heardLately(Entry entry) {
    return entry.answered && clock.since(entry.heardAtMs) < MembershipTimeouts.DEAD_MS;
  }

  /** How long a host that was struck off may yet have a lease. A broken connection ends none. */
  long struckLeaseLeftMs() {
    long endsAtMs = Math.max(struckLeasesEndAtMs, formerWordAtMs + formerLeaseMs());
    return Math.max(0, endsAtMs - clock.nowMs());
  }

  /**
   * A lost coordinator had the grace for relays, unless every other host says that it gave none.
   */
  private long formerLeaseMs() {
    boolean allDirect = !anyMayRelay && entries.values().stream().allMatch(entry -> entry.answered);
    return struckFormerLeaseMs == 0 || allDirect
        ? struckFormerLeaseMs
        : Math.max(
            struckFormerLeaseMs, MembershipTimeouts.UNSURE_MS + MembershipTimeouts.RELAY_GRACE_MS);
  }

  /** The same, of any host, if another coordinator has been heard since this reign began. */
  long earlierLeasesLeftMs(long reignSinceMs) {
    long endsAtMs =
        formerWordAtMs > reignSinceMs
            ? formerWordAtMs + MembershipTimeouts.LONGEST_LEASE_MS
            : MembershipTimeouts.NEVER;
    return Math.max(struckLeaseLeftMs(), endsAtMs - clock.nowMs());
  }

  /** The last coordinator did not say whose leases its last assignment has to wait for. */
  void inheritLeases() {
    struckFormerLeaseMs = MembershipTimeouts.LONGEST_LEASE_MS;
  }

  void heard(Heartbeat heartbeat, boolean relayed, boolean vouches, long backedAtMs) {
    long agoMs = Math.max(0, MembershipTimeouts.LONGEST_LEASE_MS - heartbeat.formerLeasesMs());
    formerWordAtMs = Math.max(formerWordAtMs, clock.nowMs() - agoMs);
    anyMayRelay |= heartbeat.mayRelay();
    if (heartbeat.deaf()) {
      return; // It can speak but not hear, so it is no use as an owner.
    }
    Entry entry = find(heartbeat.from());
    if (entry == null) {
      entry = new Entry(heartbeat.from(), clock.nowMs());
      entries.put(entry.address(), entry);
      if (struckHeardAtMs.remove(entry.member) != null) {
        processIndulgedAtMs.put(entry.process(), clock.nowMs());
      }
    }
    if (!entry.answered || (heartbeat.draining() && !entry.draining)) {
      changedAtMs = clock.nowMs();
    }
    if (heartbeat.stalled() && !entry.stalled) {
      entry.stalledAtMs = clock.nowMs();
    }
    entry.heardAtMs = clock.nowMs();
    entry.vouchedAtMs = vouches ? clock.nowMs() : entry.vouchedAtMs;
    entry.backedAtMs = vouches ? Math.max(entry.backedAtMs, backedAtMs) : entry.backedAtMs;
    entry.assignment = heartbeat.known().assignment();
    entry.leaseEndsAtMs =
        Math.max(entry.leaseEndsAtMs, clock.nowMs() + MembershipTimeouts.UNSURE_MS);
    entry.formerLeaseMs = MembershipTimeouts.LONGEST_LEASE_MS;
    entry.answered = true;
    entry.relayed = relayed;
    entry.disconnected = false;
    entry.drainingSinceMs = entry.draining ? entry.drainingSinceMs : clock.nowMs();
    entry.draining |= heartbeat.draining();
    entry.unadmitted = heartbeat.unadmitted();
    entry.build = heartbeat.build();
    entry.topology = heartbeat.known().topology();
    entry.headroom = heartbeat.headroom();
    entry.pressed = heartbeat.pressed();
    entry.stalled = heartbeat.stalled();
    if (heartbeat.strain() instanceof Strain(int busyPercent, int lagMicros)) {
      entry.busyPercent = busyPercent;
      speeds.heard(entry.address(), lagMicros, clock.nowMs());
    }
  }

  /**
   * Takes the hint of a broken connection. One may be a mere reset; a second with no heartbeat in
   * between means that dialling again was declined, so the process is gone.
   *
   * @return whether this was the first, and so the host should be dialled again at once
   */
  boolean disconnected(Address address) {
    Entry broken = entries.get(address);
    if (broken == null) {
      return false;
    }
    boolean first = !broken.disconnected;
    broken.disconnected = true;
    if (!first) {
      processIndulgedAtMs.remove(broken.process());
    }
    long writtenOffAtMs = clock.nowMs() - usuallyAllowedMs + (first ? DISCONNECTED_MS : 0);
    for (Entry entry : entries.values()) {
      if (Member.sameProcess(entry.address(), address)) {
        entry.heardAtMs = Math.min(entry.heardAtMs, writtenOffAtMs);
      }
    }
    return first;
  }

  /** The latest time since which at least half of so many processes have been heard. */
  long halfHeardAtMs(int processes) {
    Map<Address, Long> processHeardAtMs = new HashMap<>();
    entries.values().stream()
        .filter(entry -> entry.answered)
        .forEach(entry -> processHeardAtMs.merge(entry.process(), entry.heardAtMs, Math::max));
    return processHeardAtMs.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(0, Math.ceilDiv(processes, 2) - 1))
        .findFirst()
        .orElse(MembershipTimeouts.NEVER);
  }

  /**
   * The latest time since which over half of these processes have vouched for the coordinator. Half
   * is not enough, for the other half may have the store and a coordinator of its own.
   */
  long mostVouchedAtMs(List<Address> processes) {
    return ofMost(processes, entry -> entry.vouchedAtMs);
  }

  /**
   * The same, as an uptime, for when an assignment's members are known to have heard the
   * coordinator. A node that has restarted since does not count: it may have forgotten a later one.
   */
  long mostBackedAtMs(Assignment assignment) {
    Set<Member> members = new HashSet<>(assignment.members());
    return ofMost(
        assignment.processes(),
        entry ->
            members.isEmpty() || members.contains(entry.member)
                ? entry.backedAtMs
                : MembershipTimeouts.NEVER);
  }

  private long ofMost(List<Address> processes, ToLongFunction<Entry> atMs) {
    Set<Address> voters = Set.copyOf(processes);
    Map<Address, Long> processAtMs = new HashMap<>();
    for (Entry entry : entries.values()) {
      if (voters.isEmpty() || voters.contains(entry.process())) {
        processAtMs.merge(entry.process(), atMs.applyAsLong(entry), Math::max);
      }
    }
    return processAtMs.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2)
        .findFirst()
        .orElse(MembershipTimeouts.NEVER);
  }

  /**
   * Strikes off the hosts that have been silent for too long. Returns how soon the next process
   * would be, outside a minority, if it stayed silent.
   */
  long expire(boolean inMinority) {
    Map<Address, Long> silencesMs = new HashMap<>();
    entries
        .values()
        .forEach(entry -> silencesMs.merge(entry.process(), silenceMs(entry), Math::min));
    long extraMs = inMinority ? MembershipTimeouts.MINORITY_WAIT_MS : 0;
    struckHeardAtMs.values().removeIf(atMs -> clock.since(atMs) > STALL_MS);
    processIndulgedAtMs.values().removeIf(atMs -> clock.since(atMs) > INDULGED_FOR_MS);
    long nextInMs = Long.MAX_VALUE;
    for (Entry entry : List.copyOf(entries.values())) {
      long allowedMs =
          processIndulgedAtMs.containsKey(entry.process()) ? STALL_MS : usuallyAllowedMs;
      long processSilenceMs = silencesMs.getOrDefault(entry.process(), 0L);
      if (silenceMs(entry) >= BUSY_LOOP_MS + extraMs || processSilenceMs >= allowedMs + extraMs) {
        entries.remove(entry.address());
        struckLeasesEndAtMs = Math.max(struckLeasesEndAtMs, entry.leaseEndsAtMs);
        struckFormerLeaseMs = Math.max(struckFormerLeaseMs, entry.formerLeaseMs);
        struckHeardAtMs.put(entry.member, entry.heardAtMs);
        changedAtMs = clock.nowMs();
      } else {
        nextInMs = Math.min(nextInMs, allowedMs - processSilenceMs);
      }
    }
    return nextInMs;
  }

  /** The hosts that may be given shards. Benched ones count only if there is no other. */
  List<Address> takers() {
    List<Entry> willing =
        entries.values().stream()
            .filter(entry -> entry.answered && !entry.draining && !entry.unadmitted)
            .toList();
    List<Entry> fit = willing.stream().filter(entry -> !benched(entry)).toList();
    return (fit.isEmpty() ? willing : fit).stream().map(Entry::address).toList();
  }

  /** Of a host that is on the roll. */
  HostCondition condition(Address host) {
    Entry entry = Objects.requireNonNull(entries.get(host));
    return new HostCondition(
        entry.headroom,
        entry.pressed,
        entry.busyPercent,
        speeds.state(host),
        speeds.worthLeaving(host),
        speeds.usualLagMicros(host));
  }

  boolean slow(Entry entry) {
    return speeds.state(entry.address()) == SlowNodes.State.SLOW;
  }

  boolean benched(Entry entry) {
    return clock.nowMs() < entry.benchedUntilMs;
  }

  /** Whether all but slow hosts are heard and committing, so that a move by choice is cheap. */
  boolean calm() {
    return entries.values().stream()
        .filter(entry -> !slow(entry))
        .allMatch(
            entry ->
                entry.answered
                    && (!entry.stalled || benched(entry))
                    && clock.since(entry.heardAtMs) < MembershipTimeouts.SUSPECT_MS);
  }
}
