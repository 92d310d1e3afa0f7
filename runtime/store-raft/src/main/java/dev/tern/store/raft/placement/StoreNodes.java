package dev.tern.store.raft.placement;

import dev.tern.core.cluster.SlowNodes;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.DiskShare;
import dev.tern.store.raft.wire.GuestSpace;
import dev.tern.store.raft.wire.StoreMessage.Report;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A region's store nodes, as their reports show them. It lives only in memory: a new planner starts
 * every node's silence from zero, which can delay a replacement but never hasten one.
 */
final class StoreNodes {
  /** {@code wellAtMs} is when its disk was last not failing, or the node was first heard. */
  private record Heard(Report report, long atMs, long wellAtMs, long coldUntilMs) {}

  /** For so long a node that has come back is compiling its code and taking back its actors. */
  static final long COLD_MS = 60_000;

  static final long FRESH_MS = 3000;

  private final Map<Address, Heard> nodes = new HashMap<>();
  private final SlowNodes speeds = new SlowNodes();
  private final long startedAtMs;
  private final long replaceAfterMs;
  private long nowMs;

  StoreNodes(long nowMs, long replaceAfterMs) {
    this.startedAtMs = nowMs;
    this.nowMs = nowMs;
    this.replaceAfterMs = replaceAfterMs;
  }

  void heard(Report report, long atMs) {
    Heard last = nodes.get(report.node());
    long wellAtMs = report.diskFailing() && last != null ? last.wellAtMs() : atMs;
    boolean wasAway = atMs - (last == null ? startedAtMs : last.atMs()) > FRESH_MS;
    long coldUntilMs = wasAway ? atMs + COLD_MS : last == null ? atMs : last.coldUntilMs();
    nodes.put(report.node(), new Heard(report, atMs, wellAtMs, coldUntilMs));
    speeds.heard(report.node(), report.lagMicros(), atMs);
  }

  void advance(long toMs) {
    nowMs = toMs;
    nodes.keySet().removeIf(this::gone);
    speeds.judge(nowMs);
  }

  /** Whether every node that lives has had time to report. */
  boolean settled() {
    return nowMs - startedAtMs >= FRESH_MS;
  }

  /** Whether it could take a replica or lead. */
  boolean usable(Address node) {
    Heard heard = nodes.get(node);
    return heard != null
        && nowMs - heard.atMs() < FRESH_MS
        && heard.report().ready()
        && !heard.report().draining()
        && !heard.report().diskFailing();
  }

  /** Whether it has lately started or returned, so that a group that it led would stall with it. */
  boolean cold(Address node) {
    return nodes.get(node) instanceof Heard heard && nowMs < heard.coldUntilMs();
  }

  /** Whether it hosts most of a group's shards, and could lead them. */
  boolean hostsMostOf(Address node, int group) {
    return nodes.get(node) instanceof Heard heard
        && heard.report().hosted().contains(group)
        && usable(node);
  }

  boolean slow(Address node) {
    return speeds.state(node) == SlowNodes.State.SLOW;
  }

  /** Whether it is not slow, and has not just been. */
  boolean sound(Address node) {
    return speeds.state(node) == SlowNodes.State.SOUND;
  }

  /** Puts first the node that a slow leader should hand over to. */
  Comparator<Address> soundestFirst() {
    return Comparator.comparing(speeds::state)
        .thenComparing(this::cold)
        .thenComparingDouble(speeds::usualLagMicros);
  }

  /** Whether it runs soundly, and has been asked to give up its replicas. */
  boolean draining(Address node) {
    return nodes.get(node) instanceof Heard heard
        && nowMs - heard.atMs() < FRESH_MS
        && heard.report().draining()
        && !heard.report().diskFailing();
  }

  /** Whether its replicas should be made anew elsewhere. */
  boolean unwanted(Address node) {
    Heard heard = nodes.get(node);
    return gone(node)
        || (heard != null
            && (heard.report().draining() || heard.atMs() - heard.wellAtMs() > replaceAfterMs));
  }

  List<Address> usableNodes() {
    return nodes.keySet().stream()
        .filter(this::usable)
        .sorted(Comparator.comparing(Address::toString))
        .toList();
  }

  /** One that is still catching up counts, since all may have just started. */
  List<GuestSpace> guestSpaces() {
    return nodes.values().stream()
        .filter(it -> settled() && nowMs - it.atMs() < FRESH_MS)
        .map(Heard::report)
        .map(
            it ->
                new GuestSpace(
                    it.node(),
                    it.zone(),
                    it.roomForGuests() && !it.draining() && !it.diskFailing()))
        .sorted(Comparator.comparing(it -> it.node().toString()))
        .toList();
  }

  int shippedGroups() {
    return nodes.values().stream().mapToInt(it -> it.report().shippedGroups()).max().orElse(0);
  }

  DiskShare share(Address node) {
    return nodes.get(node) instanceof Heard heard ? heard.report().share() : DiskShare.ALONE;
  }

  String zone(Address node) {
    Heard heard = nodes.get(node);
    return heard == null ? "" : heard.report().zone();
  }

  private boolean gone(Address node) {
    Heard heard = nodes.get(node);
    return nowMs - (heard == null ? startedAtMs : heard.atMs())
        > Math.max(FRESH_MS, replaceAfterMs);
  }
}
