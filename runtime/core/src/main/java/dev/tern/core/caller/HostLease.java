package dev.tern.core.caller;

import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The one lease by which a caller keeps all its watches at one host. It carries only what begins,
 * ends or changes, and a renewal now and then. Any doubt that both ends agree ends it, and each of
 * its watches is then asked for under another.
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

  final long id;
  final Address host;
  final Set<SharedWatch> watches = new LinkedHashSet<>();
  private final Loop loop;
  private final Peer peer;
  private final Consumer<HostLease> lapsed;
  private State state = State.SOUND;
  private long sent;
  private long received;
  private Loop.Timer renewal;

  HostLease(Loop loop, Address host, Peer peer, Consumer<HostLease> lapsed) {
    this.id = loop.random().nextLong();
    this.loop = loop;
    this.host = host;
    this.peer = peer;
    this.lapsed = lapsed;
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

  /** If this is dropped, the host finds the gap. */
  void unwatch(long watch) {
    peer.send(new CallMessage.Unwatch(watch, new LeasePlace(id, ++sent)));
  }

  void take(LeasePlace place) {
    if (place.number() != ++received && state != State.ENDED) {
      state = State.BROKEN;
    }
  }

  void renewed(LeasePlace place) {
    take(place);
    if (state == State.RENEWING) {
      state = State.SOUND;
    }
  }

  void end() {
    state = State.ENDED;
    renewal.cancel();
  }

  private void renew() {
    if (state == State.SOUND) {
      state = State.RENEWING;
      renewal = renewLater();
      var _ = trySend(CallMessage.Renew::new);
    } else {
      lapsed.accept(this);
    }
  }

  private Loop.Timer renewLater() {
    return loop.schedule(LeasePlace.inRoundsNanos(LeasePlace.RENEW_MS, loop.nanos()), this::renew);
  }
}
