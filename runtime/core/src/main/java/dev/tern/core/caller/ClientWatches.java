package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.cluster.Routes;
import dev.tern.core.data.StateQuery;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.state.VersionGaps;
import dev.tern.core.watch.LargeValues;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queries that one caller watches. All its listeners to one question share one watch at the
 * host, which is asked for the next change only when they have all been given the last.
 */
final class ClientWatches {
  private static final long RETRY_MS = 100;

  /** For a host whose build lacks the query, as in an upgrade, or whose copy is behind. */
  private static final long SLOW_RETRY_MS = 1000;

  private static final Answer NO_ROOM =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this node holds too many large watched values; close some watches");

  private final Loop loop;
  private final Routes routes;
  private final RequestTracker courier;
  private final BiConsumer<Request, Consumer<Answer>> queries;
  private final Map<WatchKey, Shared> byQuestion = new LinkedHashMap<>();
  private final Map<Long, Shared> byId = new LinkedHashMap<>();
  private final LargeValues<Shared> large = new LargeValues<>(shared -> shared.end(NO_ROOM));
  private int listeners;
  private long valueBytes;
  private long mostValueBytes = Long.MAX_VALUE;

  ClientWatches(
      Loop loop,
      Routes routes,
      RequestTracker courier,
      BiConsumer<Request, Consumer<Answer>> queries) {
    this.loop = loop;
    this.routes = routes;
    this.courier = courier;
    this.queries = queries;
  }

  int count() {
    return listeners;
  }

  void limitValues(long mostBytes) {
    mostValueBytes = mostBytes;
  }

  OpenWatch add(Request query, WatchCursor after, Consumer<Change> tell) {
    Shared shared =
        byQuestion.computeIfAbsent(WatchKey.of(query), question -> new Shared(question, query));
    Listener listener = new Listener(shared, query.caller(), after, tell);
    shared.add(listener);
    listeners++;
    loop.execute(() -> shared.welcome(listener));
    return listener;
  }

  void receive(Change change) {
    if (byId.get(change.watch()) instanceof Shared shared) {
      shared.receive(change);
    }
  }

  void routesChanged() {
    for (Shared shared : byId.values()) {
      if (!Objects.equals(routes.owner(shared.shard()), shared.host)) {
        shared.await();
      }
    }
  }

  void disconnected(Address address) {
    for (Shared shared : byId.values()) {
      if (address.equals(shared.host)) {
        shared.awaitAfterMs(RETRY_MS);
      }
    }
  }

  void endAll(Answer failure) {
    List.copyOf(byId.values()).forEach(shared -> shared.end(failure));
  }

  private static final class Listener implements OpenWatch {
    final Shared shared;
    final String caller;
    final Consumer<Change> tell;
    WatchCursor seen;

    /** The {@linkplain Shared#ageMs age} of the shared watch when it joined. */
    final long joinedMs;

    /** How far the actor's history is known to go on from {@link #seen}, if that was checked. */
    @Nullable WatchCursor checkedTo;

    /** If not, it counts as alive for as long as it listens. */
    boolean showsLife;

    Listener(Shared shared, String caller, WatchCursor seen, Consumer<Change> tell) {
      this.shared = shared;
      this.caller = caller;
      this.seen = seen;
      this.tell = tell;
      this.joinedMs = shared.ageMs();
    }

    @Override
    public void run() {
      shared.remove(this);
    }

    @Override
    public void wasAliveAt(long atMs) {
      shared.noteLife(this, atMs);
    }

    /** Whether what it has seen may have been taken back, if the host has come to this mark. */
    boolean isDoubtfulAt(WatchCursor mark) {
      boolean ahead = mark.version() < seen.version();
      return checkedTo == null
          ? ahead || mark.mayHaveLeaptFrom(seen)
          : (ahead && mark.restores() > checkedTo.restores()) || mark.mayHaveLeaptFrom(checkedTo);
    }

    /** Returns whether the listener now shows this value. */
    boolean offer(Change change) {
      if (change.mark().follows(seen)) {
        seen = change.mark();
        checkedTo = null;
        tell.accept(change);
      }
      return seen.digest() == change.mark().digest();
    }
  }

  private final class Shared implements UpkeepPacer.Asker {
    final long id = loop.random().nextLong();
    final WatchKey question;

    /** Without its first listener's options, which might move the actor. */
    final Request query;

    final Set<Listener> audience = new LinkedHashSet<>();
    @Nullable Address host;
    private @Nullable Change latest;
    private WatchCursor seen = WatchCursor.START;
    private Loop.@Nullable Timer renewal;

    /** How many listeners each caller has, the earliest first. */
    private final SequencedMap<String, Integer> callers = new LinkedHashMap<>(2);

    private int showingLife;
    private long aliveAtMs = Long.MIN_VALUE;
    private long awaitedAtMs = Long.MIN_VALUE;

    private final long beganAtMs = loop.millis();

    /** The host's latest mark, if it casts doubt on some listener's. */
    private @Nullable WatchCursor doubting;

    private boolean checking;

    Shared(WatchKey question, Request query) {
      this.query = Request.of(query.method(), query.key(), query.arguments());
      this.question = question;
      byId.put(id, this);
      awaitAfterMs(0);
    }

    int shard() {
      return question.actor().shard();
    }

    void add(Listener listener) {
      audience.add(listener);
      if (callers.merge(listener.caller, 1, Integer::sum) == 1 && callers.size() == 2) {
        // The host must no longer take the question for one player's own.
        awaitAfterMs(0);
      }
    }

    /** The host is told at once, unless it has just been asked, as it is when many show life. */
    void noteLife(Listener listener, long atMs) {
      if (audience.contains(listener)) {
        showingLife += listener.showsLife ? 0 : 1;
        listener.showsLife = true;
        aliveAtMs = Math.max(aliveAtMs, atMs);
        long nowMs = loop.millis();
        awaitAfterMs(Math.max(awaitedAtMs + RETRY_MS, nowMs) - nowMs);
      }
    }

    private Audience describeAudience() {
      long silentMs = showingLife < audience.size() ? 0 : loop.millis() - aliveAtMs;
      return new Audience(
          callers.firstEntry().getKey(),
          callers.size() > 1,
          Math.clamp(silentMs, 0, Integer.MAX_VALUE));
    }

    long ageMs() {
      return loop.millis() - beganAtMs;
    }

    void welcome(Listener listener) {
      if (latest != null && audience.contains(listener) && !offer(listener, latest)) {
        askForAnyNewer();
        await();
      }
    }

    void receive(Change change) {
      switch (change.answer()) {
        case Answer.Confirmed _, Answer.Tentative _ -> {
          if (change.mark().concerns(seen)) {
            spread(change);
          }
          await();
        }
        case Answer.Refused it when it.cause() == Answer.Cause.NOT_OWNER -> {
          routes.doubt(shard());
          awaitAfterMs(RETRY_MS);
        }
        case Answer.Refused it
            when it.cause() != Answer.Cause.OVERLOADED
                && it.cause() != Answer.Cause.REGION_LEAVING ->
            awaitAfterMs(SLOW_RETRY_MS);
        case Answer.Rejected it when it.basis() != null -> endUnlessAhead(change);
        default -> end(change.answer());
      }
    }

    /** A listener that has seen a later view than the one that threw waits for the copy. */
    private void endUnlessAhead(Change rejection) {
      awaitAfterMs(SLOW_RETRY_MS);
      for (Listener listener : List.copyOf(audience)) {
        if (rejection.mark().version() >= listener.seen.version()) {
          end(listener, rejection.answer());
        } else {
          doubting = rejection.mark();
        }
      }
    }

    private void spread(Change change) {
      int bytes = AnswerCodec.payloadBytes(change.answer());
      int growthBytes = bytes - latestBytes();
      if (growthBytes > 0 && !large.makeRoom(bytes, () -> valueBytes > mostValueBytes)) {
        end(NO_ROOM);
        return;
      }
      valueBytes += growthBytes;
      large.note(this, bytes);
      latest = change;
      doubting = null;
      seen = change.mark();
      for (Listener listener : List.copyOf(audience)) {
        if (audience.contains(listener) && !offer(listener, change)) {
          askForAnyNewer();
        }
      }
    }

    /**
     * Returns whether the listener needs no later value to be up to date. A host is as silent in a
     * partition as when nothing changes, and a push may have waited one out. So a newcomer is given
     * only a value that was lately asked for.
     */
    private boolean offer(Listener listener, Change change) {
      if (listener.joinedMs - change.askedMs() > Await.RENEW_MS) {
        return false;
      }
      if (listener.isDoubtfulAt(change.mark())) {
        doubting = change.mark();
        return false;
      }
      return listener.offer(change);
    }

    /**
     * A listener that resumed from elsewhere is ahead. The actor may since have come back to the
     * value held here, which would be no news to this watch, but is to that listener.
     */
    private void askForAnyNewer() {
      seen = seen.withoutDigest();
    }

    void await() {
      courier.renewals.submit(this);
    }

    @Override
    public boolean ask() {
      boolean wanted = !audience.isEmpty();
      if (wanted) {
        awaitedAtMs = loop.millis();
        host = courier.send(shard(), new Await(id, question, seen, describeAudience(), ageMs()));
        awaitAfter(host == null ? RETRY_MS * 1_000_000 : Await.untilRenewalNanos(loop.nanos()));
        checkDoubtful();
      }
      return wanted;
    }

    /**
     * A listener that has seen a later version than the host's, or one from before a leap, is given
     * nothing until a linearizable query, begun since, has found that in the actor's history.
     */
    private void checkDoubtful() {
      if (checking || !(doubting instanceof WatchCursor mark)) {
        return;
      }
      Map<Listener, Long> versions = new LinkedHashMap<>();
      for (Listener listener : audience) {
        if (listener.isDoubtfulAt(mark)) {
          versions.put(listener, listener.seen.version());
        }
      }
      checking = !versions.isEmpty();
      if (checking) {
        queries.accept(StateQuery.gapsFor(query), answer -> checked(versions, mark, answer));
      } else {
        doubting = null;
      }
    }

    private void checked(Map<Listener, Long> versions, WatchCursor mark, Answer answer) {
      checking = false;
      if (!(answer instanceof Answer.Confirmed now && now.result() instanceof byte[] result)) {
        awaitAfterMs(SLOW_RETRY_MS);
        return;
      }
      VersionGaps gaps = VersionGaps.read(new Input(result));
      versions.forEach(
          (listener, version) -> {
            if (!audience.contains(listener) || listener.seen.version() != version) {
              return;
            }
            if (version > now.version() || gaps.contains(version)) {
              end(listener, WatchCursor.UNDONE);
              return;
            }
            listener.checkedTo = mark.atVersion(now.version());
            if (latest != null && !offer(listener, latest)) {
              askForAnyNewer();
            }
          });
      await();
    }

    void awaitAfterMs(long delayMs) {
      awaitAfter(delayMs * 1_000_000);
    }

    private void awaitAfter(long delayNanos) {
      cancelRenewal();
      renewal = loop.schedule(delayNanos, this::await);
    }

    void end(Answer failure) {
      List.copyOf(audience).forEach(listener -> end(listener, failure));
    }

    private void end(Listener listener, Answer failure) {
      remove(listener);
      loop.execute(() -> listener.tell.accept(Change.ending(id, failure)));
    }

    /** The host is not told. It sends at most one more change, and then forgets the watch. */
    void remove(Listener listener) {
      if (audience.remove(listener)) {
        listeners--;
        showingLife -= listener.showsLife ? 1 : 0;
        callers.computeIfPresent(listener.caller, (_, count) -> count == 1 ? null : count - 1);
        if (audience.isEmpty()) {
          cancelRenewal();
          byQuestion.remove(question);
          byId.remove(id);
          valueBytes -= latestBytes();
          large.note(this, 0);
        }
      }
    }

    private int latestBytes() {
      return latest == null ? 0 : AnswerCodec.payloadBytes(latest.answer());
    }

    private void cancelRenewal() {
      if (renewal != null) {
        renewal.cancel();
      }
    }
  }
}
