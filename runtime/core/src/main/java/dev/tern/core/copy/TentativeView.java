package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A confirmed prefix with the region's unresolved updates applied on top.
 *
 * <p>Updates need not commute, so a longer prefix means applying them all again, in a {@link
 * Rebase}. That is done in slices of bounded time. A short queue is rebased when the view is next
 * used, and calls wait for that, as they do for the first view of a copy that has just been loaded.
 * A long one is rebased on another thread, while the view on the older prefix goes on serving.
 *
 * <p>A stop decides nothing here. An update that is stopped as it comes is refused. If one is
 * stopped twice in rebases, the old view serves on until the prefix covers it. Only with no old
 * view is it left out.
 */
final class TentativeView implements RebaseRunner.Listener {
  private static final Answer.Refused BEING_BUILT =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this host is still applying the updates that await their verdicts; try again shortly, or read the confirmed view");

  private static final int SHORT_QUEUE = 128;

  /** Rebasing takes at most one part in this many of the loop's time. */
  private static final int REST_FACTOR = 10;

  /** Work on another thread is followed by as long a rest, up to this. Verdicts wait for it. */
  private static final long LONGEST_REST_BESIDE_MS = 100;

  private static final int LEAST_REST_MS = 50;
  private static final int LONGEST_REST_MS = 1000;

  /**
   * A view is always a little behind while it is rebased. Beyond this, no call waits for it, and
   * its answers say so.
   */
  private static final int STALE_AFTER_MS = 1000;

  private static final int MOST_STOPS = 2;
  private static final long NOT_BEHIND = Long.MAX_VALUE;

  /**
   * A stored view, which has the updates up to a position, on the prefix of that {@link #news()}.
   */
  private record Start(
      long basePosition, long position, long news, Supplier<TentativeState> state) {}

  private final Shard shard;
  private final Loop loop;
  private final Copy activation;
  private final Journal journal;
  private final Subscription subscription;
  private final Supplier<LiveState> prefix;
  private final Runnable rebased;

  private @Nullable TentativeState view;
  private boolean outdated = true;
  private boolean callsAreTimed;
  private @Nullable Start snapshot;
  private boolean noneShownBeyondSnapshot;

  /** When the prefix first grew beyond that of the view, and beyond that of the rebase. */
  private long behindSinceMs = NOT_BEHIND;

  private long rebaseBehindSinceMs = NOT_BEHIND;
  private @Nullable RebaseRunner running;
  private long restUntilMs = Long.MIN_VALUE;
  private long begunAtMs;
  private long rebaseCurrentAtMs;

  /** See {@link #news()}; and what that was for the prefixes of the view and of the rebase. */
  private long news;

  private long viewNews;
  private long rebaseNews;

  /** Why the queue could not be applied to the present prefix, if it could not. */
  private Answer.@Nullable Refused obstacle;

  /** By position, how often queued updates were stopped. */
  private final Map<Long, Integer> stops = new HashMap<>(0);

  /** How many rebases in a row were stopped. */
  private int stoppedRebases;

  /** Whether the last was stopped in a checkpoint, so that the next goes without. */
  private boolean checkpointStopped;

  /** How many updates were given up with no old view. Many make the rests between stops longer. */
  private int leftOut;

  /** The position of an update that the view holds and no rebase could finish, or 0. */
  private long unfinishable;

  /**
   * {@code prefix} gives a new running instance of the confirmed state each time. {@code rebased}
   * runs when a rebase has ended in the background.
   */
  TentativeView(
      Shard shard,
      Copy activation,
      Journal journal,
      Subscription subscription,
      Supplier<LiveState> prefix,
      Runnable rebased) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.activation = activation;
    this.journal = journal;
    this.subscription = subscription;
    this.prefix = prefix;
    this.rebased = rebased;
  }

  /** The view, with every accepted update applied; or null, for the reason of {@link #absence}. */
  @Nullable LiveState current() {
    rebaseOnDemand();
    if (view == null) {
      return null;
    }
    if (view.state().stop() != null) {
      view.state().recover();
    }
    return view.state();
  }

  Answer absence() {
    return obstacle != null ? obstacle : stoppedRebases > 0 ? StopCause.REFUSAL : BEING_BUILT;
  }

  /** Counts the changes of the prefix. */
  long news() {
    return news;
  }

  /**
   * Whether a call should wait for a rebase: for the first view, or for that of a short queue on
   * the prefix that was shown when the call came. Its caller may have had a verdict from that.
   */
  boolean worthWaiting(long newsAtArrival, long arrivedMs) {
    if (journal.isEmpty() || (view != null && (viewNews >= newsAtArrival || !shortQueue()))) {
      return false;
    }
    rebaseOnDemand();
    return running != null && loop.millis() - Math.min(arrivedMs, begunAtMs) <= STALE_AFTER_MS;
  }

  /** Whether no view that may yet be shown has an update up to this position as tentative. */
  boolean restsOn(long position) {
    if (!isBeneath(position)) {
      rebaseOnDemand();
    }
    return isBeneath(position);
  }

  private boolean isBeneath(long position) {
    long needed = Math.min(position, journal.contained());
    TentativeState oldest = view == null && running != null ? running.rebase().draft() : view;
    return (oldest == null || oldest.basePosition() >= needed)
        && (snapshot == null || snapshot.basePosition() >= needed)
        && !activation.snapshots().mayShowAsTentative(needed);
  }

  /** Whether callers may have seen a longer prefix beneath a view, or its verdicts. */
  boolean hasShownBeyond(ViewSnapshot.Basis basis) {
    return view == null ? snapshot == null : basis.isOlderThan(view);
  }

  /**
   * No later than the prefix of the view, or of the latest rebase, was last known to be current.
   */
  long currentAtWallMs(TentativeState state) {
    long atMs = state.equals(view) ? Math.min(rebaseCurrentAtMs, behindSinceMs) : rebaseCurrentAtMs;
    return shard.host().regionClock().nowMs() - (loop.millis() - atMs);
  }

  /** Whether the view rests on a prefix that has this version, if there is a view. */
  boolean has(long version) {
    return view != null && view.baseVersion() >= version;
  }

  /** The confirmed version beneath {@link #current}. */
  long baseVersion() {
    return Objects.requireNonNull(view).baseVersion();
  }

  /** Null if {@link #current} may take an update; otherwise why not. */
  Answer.@Nullable Refused refusalOf(RecordedUpdate update) {
    return Objects.requireNonNull(view).refusalOf(update);
  }

  /** For how long {@link #current} has lacked confirmed updates that the copy has, or 0. */
  long staleMs() {
    long behindMs = behindSinceMs == NOT_BEHIND ? 0 : loop.millis() - behindSinceMs;
    return behindMs > STALE_AFTER_MS ? behindMs + subscription.underWayMs() : 0;
  }

  long weightBytes() {

    return (view == null ? 0 : view.weightBytes()) + (running == null ? 0 : running.weightBytes());
  }

  /** Applies an update to a readable view. If it is confirmed there, it must be journaled next. */
  Answer apply(RecordedUpdate update) {
    TentativeState draft = Objects.requireNonNull(view);
    snapshot = null;
    if (update.id().chosen() && keysOf(draft).insteadOfRunning(update) instanceof Answer instead) {
      activation
          .confirmedKeys()
          .askIfEvicted(instead, activation.id(), subscription.sequencer().era(), update);
      return instead;
    }
    UpdateBatch.Builder batch = journal.joining();
    long startNanos = callsAreTimed ? 0 : loop.nanos();
    Answer answer = draft.apply(update, batch, batch.count());
    if (!callsAreTimed) {
      charge(loop.nanos() - startNanos);
    }
    draft.checkpointIfDue();
    return answer;
  }

  /** Says whether each call is to be {@linkplain #charge charged} by whoever times it anyway. */
  void callsAreTimed(boolean timed) {
    callsAreTimed = timed;
  }

  void charge(long nanos) {
    if (view != null) {
      view.charge(nanos);
    }
    if (running != null) {
      running.accepted(nanos);
    }
  }

  /** Has the first view built from a stored one, unless the prefix overtakes that first. */
  void startFrom(ViewSnapshot stored, boolean behind, Supplier<TentativeState> state) {
    snapshot = new Start(stored.basis().contained(), stored.position(), news, state);
    long ageMs = shard.host().regionClock().nowMs() - stored.currentAtWallMs();
    rebaseCurrentAtMs = loop.millis() - Math.max(0, ageMs);
    noneShownBeyondSnapshot = behind;
    if (behind) {
      news++;
      behindSinceMs = rebaseCurrentAtMs;
    }
  }

  /** Says that no new view may rest on the prefixes so far, since the sequencer was restored. */
  void prefixUndone() {
    snapshot = null;
    abandon();
  }

  /** The view, if it rests on the shown prefix and has run every update. */
  @Nullable TentativeState upToDate() {
    return outdated || viewNews != news ? null : whole();
  }

  /** The view, on whatever prefix, if it has run every update. */
  @Nullable TentativeState whole() {
    return stops.isEmpty() ? view : null;
  }

  /** Says that updates may have joined the queue without being applied here. */
  void forget() {
    view = null;
    abandon();
  }

  /** Drops a view that no caller has seen, if an earlier host may have shown the news it lacks. */
  void forgetIfBehind() {
    if (!noneShownBeyondSnapshot && (view != null ? viewNews : rebaseNews) < news) {
      snapshot = null;
      view = null;
      if (rebaseNews < news) {
        abandon();
      }
    }
  }

  /** Says that the confirmed prefix has grown, or that updates have left the queue. */
  void prefixChanged() {
    outdated = true;
    if (view != null || (snapshot != null && snapshot.position() <= journal.contained())) {
      snapshot = null;
    }
    obstacle = null;
    news++;
    // If the copy was out of touch, the view has lacked this news for longer than the copy has had
    // it.
    long sinceMs = loop.millis() - subscription.staleMs();
    behindSinceMs = Math.min(behindSinceMs, sinceMs);
    rebaseBehindSinceMs = Math.min(rebaseBehindSinceMs, sinceMs);
    if (journal.isEmpty()) {
      view = null;
      dropRebase();
      stops.clear();
      leftOut = 0;
      stoppedRebases = 0;
      checkpointStopped = false;
    } else if (!stops.isEmpty()) {
      stops.keySet().removeIf(position -> position <= journal.resolved());
    }
    if (running != null && (running.rebase().overtaken() || freesNoVerdict(running.rebase()))) {
      dropRebase();
    }
  }

  /**
   * The first news after a cut is often of other regions alone. The verdicts would wait for two.
   */
  private boolean freesNoVerdict(Rebase begun) {
    long base = begun.draft().basePosition();
    return view != null
        && base == view.basePosition()
        && base < journal.contained()
        && !begun.halfDone();
  }

  /**
   * Starts a rebase in the background, if one is due. While the host is short of memory, a first
   * view waits until somebody asks for it.
   */
  void pursue(long nowMs) {
    if (running != null && running.parked()) {
      running.proceed();
    }
    if (outdated
        && !journal.isEmpty()
        && (view != null || setBack() || !shard.host().copyMemory().crowded())
        && running == null
        && nowMs >= restUntilMs
        && (view == null || journal.contains(unfinishable))) {
      shard.host().stats().add(HostStats.Event.SHADOW_REBASE);
      begin().proceed();
    }
  }

  /** Whether a short queue needs no {@link #pursue}. */
  boolean needsNoVisit() {
    return running == null && !setBack();
  }

  private void rebaseOnDemand() {
    if (outdated && running == null && !setBack() && (view == null || shortQueue())) {
      begin().startAtOnce();
    }
  }

  /** Whether the last rebase came to nothing, so that only the background makes another. */
  private boolean setBack() {
    return stoppedRebases > 0 || obstacle != null;
  }

  private boolean shortQueue() {
    return journal.accepted() - journal.resolved() <= SHORT_QUEUE && !journal.spilled();
  }

  private RebaseRunner begin() {
    begunAtMs = loop.millis();
    snapshot = view == null ? snapshot : null;
    rebaseNews = snapshot == null ? news : snapshot.news();
    outdated = rebaseNews != news;
    rebaseBehindSinceMs = outdated ? behindSinceMs : NOT_BEHIND;
    if (snapshot == null) {
      rebaseCurrentAtMs = begunAtMs - subscription.staleMs();
    }
    long position = snapshot == null ? journal.contained() : snapshot.position();
    TentativeState draft =
        snapshot == null
            ? new TentativeState(loop, prefix.get(), position)
            : snapshot.state().get();
    Rebase next = new Rebase(loop, journal, draft, position, givenUp(), keysOf(draft));
    running = new RebaseRunner(shard, activation, journal, next, !checkpointStopped, this);
    return running;
  }

  private ConfirmedKeys.OfPrefix keysOf(TentativeState draft) {
    return activation
        .confirmedKeys()
        .of(activation.id(), subscription.sequencer(), draft.baseVersion());
  }

  /** Any thread may use the result. */
  private LongPredicate givenUp() {
    Map<Long, Integer> known = Map.copyOf(stops);
    return position -> !known.isEmpty() && known.getOrDefault(position, 0) >= MOST_STOPS;
  }

  @Override
  public boolean mayEnd(Rebase done) {
    return activation.snapshots().makeWayFor(done.draft());
  }

  @Override
  public void ended(RebaseRunner runner, Rebase.Halt halt, boolean inBackground) {
    Rebase own = runner.rebase();
    switch (halt) {
      case DONE -> takeOver(own);
      // There is a newer prefix to start from.
      case PAUSED, SPILLED -> abandon();
      case STOPPED -> stopped(own);
      case OVERFULL -> {
        running = null;
        obstacle = own.objection();
      }
      case KEY_IN_DOUBT -> {
        // The old view serves on, until the keys have come or the prefix has that update.
        obstacle = own.objection();
        restUntilMs = loop.millis() + LEAST_REST_MS + (loop.millis() - begunAtMs);
        abandon();
      }
      case UNFIT -> {
        snapshot = null;
        view = null;
        obstacle = own.objection();
        restUntilMs = loop.millis() + LONGEST_REST_MS + REST_FACTOR * (loop.millis() - begunAtMs);
        abandon();
      }
    }
    if (halt == Rebase.Halt.DONE && inBackground) {
      long restMs =
          REST_FACTOR * runner.onLoopNanos() / 1_000_000
              + Math.min(loop.millis() - begunAtMs, LONGEST_REST_BESIDE_MS);
      rebased.run();
      activation.changed();
      restUntilMs = loop.millis() + Math.clamp(restMs, LEAST_REST_MS, LONGEST_REST_MS);
    }
  }

  private void takeOver(Rebase done) {
    view = done.draft();
    viewNews = rebaseNews;
    running = null;
    obstacle = null;
    behindSinceMs = rebaseBehindSinceMs;
    stoppedRebases = 0;
    checkpointStopped = false;
    leftOut = 0;
    unfinishable = 0;
  }

  /** The rebase is of no use, and the next is put off. */
  private void stopped(Rebase spoiled) {
    snapshot = null;
    StopCause.During during = Objects.requireNonNull(spoiled.draft().state().stop()).during();
    if (during == StopCause.During.METHOD
        && stops.merge(spoiled.position(), 1, Integer::sum) == MOST_STOPS) {
      leftOut += view == null ? 1 : 0;
      unfinishable = view == null ? 0 : spoiled.position();
    }
    shard.host().stats().add(HostStats.Event.REBASE_STOPPED);
    stoppedRebases = during == StopCause.During.METHOD ? 1 : stoppedRebases + 1;
    checkpointStopped |= during == StopCause.During.SAVING;
    int doublings = Math.min(stoppedRebases + Math.clamp(leftOut - 2, 0, 4), 10);
    restUntilMs = loop.millis() + ((long) LEAST_REST_MS << doublings);
    abandon();
  }

  private void abandon() {
    dropRebase();
    outdated = true;
  }

  private void dropRebase() {
    if (running != null) {
      running.drop();
      running = null;
    }
  }
}
