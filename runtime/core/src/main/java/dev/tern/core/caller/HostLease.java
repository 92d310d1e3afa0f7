package dev.tern.core.caller;

import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.call.Silences;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one lease by which a caller keeps all its watches at one host. It carries only what begins,
 * ends or changes, and a renewal now and then. Any doubt that both ends agree ends it, and each of
 * its watches is then asked for under another.
 *
 * <p>A host that is only slow to answer raises no doubt, since asking for everything again would
 * make it slower. It says so itself if the lease is no longer whole.
 */
final class HostLease {
  private enum State {
    /** Every message of the host has come, and it has confirmed the last renewal, if any. */
    SOUND,
    RENEWING,
    /** A message of the host is missing. It ends when its renewal would be due. */
    BROKEN,
    ENDED
  }

  /**
   * For the first answer to a renewal, which a player's own client never gets. Timers fall due up
   * to a round early.
   */
  private static final long PATIENCE_MS = LeasePlace.RENEW_MS - 2 * LeasePlace.ROUND_MS;

  final long id;
  final Address host;
  final Set<SharedWatch> watches = new LinkedHashSet<>();

  /** Those of them whose clients are pinged. */
  private final Long2ObjectOpenHashMap<SharedWatch> pinged = new Long2ObjectOpenHashMap<>(0);

  private final Loop loop;
  private final Peer peer;
  private final Consumer<HostLease> lapsed;
  private final BooleanSupplier behind;
  private final long beganAtMs;
  private boolean everConfirmed;
  private State state = State.SOUND;
  private long sent;
  private long received;
  private Loop.Timer renewal;
  private long renewalDueMs;
  private long renewingSinceMs;

  HostLease(
      Loop loop, Address host, Peer peer, Consumer<HostLease> lapsed, BooleanSupplier behind) {
    this.id = loop.random().nextLong();
    this.loop = loop;
    this.host = host;
    this.peer = peer;
    this.lapsed = lapsed;
    this.behind = behind;
    this.beganAtMs = loop.millis();
    this.renewal = renewLater();
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  /** Returns false if the message was dropped at once. It then has no place, and is not missed. */
  boolean trySend(Function<LeasePlace, CallMessage> message) {
    boolean left = peer.send(message.apply(new LeasePlace(id, sent + 1)));
    sent += left ? 1 : 0;
    return left;
  }

  /** Says that the renewals must tell how long a watch's clients have been silent. */
  void tellSilenceOf(SharedWatch shared) {
    pinged.put(shared.id, shared);
    if (!hasEnded() && renewalDueMs > loop.millis() + Silences.RENEW_MS) {
      renewal.cancel();
      renewal = renewLater();
    }
  }

  /** If this is dropped, the host finds the gap. */
  void unwatch(SharedWatch shared) {
    watches.remove(shared);
    pinged.remove(shared.id);
    peer.send(new CallMessage.Unwatch(shared.id, shared.silentMs(), new LeasePlace(id, ++sent)));
  }

  void take(LeasePlace place) {
    if (place.number() != ++received && state != State.ENDED) {
      state = State.BROKEN;
    }
  }

  void renewed(LeasePlace place) {
    if (place.equals(place.declined())) {
      lapsed.accept(this);
      return;
    }
    take(place);
    if (state == State.RENEWING) {
      everConfirmed = true;
      state = State.SOUND;
    }
  }

  void end() {
    state = State.ENDED;
    renewal.cancel();
  }

  private void renew() {
    long nowMs = loop.millis();
    if (state == State.SOUND) {
      state = State.RENEWING;
      renewingSinceMs = nowMs;
    } else if (state == State.BROKEN || nowMs - renewingSinceMs > patienceMs()) {
      lapsed.accept(this);
      return;
    }
    renewal = renewLater();
    var _ = trySend(place -> new CallMessage.Renew(silences(nowMs), place));
  }

  private long patienceMs() {
    return everConfirmed || !pinged.isEmpty() ? CallMessage.Await.FORGOTTEN_AFTER_MS : PATIENCE_MS;
  }

  private Silences silences(long nowMs) {
    int longestMs = 0;
    List<Silences.Late> late = new ArrayList<>();
    for (SharedWatch shared : pinged.values()) {
      int silentMs = shared.silentMs();
      if (silentMs > Silences.LATE_MS) {
        late.add(new Silences.Late(shared.id, silentMs));
      } else {
        longestMs = Math.max(longestMs, silentMs);
      }
    }
    return new Silences(longestMs, late, nowMs - beganAtMs, behind.getAsBoolean());
  }

  private Loop.Timer renewLater() {
    long delayMs = pinged.isEmpty() ? LeasePlace.RENEW_MS : Silences.RENEW_MS;
    renewalDueMs = loop.millis() + delayMs;
    return loop.schedule(LeasePlace.inRoundsNanos(delayMs, loop.nanos()), this::renew);
  }
}
