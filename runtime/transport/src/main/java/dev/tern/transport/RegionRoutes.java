package dev.tern.transport;

import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a process knows of its links to other regions: which nodes could relay for it, and which
 * links it is going round. All its peers share this, so that a region which is down costs a few
 * dials a second however many of them want it. Any thread may use it.
 */
final class RegionRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(RegionRoutes.class);

  /** A link that flaps faster than this is left alone. */
  static final long SOUND_AFTER_MS = 10_000;

  private static final long SEARCH_EVERY_MS = 300;
  private static final long PROBE_EVERY_MS = 500;

  /** A longer time between two probes that got through shows that the link was cut meanwhile. */
  private static final long LONGEST_PROBE_GAP_MS = 1_200;

  private static final long RELAY_PROVEN_FOR_MS = 1_000;
  private static final int RELAYS_A_REGION = 4;

  private static final class Link {
    /** Nodes there that have answered a direct dial, the latest first. */
    final SequencedSet<Address> nodes = new LinkedHashSet<>();

    long quickestDialMs = Long.MAX_VALUE;
    @Nullable Address relay;
    int searches;
    long nextSearchMs = Long.MIN_VALUE;
    long nextProbeMs = Long.MIN_VALUE;
    long reachedAtMs = Long.MIN_VALUE / 2;
    long soundSinceMs;
    long relayedAtMs = Long.MIN_VALUE / 2;

    boolean isDetoured(long nowMs) {
      return nowMs - relayedAtMs <= RELAY_PROVEN_FOR_MS;
    }
  }

  private final Map<String, Link> links = new HashMap<>();

  private Link to(Address target) {
    return links.computeIfAbsent(target.region(), _ -> new Link());
  }

  synchronized void reachedDirectly(Address target, long tookMs, long nowMs) {
    Link link = to(target);
    link.nodes.addFirst(target.withEndpoint(0));
    if (link.nodes.size() > RELAYS_A_REGION) {
      link.nodes.removeLast();
    }
    link.quickestDialMs = Math.min(link.quickestDialMs, tookMs);
    if (nowMs - link.reachedAtMs > LONGEST_PROBE_GAP_MS) {
      link.soundSinceMs = nowMs;
    }
    link.reachedAtMs = nowMs;
  }

  synchronized void reachedThrough(Address relay, Address target, long nowMs) {
    Link link = to(target);
    if (!link.isDetoured(nowMs)) {
      LOG.warn("The link to {} is not sound; going round it through {}", target.region(), relay);
    }
    link.relay = relay;
    link.relayedAtMs = nowMs;
    link.soundSinceMs = nowMs;
  }

  /** Every peer is to use this relay, which counts as proven while the first dial may take. */
  synchronized void refusesAllBut(Address relay, Address target, long nowMs) {
    reachedThrough(relay, target, nowMs);
    to(target).relayedAtMs = nowMs + ConnectAttempt.TIMEOUT_MS;
  }

  /** Notes that a relayed connection is still being answered. */
  synchronized void worksThrough(Address relay, Address target, long nowMs) {
    Link link = to(target);
    if (!link.isDetoured(nowMs) || relay.equals(link.relay)) {
      link.relay = relay;
      link.relayedAtMs = nowMs;
    }
  }

  synchronized void failedThrough(Address relay) {
    if (to(relay).nodes.contains(relay)) {
      to(relay).nodes.addLast(relay);
    }
  }

  /** A relay that is carrying a connection to the target's region. */
  synchronized @Nullable Address relayTo(Address target, long nowMs) {
    return to(target).isDetoured(nowMs) ? to(target).relay : null;
  }

  /** A node of the nearest third region, if any is known. */
  synchronized @Nullable Address nearestRelayTo(Address target, long nowMs) {
    List<Address> candidates = candidates(target, nowMs);
    return candidates.isEmpty() ? null : candidates.getFirst();
  }

  /** A node of each third region in turn, or null if another peer has only just had one. */
  synchronized @Nullable Address nextRelayTo(Address target, long nowMs) {
    Link link = to(target);
    if (nowMs < link.nextSearchMs) {
      return null;
    }
    link.nextSearchMs = nowMs + SEARCH_EVERY_MS;
    List<Address> candidates = candidates(target, nowMs);
    return candidates.isEmpty()
        ? null
        : candidates.get(Math.floorMod(++link.searches, candidates.size()));
  }

  private List<Address> candidates(Address target, long nowMs) {
    List<Link> others = new ArrayList<>(links.values());
    others.remove(to(target));
    return others.stream()
        .filter(it -> !it.nodes.isEmpty())
        .sorted(
            Comparator.<Link, Boolean>comparing(it -> it.isDetoured(nowMs))
                .thenComparingLong(it -> it.quickestDialMs))
        .map(it -> it.nodes.getFirst())
        .toList();
  }

  /** Whether the caller is the one to try the direct way now. */
  synchronized boolean takeProbe(Address target, long nowMs) {
    Link link = to(target);
    boolean due = nowMs >= link.nextProbeMs;
    link.nextProbeMs = due ? nowMs + PROBE_EVERY_MS : link.nextProbeMs;
    return due;
  }

  /** Whether direct dials have been getting through for long enough to go back. */
  synchronized boolean isSound(Address target, long nowMs) {
    Link link = to(target);
    return nowMs - link.reachedAtMs <= LONGEST_PROBE_GAP_MS
        && link.reachedAtMs - link.soundSinceMs >= SOUND_AFTER_MS;
  }

  /** For each region that is being reached through another, that other. */
  synchronized Map<String, String> detours(long nowMs) {
    Map<String, String> detours = new TreeMap<>();
    links.forEach(
        (region, link) -> {
          if (link.relay != null && link.isDetoured(nowMs)) {
            detours.put(region, link.relay.region());
          }
        });
    return detours;
  }
}
