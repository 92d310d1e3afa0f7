package dev.tern.core.effects;

import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.cluster.WatcherDelays;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Who holds the {@link PresenceLeases} of one shard's actors, in this epoch. A <i>hold</i> stands
 * for the watchers of one query in one region. It lasts while that region names it in its roll
 * calls, for which no actor is woken and nothing is saved.
 *
 * <p>If an actor is known here, so is each of its held leases. If it is not, none has a holder.
 */
public final class PresenceHolds {
  /** Outlasts a lost roll call, and ends before a lease would have run out for the first time. */
  public static final long SILENCE_MS = 7000;

  private static final long SWEEP_MS = 1500;

  private static final class Lease {
    final ActorId actor;
    final String name;
    final LongArraySet holds = new LongArraySet(1);

    /** The last sign of life of those who have let go. */
    long aliveAtMs = Long.MIN_VALUE;

    Lease(ActorId actor, String name) {
      this.actor = actor;
      this.name = name;
    }
  }

  private static final class Hold {
    final Lease lease;
    long heardAtMs;

    Hold(Lease lease) {
      this.lease = lease;
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final Consumer<ActorId> wake;
  private final WatcherDelays delays;
  private final long openedAtMs;

  private final Long2ObjectLinkedOpenHashMap<Hold> holds = new Long2ObjectLinkedOpenHashMap<>(2);

  private final Map<ActorId, Map<String, Lease>> byActor = new HashMap<>(0);

  /** The actors that have yet to hear that some lease has lost its last hold. */
  private final Set<ActorId> untold = new LinkedHashSet<>(0);

  /** By actor and hold, the arguments of this shard's own watchers whom it has yet to hear of. */
  private final Map<ActorId, Map<Long, byte[]>> unheard = new HashMap<>(0);

  /** By actor, the leases that began under this owner. Kept only while the shard is new. */
  private final Map<ActorId, Set<String>> begunHere = new HashMap<>(0);

  private boolean sweeping;

  /** {@code wake} has an actor call {@link #takeReleased} soon, if it can. */
  public PresenceHolds(Shard shard, Consumer<ActorId> wake) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.wake = wake;
    this.delays = shard.host().cluster().watcherDelays();
    this.openedAtMs = loop.millis();
  }

  /** Takes a sign of life of a hold, and says whether there is such a one. */
  public boolean confirm(long id) {
    Hold hold = holds.get(id);
    if (hold != null && isCurrent(hold)) {
      hold.heardAtMs = loop.millis();
      return true;
    }
    holds.remove(id);
    return false;
  }

  /** Says whether somebody watches here, though no report of that has been confirmed. */
  public void expect(ActorId actor, long hold, byte[] arguments, boolean isUnheard) {
    if (isUnheard) {
      unheard.computeIfAbsent(actor, _ -> new HashMap<>(2)).put(hold, arguments);
    } else {
      unheard.computeIfPresent(
          actor, (_, it) -> it.remove(hold) != null && it.isEmpty() ? null : it);
    }
  }

  boolean expects(ActorId actor, byte[] arguments) {
    return unheard.getOrDefault(actor, Map.of()).values().stream()
        .anyMatch(it -> Arrays.equals(it, arguments));
  }

  /** Says that a lease has been given a time, until which this host must be listening. */
  void listen() {
    delays.listening().keepRunning();
  }

  /** Says that a lease is of somebody who has just joined, so no earlier owner had its watchers. */
  void noteBegun(ActorId actor, String name) {
    if (isNew()) {
      if (begunHere.isEmpty()) {
        shard.schedule(WatcherDelays.LONGEST_WAIT_MS, begunHere::clear);
      }
      begunHere.computeIfAbsent(actor, _ -> new HashSet<>(2)).add(name);
    }
  }

  /**
   * For how much longer a lease may not end, since its holder may not have been heard. A new shard
   * does not know the gateways of a lease that it inherited, so it waits for any that is behind. It
   * does so even after a goodbye, which may be that of one device of several.
   */
  long waitMs(ActorId actor, String name) {
    listen();
    boolean inherited = !begunHere.getOrDefault(actor, Set.of()).contains(name);
    return isNew() && inherited ? delays.waitMs() : delays.ownWaitMs();
  }

  private boolean isNew() {
    return loop.millis() - openedAtMs < WatcherDelays.LONGEST_WAIT_MS;
  }

  boolean knows(ActorId actor) {
    return byActor.containsKey(actor);
  }

  void hold(ActorId actor, String name, long id) {
    if (!confirm(id)) {
      Hold hold =
          new Hold(
              byActor
                  .computeIfAbsent(actor, _ -> new LinkedHashMap<>(2))
                  .computeIfAbsent(name, _ -> new Lease(actor, name)));
      hold.lease.holds.add(id);
      hold.heardAtMs = loop.millis();
      holds.put(id, hold);
      sweepLater();
    }
  }

  /** Takes up a hold that came with its actor. */
  void adopt(ActorId actor, String name, long id, long silentMs) {
    hold(actor, name, id);
    holds.get(id).heardAtMs -= silentMs;
  }

  /** For how long each hold of a lease has been silent; under 0, those who have let go. */
  Map<Long, Long> silencesOf(ActorId actor, String name) {
    Lease lease = leaseOf(actor, name);
    Map<Long, Long> silences = new LinkedHashMap<>();
    for (long id : lease.holds) {
      silences.put(id, loop.millis() - holds.get(id).heardAtMs);
    }
    if (lease.aliveAtMs != Long.MIN_VALUE) {
      silences.put(0L, loop.millis() - lease.aliveAtMs);
    }
    return silences;
  }

  boolean knows(ActorId actor, String name) {
    return byActor.getOrDefault(actor, Map.of()).containsKey(name);
  }

  private Lease leaseOf(ActorId actor, String name) {
    Check.that(knows(actor, name), "a held lease of presence has no holder");
    return Objects.requireNonNull(byActor.getOrDefault(actor, Map.of()).get(name));
  }

  /** Notes the last sign of life of somebody who no longer holds a held lease. */
  void noteLife(ActorId actor, String name, long silentMs) {
    Lease lease = leaseOf(actor, name);
    lease.aliveAtMs = Math.max(lease.aliveAtMs, loop.millis() - silentMs);
  }

  void release(long id) {
    if (holds.remove(id) instanceof Hold hold) {
      letGo(id, hold);
    }
  }

  /** For how long each lease that has lost its last hold has been silent, by its name. */
  Map<String, Long> takeReleased(ActorId actor) {
    if (!untold.remove(actor)) {
      return Map.of();
    }
    Map<String, Long> released = new LinkedHashMap<>();
    Map<String, Lease> leases = byActor.get(actor);
    for (Lease lease : List.copyOf(leases.values())) {
      if (lease.holds.isEmpty()) {
        released.put(lease.name, loop.millis() - lease.aliveAtMs);
        leases.remove(lease.name);
      }
    }
    if (leases.isEmpty()) {
      byActor.remove(actor);
    }
    return released;
  }

  /** Its holders learn of that at their next roll call, and report again. */
  void forget(ActorId actor) {
    untold.remove(actor);
    begunHere.remove(actor);
    if (byActor.remove(actor) instanceof Map<String, Lease> leases) {
      leases.values().forEach(it -> it.holds.clear());
    }
  }

  private static boolean isCurrent(Hold hold) {
    return !hold.lease.holds.isEmpty();
  }

  private void letGo(long id, Hold hold) {
    if (hold.lease.holds.remove(id) && hold.lease.holds.isEmpty()) {
      untold.add(hold.lease.actor);
    }
  }

  private void sweepLater() {
    if (!sweeping && !(holds.isEmpty() && untold.isEmpty())) {
      sweeping = true;
      listen();
      loop.schedule(LeasePlace.inRoundsNanos(SWEEP_MS, loop.nanos()), () -> shard.run(this::sweep));
    }
  }

  private void sweep() {
    sweeping = false;
    // Whoever is to name a hold may be behind, or have yet to hear from its watchers.
    long longestMs = delays.waitMs() > 0 ? WatcherDelays.LONGEST_WAIT_MS : SILENCE_MS;
    for (var each = holds.long2ObjectEntrySet().fastIterator(); each.hasNext(); ) {
      var entry = each.next();
      Hold hold = entry.getValue();
      if (delays.listening().since(hold.heardAtMs) > longestMs) {
        hold.lease.aliveAtMs = Math.max(hold.lease.aliveAtMs, hold.heardAtMs);
        letGo(entry.getLongKey(), hold);
        each.remove();
      }
    }
    List.copyOf(untold).forEach(wake);
    sweepLater();
  }
}
