package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.Silences;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.data.StateQuery;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.state.VersionGaps;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One caller's listeners to one question, who share one watch at the host. */
final class SharedWatch implements UpkeepPacer.Asker {
  static final long RETRY_MS = 100;

  /** For a host whose build lacks the query, as in an upgrade, or whose copy is behind. */
  private static final long SLOW_RETRY_MS = 1000;

  private static final long REST_ROUND_MS = 10;

  private final ClientWatches all;
  private final Loop loop;
  final long id;
  final WatchKey question;

  /** Without its first listener's options, which might move the actor. */
  private final Request query;

  private final Set<WatchListener> audience = new LinkedHashSet<>(2);

  /** Those who do not rest. A change costs the others nothing. */
  private final Set<WatchListener> ready = new LinkedHashSet<>(2);

  /** Null while no host is known to have the watch. */
  private @Nullable HostLease lease;

  /** The credit that it has used since it last gave any back. */
  private int used;

  private @Nullable Change latest;
  private WatchCursor seen = WatchCursor.START;
  private Loop.@Nullable Timer retry;

  /** How many listeners each caller has, the earliest first. */
  private final SequencedMap<String, Integer> callers = new LinkedHashMap<>(2);

  /** How many listeners count as alive for as long as they listen. */
  private int unpinged;

  /** The last sign of life of the others, and of those who have gone. */
  private long aliveAtMs = Long.MIN_VALUE / 2;

  private final long beganAtMs;

  /** The host's latest mark, if it casts doubt on some listener's. */
  private @Nullable WatchCursor doubting;

  private boolean checking;

  SharedWatch(ClientWatches all, WatchKey question, Request query) {
    this.all = all;
    this.loop = all.loop;
    this.id = loop.random().nextLong();
    this.beganAtMs = loop.millis();
    this.query = Request.of(query.method(), query.key(), query.arguments());
    this.question = question;
    awaitAfterMs(0);
  }

  int shard() {
    return question.actor().shard();
  }

  void add(WatchListener listener) {
    audience.add(listener);
    ready.add(listener);
    if (callers.merge(listener.caller, 1, Integer::sum) == 1 && callers.size() == 2) {
      // The host must no longer take the question for one player's own.
      awaitAfterMs(0);
    }
    tellIfBack();
    unpinged++;
  }

  void noteLife(WatchListener listener, long atMs) {
    if (!audience.contains(listener)) {
      return;
    }
    all.listening.keepRunning();
    tellIfBack();
    aliveAtMs = Math.max(aliveAtMs, atMs);
    if (!listener.showsLife) {
      listener.showsLife = true;
      unpinged--;
      tellSilence();
    }
  }

  /** One whom the host may have given up does not wait for the next renewal. */
  private void tellIfBack() {
    if (lease != null && silentMs() > Silences.GONE_MS) {
      awaitAfterMs(0);
    }
  }

  private void tellSilence() {
    if (lease != null && unpinged < audience.size()) {
      lease.tellSilenceOf(this);
    }
  }

  int silentMs() {
    return unpinged > 0 ? 0 : Math.clamp(all.listening.since(aliveAtMs), 0, Integer.MAX_VALUE);
  }

  long ageMs() {
    return loop.millis() - beganAtMs;
  }

  void welcome(WatchListener listener) {
    if (latest != null && !offer(listener, latest)) {
      // The host is to send its value again, if that is still the latest.
      seen = seen.justBefore();
      await();
    }
  }

  /** A rest ends a little late, so that those of a crowd end together. */
  void rest(WatchListener listener) {
    ready.remove(listener);
    long endMs = Math.ceilDiv(loop.millis() + listener.restMs, REST_ROUND_MS) * REST_ROUND_MS;
    listener.restEnd =
        loop.schedule(
            endMs * 1_000_000 - loop.nanos(),
            () -> {
              ready.add(listener);
              welcome(listener);
            });
  }

  void receive(Change change) {
    if (!(change.answer() instanceof Answer.Confirmed
        || change.answer() instanceof Answer.Tentative)) {
      leaveLease();
    }
    switch (change.answer()) {
      case Answer.Confirmed _, Answer.Tentative _ -> {
        if (change.mark().concerns(seen)) {
          spread(change);
        }
        used += change.cost();
        if (used >= Await.WINDOW / 2 || seen.digest() == 0) {
          await();
        }
      }
      case Answer.Refused it when it.cause() == Answer.Cause.NOT_OWNER -> {
        all.routes.doubt(shard());
        awaitAfterMs(RETRY_MS);
      }
      case Answer.Refused it
          when it.cause() != Answer.Cause.OVERLOADED && it.cause() != Answer.Cause.REGION_LEAVING ->
          awaitAfterMs(SLOW_RETRY_MS);
      case Answer.Rejected it when it.basis() != null -> endUnlessAhead(change);
      default -> end(change.answer());
    }
  }

  /** A listener that has seen a later view than the one that threw waits for the copy. */
  private void endUnlessAhead(Change rejection) {
    awaitAfterMs(SLOW_RETRY_MS);
    for (WatchListener listener : List.copyOf(audience)) {
      if (rejection.mark().version() >= listener.seen.version()) {
        end(listener, rejection.answer());
      } else {
        doubting = rejection.mark();
      }
    }
  }

  private void spread(Change change) {
    if (!all.admitsValue(this, latestBytes(), AnswerCodec.payloadBytes(change.answer()))) {
      return;
    }
    latest = change;
    doubting = null;
    seen = change.mark();
    for (WatchListener listener : List.copyOf(ready)) {
      if (!offer(listener, change)) {
        askForAnyNewer();
      }
    }
  }

  /**
   * Returns whether the listener needs no later value to be up to date. A host is as silent in a
   * partition as when nothing changes, and a push may have waited one out. So a newcomer is given
   * only a value that was lately asked for.
   */
  private boolean offer(WatchListener listener, Change change) {
    if (!ready.contains(listener)) {
      return true;
    }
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
    all.pacer.submit(this);
  }

  void followOwner() {
    if (lease == null || !lease.host.equals(all.routes.owner(shard()))) {
      await();
    }
  }

  @Override
  public boolean ask() {
    if (audience.isEmpty()) {
      return false;
    }
    cancel(retry);
    retry = null;
    if (!(all.routes.owner(shard()) instanceof Address host && askOf(host))) {
      all.routes.doubt(shard());
      awaitAfterMs(RETRY_MS);
    }
    checkDoubtful();
    return true;
  }

  private boolean askOf(Address host) {
    if (lease == null || lease.hasEnded() || !lease.host.equals(host)) {
      leaveLease();
      lease = all.leaseWith(host);
      lease.watches.add(this);
      tellSilence();
      used = Await.WINDOW;
    }
    Audience who = new Audience(callers.firstEntry().getKey(), callers.size() > 1, silentMs());
    if (!lease.trySend(place -> new Await(id, question, seen, who, ageMs(), used, place))) {
      return false;
    }
    used = 0;
    return true;
  }

  private void leaveLease() {
    if (lease != null) {
      all.leave(lease, this);
      lease = null;
    }
  }

  /**
   * A listener that has seen a later version than the host's, or one from before a leap, is given
   * nothing until a linearizable query, begun since, has found that in the actor's history.
   */
  private void checkDoubtful() {
    if (checking || !(doubting instanceof WatchCursor mark)) {
      return;
    }
    Map<WatchListener, Long> versions = new LinkedHashMap<>();
    for (WatchListener listener : audience) {
      if (listener.isDoubtfulAt(mark)) {
        versions.put(listener, listener.seen.version());
      }
    }
    checking = !versions.isEmpty();
    if (checking) {
      all.queries.accept(StateQuery.gapsFor(query), answer -> checked(versions, mark, answer));
    } else {
      doubting = null;
    }
  }

  private void checked(Map<WatchListener, Long> versions, WatchCursor mark, Answer answer) {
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
    cancel(retry);
    retry = loop.scheduleMs(delayMs, this::await);
  }

  void end(Answer failure) {
    List.copyOf(audience).forEach(listener -> end(listener, failure));
  }

  private void end(WatchListener listener, Answer failure) {
    remove(listener);
    loop.execute(() -> listener.tell.accept(Change.ending(id, failure)));
  }

  void remove(WatchListener listener) {
    if (!audience.remove(listener)) {
      return;
    }
    all.listenerLeft();
    ready.remove(listener);
    cancel(listener.restEnd);
    if (!listener.showsLife) {
      unpinged--;
      aliveAtMs = loop.millis();
    }
    if (callers.computeIfPresent(listener.caller, (_, count) -> count == 1 ? null : count - 1)
            == null
        && callers.size() == 1) {
      // The question is one player's own again.
      awaitAfterMs(0);
    }
    if (audience.isEmpty()) {
      cancel(retry);
      leaveLease();
      all.remove(this, latestBytes());
    }
  }

  private int latestBytes() {
    return latest == null ? 0 : AnswerCodec.payloadBytes(latest.answer());
  }

  private static void cancel(Loop.@Nullable Timer timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
