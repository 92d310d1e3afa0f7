package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Pooling;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one Java client or one WebSocket has submitted its updates of multi-instance
 * actors. Use it only on its caller's loop.
 *
 * <p>An update with an idempotency key keeps its position until it has a verdict, so the
 * application's own retry cannot put it behind a later update either.
 */
public final class UpdateStream {
  /** As long as a key is promised to be remembered, and less than a copy keeps its marks. */
  static final long PLACE_KEPT_MS = 15 * 60_000;

  private static final int MOST_KEYS_OF_A_CLIENT = 1 << 20;
  private static final int MOST_KEYS_OF_A_SOCKET = 1 << 11;

  private static final int SEEN_ACTORS_OF_A_CLIENT = 1 << 16;
  private static final int SEEN_ACTORS_OF_A_SOCKET = 64;

  private static final int BYTES_A_KEY = 100;

  /** {@code after} is as in a {@link Pooling.Key}. */
  private record UndecidedKey(StreamPosition position, long after, long firstSeenMs) {}

  /** The newest update of the one actor for which the stream has last had one pooled. */
  private static final class LastPooled {
    final int type;
    final String key;
    long serial;

    /** As the {@code after} of the next. */
    long number;

    LastPooled(Request update) {
      this.type = update.method().type().id();
      this.key = update.key();
    }

    boolean isOfActor(Request update) {
      return update.method().type().id() == type && update.key().equals(key);
    }
  }

  /** For each actor, the newest update that awaits its first answer. {@link SendOrder} keeps it. */
  final Map<ActorId, SendOrder.Place> newest = HashMap.newHashMap(1);

  /** What the same client or socket has been told. */
  final SeenVersions seen;

  private final Loop loop;
  private final long id;

  /**
   * An actor may hear from a great many sockets, each seldom. So a socket counts its undecided
   * updates, and while it has none, costs a copy no mark. For a client the count would cost more.
   */
  private final boolean socket;

  /** By a hash of actor and key, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<UndecidedKey> keys =
      new Long2ObjectLinkedOpenHashMap<>(1);

  private @Nullable LastPooled lastPooled;
  private long lastSerial;
  private long undecided;

  /**
   * The region last sent to, the highest serial sent, and what that was when the region changed.
   */
  private int region;

  private long highestSent;
  private long highestSentToEarlierRegions;

  UpdateStream(Loop loop, long id, boolean socket) {
    this.loop = loop;
    this.id = id;
    this.socket = socket;
    this.seen = new SeenVersions(socket ? SEEN_ACTORS_OF_A_SOCKET : SEEN_ACTORS_OF_A_CLIENT);
  }

  /**
   * Gives an update with an idempotency key its position now, in case it is refused before it
   * reaches the caller and then submitted again. Any other request is ignored.
   */
  public void reserve(Request request) {
    if (request.idempotencyKey() != null && Caller.mayBeTentative(request)) {
      positionOf(request);
    }
  }

  /**
   * Takes the versions, by the actors' digests, that tasks told its client over an earlier socket.
   */
  public void learn(Topology now, Map<Long, Long> versions) {
    seen.learn(now, versions);
  }

  /** The number by which copies know the stream. */
  public long id() {
    return id;
  }

  /** About what the keys without a verdict take. Whoever fills a socket's stream answers for it. */
  public long heldBytes() {
    return (long) BYTES_A_KEY * keys.size();
  }

  StreamPosition positionOf(Request update) {
    if (!(update.idempotencyKey() instanceof String key)) {
      return next(update, 0).position();
    }
    long nowMs = loop.millis();
    while (!keys.isEmpty() && nowMs - keys.get(keys.firstLongKey()).firstSeenMs() > PLACE_KEPT_MS) {
      keys.removeFirst();
    }
    UndecidedKey known = keys.computeIfAbsent(hash(update, key), _ -> next(update, nowMs));
    if (keys.size() > (socket ? MOST_KEYS_OF_A_SOCKET : MOST_KEYS_OF_A_CLIENT)) {
      keys.removeFirst();
    }
    return known.position();
  }

  /**
   * Says that a key which has its position is pooled, and returns its {@code after}.
   *
   * @param number what the next update may name as its own {@code after}
   */
  long pool(Request update, long number) {
    UndecidedKey known = keys.get(hash(update, Objects.requireNonNull(update.idempotencyKey())));
    long serial = known.position().serial();
    if (serial == lastSerial && (lastPooled == null || !lastPooled.isOfActor(update))) {
      lastPooled = new LastPooled(update);
      lastPooled.serial = serial;
    }
    if (lastPooled != null && lastPooled.serial == serial) {
      lastPooled.number = number;
    }
    return known.after();
  }

  /** Says that the sequencer has decided an update of this position, under this number. */
  void decided(long serial, long number) {
    if (lastPooled != null && lastPooled.serial == serial && lastPooled.number == number) {
      lastPooled.number = Pooling.Key.AFTER_VERDICT;
    }
  }

  /** Gives up the number of this position's update, unless a later update may have named it. */
  boolean tryDisown(long serial) {
    if (lastPooled == null || lastPooled.serial != serial) {
      return false;
    }
    lastPooled.number = Pooling.Key.AFTER_UNKNOWN;
    return true;
  }

  /**
   * A position as it is to be sent. A region that has left took its marks with it, so for a later
   * incarnation at the same addresses the stream itself tells which updates may have been passed.
   */
  StreamPosition sending(StreamPosition position, int toRegion) {
    if (toRegion > region) {
      highestSentToEarlierRegions = region == 0 ? 0 : highestSent;
      region = toRegion;
    }
    highestSent = Math.max(highestSent, position.serial());
    return position.serial() < highestSentToEarlierRegions
        ? new StreamPosition(id, StreamPosition.OVERTAKEN, false)
        : position;
  }

  /** The listener to give an update, so that the stream learns how it ends. */
  Consumer<Answer> observing(Request update, Consumer<Answer> listener) {
    if (!socket && update.idempotencyKey() == null) {
      return listener;
    }
    boolean keyed = update.idempotencyKey() != null;
    long hash = update.idempotencyKey() instanceof String key ? hash(update, key) : 0;
    return answer -> {
      // After any other end an attempt may yet arrive, so the update counts as undecided for good.
      boolean verdict = answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected;
      if (verdict && (!keyed || keys.remove(hash) != null)) {
        undecided--;
      }
      listener.accept(answer);
    };
  }

  private UndecidedKey next(Request update, long nowMs) {
    boolean mayOvertake = !socket || undecided > 0;
    undecided++;
    lastSerial++;
    long after = Pooling.Key.AFTER_UNKNOWN;
    if (lastPooled != null && lastPooled.isOfActor(update)) {
      after = lastPooled.number;
      lastPooled.serial = lastSerial;
      lastPooled.number = Pooling.Key.AFTER_UNKNOWN;
    }
    return new UndecidedKey(new StreamPosition(id, lastSerial, mayOvertake), after, nowMs);
  }

  private static long hash(Request update, String idempotencyKey) {
    return hash(hash(update.method().type().id(), update.key()), idempotencyKey);
  }

  private static long hash(long seed, String text) {
    long hash = HashCommon.mix(HashCommon.mix(seed) + text.length());
    for (int i = 0; i < text.length(); i++) {
      hash = HashCommon.mix(hash + text.charAt(i));
    }
    return hash;
  }
}
