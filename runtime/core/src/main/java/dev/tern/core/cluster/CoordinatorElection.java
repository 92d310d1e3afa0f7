package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Ask;
import dev.tern.core.cluster.ClusterMessage.Report;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whom this host follows, and when it should stand for coordinator itself.
 *
 * <p>The store would let anyone fence the system shard at any time, so all restraint is here. Hosts
 * stand in a fixed order. One whose turn has come first canvasses the others, and stands only if
 * half of them answer and none still hears a coordinator. A minority stands much later, and later
 * still each time that it is thrown out, so two sides of a partition do not duel.
 */
final class CoordinatorElection {
  private static final long TURN_MS = 150;

  /** The second in line may have last heard the coordinator a whole heartbeat before the first. */
  private static final long HEAD_START_MS = 100;

  private static final long CANVASS_MS = 40;
  private static final long SHORT_REIGN_MS = 10_000;
  private static final int MOST_SHORT_REIGNS = 5;

  /** How long this host waits before it stands, under one assignment and after one coordinator. */
  private record Turn(long assignment, @Nullable Address after, long waitMs) {}

  private final PauseAwareClock clock;
  private final Network network;
  private final MembershipSettings settings;
  private final ClusterView chart;
  private final SilenceLimits limits;

  /** The processes that answered the canvass now open; empty if none is. */
  private final Set<Address> answered = new LinkedHashSet<>();

  private @Nullable CoordinatorInfo office;
  private @Nullable Turn turn;
  private boolean officeGivenUp;
  private long highestEpoch;
  private long heardAtMs;

  /** The same, but never put back by a broken connection. */
  private long lastWordAtMs = MembershipTimeouts.NEVER;

  /** The same, of those that were followed before the present one. */
  private long formerWordAtMs = MembershipTimeouts.NEVER;

  private long vouchedAtMs = MembershipTimeouts.NEVER;
  private long askedAtMs = MembershipTimeouts.NEVER;
  private long canvassedAtMs = MembershipTimeouts.NEVER;
  private long reignEndedAtMs = MembershipTimeouts.NEVER;
  private int shortReigns;
  private int asked;

  CoordinatorElection(
      PauseAwareClock clock, Network network, MembershipSettings settings, ClusterView chart) {
    this.clock = clock;
    this.network = network;
    this.settings = settings;
    this.chart = chart;
    this.limits = SilenceLimits.ofLoop(settings);
    this.heardAtMs = clock.nowMs() - limits.deadMs();
    this.asked = settings.self().hashCode();
  }

  /** The coordinator last followed, alive or not. */
  @Nullable CoordinatorInfo office() {
    return office;
  }

  /** The coordinator, if this host can vouch for it. */
  @Nullable CoordinatorInfo liveOffice() {
    return clock.since(heardAtMs) < limits.suspectMs() ? office : null;
  }

  long highestEpoch() {
    return highestEpoch;
  }

  /** The coordinator whose silence caused the election, unless it has answered since. */
  @Nullable Address missing() {
    return office == null || officeGivenUp || answered.contains(Member.processOf(office.holder()))
        ? null
        : office.holder();
  }

  /** How long ago any coordinator was heard. */
  long sinceLastWordMs() {
    return clock.since(lastWordAtMs);
  }

  /** How long leases may last that rest on this host's having heard any coordinator but one. */
  int leasesLeftMs(Address except) {
    long wordAtMs = follows(except) ? formerWordAtMs : lastWordAtMs;
    return (int) Math.max(0, MembershipTimeouts.LONGEST_LEASE_MS - clock.since(wordAtMs));
  }

  private boolean follows(Address holder) {
    return office != null && office.holder().equals(holder);
  }

  /** How long ago the coordinator was heard, up to the time at which it is given up. */
  int silenceMs() {
    return (int) Math.min(clock.since(heardAtMs), limits.deadMs());
  }

  /**
   * Takes a coordinator's own word, which a deputy may have held for a while. Returns whether this
   * host now follows a different one.
   */
  boolean follow(CoordinatorInfo heard, long ageMs) {
    CoordinatorInfo live = liveOffice();
    boolean same = live != null && live.holder().equals(heard.holder());
    if (live != null && !same && !heard.outranks(live)) {
      return false;
    }
    formerWordAtMs = follows(heard.holder()) ? formerWordAtMs : lastWordAtMs;
    office = heard;
    officeGivenUp = false;
    highestEpoch = Math.max(highestEpoch, heard.epoch());
    heardAtMs = Math.max(same ? heardAtMs : MembershipTimeouts.NEVER, clock.nowMs() - ageMs);
    lastWordAtMs = Math.max(lastWordAtMs, heardAtMs);
    answered.clear();
    if (clock.since(reignEndedAtMs) > SHORT_REIGN_MS
        && !Member.sameProcess(heard.holder(), settings.self())) {
      shortReigns = 0;
    }
    return !same;
  }

  /** Takes the word of a host that is not a coordinator. */
  void hearsay(Report report) {
    if (follows(report.from())) {
      officeGivenUp = true;
      writeOff();
    }
    if (report.office() != null && !report.office().holder().equals(settings.self())) {
      vouchedAtMs = clock.nowMs();
      answered.clear();
    } else if (!answered.isEmpty()) {
      answered.add(Member.processOf(report.from()));
    }
  }

  /** Returns whether the broken connection was the coordinator's. */
  boolean disconnected(Address address) {
    CoordinatorInfo live = liveOffice();
    boolean matters = live != null && live.holder().equals(address);
    if (matters) {
      writeOff();
    }
    return matters;
  }

  /** Notes that this host has stopped being the coordinator. */
  void steppedDown(CoordinatorInfo last, long reignMs, boolean deposed, boolean mayHaveRival) {
    office = last;
    officeGivenUp = true;
    highestEpoch = Math.max(highestEpoch, last.epoch());
    heardAtMs = clock.nowMs() - limits.deadMs();
    reignEndedAtMs = clock.nowMs();
    lastWordAtMs = clock.nowMs();
    answered.clear();
    if (deposed) {
      boolean duel = mayHaveRival && reignMs < SHORT_REIGN_MS;
      shortReigns = duel ? Math.min(shortReigns + 1, MOST_SHORT_REIGNS) : 0;
    }
  }

  /** Whether half the region has answered the open canvass. */
  private boolean backed() {
    return !answered.isEmpty() && 2 * answered.size() >= electorate().size();
  }

  /** Whether over half has. Half may elect, but cannot know what the other half has done. */
  boolean backedByMost() {
    return 2 * answered.size() > electorate().size();
  }

  /** Looks for a coordinator if none is heard. Returns whether this host should stand now. */
  boolean tick(boolean willing) {
    if (clock.since(heardAtMs) < limits.deadMs()) {
      return false;
    }
    long vacantMs = clock.since(Math.max(heardAtMs + limits.deadMs(), vouchedAtMs + CANVASS_MS));
    long overdueMs = vacantMs - turnMs() - (shortReigns < 2 ? 0 : 250L << shortReigns);
    if (!willing || overdueMs < 0) {
      askAround();
      return false;
    }
    if (!answered.isEmpty()
        && clock.since(canvassedAtMs) >= CANVASS_MS
        && (backed() || overdueMs >= MembershipTimeouts.MINORITY_WAIT_MS << shortReigns)) {
      return true;
    }
    if (answered.isEmpty() || clock.since(canvassedAtMs) >= limits.suspectMs()) {
      canvassedAtMs = clock.nowMs();
      answered.add(Member.processOf(settings.self()));
      contacts().forEach(this::ask);
    }
    return false;
  }

  /** How soon {@link #tick} has its next step to take, if nobody is heard meanwhile. */
  long dueInMs() {
    long untilVacantMs = limits.deadMs() - clock.since(heardAtMs);
    long untilCountMs = CANVASS_MS - clock.since(canvassedAtMs);
    return untilVacantMs > 0 ? untilVacantMs : untilCountMs > 0 ? untilCountMs : Long.MAX_VALUE;
  }

  /** Whether this host would be the first to stand. */
  boolean nextInLine() {
    return turnMs() == 0;
  }

  private void writeOff() {
    heardAtMs = Math.min(heardAtMs, clock.nowMs() - limits.deadMs());
  }

  private void askAround() {
    if (clock.since(askedAtMs) >= MembershipTimeouts.HEARTBEAT_MS) {
      askedAtMs = clock.nowMs();
      List<Address> contacts = contacts();
      if (!contacts.isEmpty()) {
        ask(contacts.get(Math.floorMod(asked++, contacts.size())));
      }
    }
  }

  private void ask(Address host) {
    network.peer(host).send(new Ask(0, chart.known()));
  }

  private List<Address> electorate() {
    return chart.region() != 0
        ? chart.assignment().processes()
        : settings.seeds().stream().map(Member::processOf).distinct().toList();
  }

  private List<Address> contacts() {
    return Stream.concat(electorate().stream(), settings.seeds().stream())
        .filter(host -> !host.equals(settings.self()))
        .distinct()
        .toList();
  }

  private long turnMs() {
    Address last = office == null ? null : office.holder();
    if (turn == null
        || turn.assignment() != chart.assignment().number()
        || !Objects.equals(turn.after(), last)) {
      turn = new Turn(chart.assignment().number(), last, turnMsAfter(last));
    }
    return turn.waitMs();
  }

  /** Those least likely to have shared the last coordinator's fate stand first. */
  private long turnMsAfter(@Nullable Address last) {
    List<Member> members = chart.assignment().members();
    String lastZone =
        members.stream()
            .filter(member -> member.address().equals(last))
            .map(Member::zone)
            .findAny()
            .orElse(null);
    List<Address> order =
        members.isEmpty()
            ? settings.seeds()
            : members.stream()
                .sorted(
                    Comparator.comparing(
                            (Member it) -> last != null && Member.sameProcess(it.address(), last))
                        .thenComparingInt(it -> it.address().endpoint())
                        .thenComparing(it -> it.zone().equals(lastZone)))
                .map(Member::address)
                .toList();
    int place = order.indexOf(settings.self());
    if (place < 0) {
      place = order.size() + settings.self().endpoint();
    }
    return (place == 0 ? 0 : HEAD_START_MS) + TURN_MS * Math.min(place, 5) + 10L * place;
  }
}
