package dev.tern.core.caller;

import dev.tern.core.Limits;
import dev.tern.core.call.StreamPosition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream's updates of one actor from overtaking each other on their way to its host.
 *
 * <p>An update leaves only behind the one before it, on the same link. A host that is just gaining
 * the shard could refuse the first and accept the second, so until it has served the shard, only
 * the first leaves. All this only makes rejections rare: it is the copy that keeps the promise.
 */
final class SendOrder {
  /** One submission's place among those of its stream and actor that await their first answer. */
  static final class Place {
    final StreamPosition position;
    final UpdateStream stream;
    private @Nullable PendingRequest exchange;
    private @Nullable Place earlier;
    private @Nullable Place later;
    private boolean held;

    Place(UpdateStream stream, StreamPosition position) {
      this.stream = stream;
      this.position = position;
    }

    /** The position for an attempt that is being sent to a region. */
    StreamPosition sending(int region) {
      return stream.sending(position, region);
    }
  }

  /** For each shard, the link whose host has served it, and has not refused it since. */
  private final RequestTracker.@Nullable Link[] serving = new RequestTracker.Link[Limits.SHARDS];

  void served(int shard, RequestTracker.Link link) {
    serving[shard] = link;
  }

  void doubt(int shard) {
    serving[shard] = null;
  }

  void doubt(RequestTracker.Link broken) {
    for (int shard = 0; shard < serving.length; shard++) {
      serving[shard] = serving[shard] == broken ? null : serving[shard];
    }
  }

  void join(PendingRequest exchange) {
    if (exchange.place instanceof Place place) {
      place.exchange = exchange;
      place.earlier = place.stream.newest.put(exchange.actor, place);
      if (place.earlier != null) {
        place.earlier.later = place;
      }
    }
  }

  /** Whether the exchange must wait. If so, it is later returned by {@link #release}. */
  boolean holds(PendingRequest exchange, RequestTracker.@Nullable Link route) {
    if (!(exchange.place instanceof Place place)) {
      return false;
    }
    place.held =
        place.earlier != null
            && place.earlier.exchange instanceof PendingRequest before
            && !(before.inFlight
                && before.link == route
                && serving[exchange.actor.shard()] == route);
    return place.held;
  }

  /** The exchange that was held behind this one, which has just been sent, if there is any. */
  @Nullable PendingRequest release(PendingRequest sent) {
    return sent.place != null && sent.place.later instanceof Place next && next.held
        ? next.exchange
        : null;
  }

  /** Takes out an exchange that has ended, and returns what {@link #release} would. */
  @Nullable PendingRequest leave(PendingRequest ended) {
    if (!(ended.place instanceof Place place)) {
      return null;
    }
    PendingRequest released = release(ended);
    if (place.earlier != null) {
      place.earlier.later = place.later;
    }
    if (place.later != null) {
      place.later.earlier = place.earlier;
    } else if (place.earlier != null) {
      place.stream.newest.put(ended.actor, place.earlier);
    } else {
      place.stream.newest.remove(ended.actor);
    }
    place.earlier = null;
    place.later = null;
    return released;
  }

  /** Whether a later update has left already, and so would have overtaken a retry of this one. */
  boolean passed(PendingRequest exchange) {
    return exchange.place != null
        && exchange.place.later != null
        && exchange.place.later.exchange instanceof PendingRequest next
        && next.inFlight;
  }
}
