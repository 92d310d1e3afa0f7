package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.Activation;
import dev.tern.core.port.Loop;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.HashMap;
import java.util.List;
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
final class TentativeView {
  private static final Answer.Refused BEING_BUILT =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this host is still applying the updates that await their verdicts; try again shortly, or read the confirmed view");

  private static final int SHORT_QUEUE = 128;
  private static final long SLICE_NANOS = 300_000;
  private static final int SLICE_BATCHES = 16;

  /** The slice that runs in a call's own turn. For a short queue it is nearly always enough. */
  private static final long DEMANDED_SLICE_NANOS = 5_000_000;

  /** A slice is longer by twice what new updates took since the last, so that it gains on them. */
  private static final int GAIN_FACTOR = 2;

  private static final long LONGEST_SLICE_NANOS = 50_000_000;

  /** Rebasing takes at most one part in this many of the loop's time. */
  private static final int REST_FACTOR = 10;

  /** Work on another thread is followed by as long a rest, up to this. Verdicts wait for it. */
  private static final long LONGEST_REST_BESIDE_MS = 100;

  /** A rebase with so many updates left reads spilled batches in large pages. */
  private static final int MANY_UPDATES = 100_000;

  private static final int LARGE_PAGE_BYTES = 2 << 20;

  private static final int LEAST_REST_MS = 50;
  private static final int LONGEST_REST_MS = 1000;

  /**
   * A view is always a little behind while it is rebased. Beyond this, no call waits for it, and
   * its answers say so.
   */
  private static final int STALE_AFTER_MS = 1000;

  private static final int MOST_STOPS = 2;
  private static final long NOT_BEHIND = Long.MAX_VALUE;

  /** A stored view on the present prefix, which has the updates up to a position. */
  private record Start(long position, Supplier<TentativeState> state) {}

  private final Shard shard;
  private final Loop loop;
  private final Activation activation;
  private final Journal journal;
  private final Subscription subscription;
  private final Supplier<LiveState> prefix;
  private final Runnable rebased;

  private @Nullable TentativeState view;
  private boolean outdated = true;
  private @Nullable Start snapshot;

  /** When the prefix first grew beyond that of the view, and beyond that of the rebase. */
  private long behindSinceMs = NOT_BEHIND;

  private long rebaseBehindSinceMs = NOT_BEHIND;
  private @Nullable Rebase rebase;
  private long restUntilMs = Long.MIN_VALUE;
  private long begunAtMs;

  /** See {@link #news()}; and what that was for the prefixes of the view and of the rebase. */
  private long news;

  private long viewNews;
  private long rebaseNews;

  /** What new updates have taken since the last slice. */
  private long acceptingNanos;

  /** What the rebase has taken of the loop's time. */
  private long onLoopNanos;

  /** How many updates it had left when it was last lent, and the journal's end at that time. */
  private long leftWhenLent;

  private long acceptedWhenLent;

  /** The rebase for which spilled batches are being read, if any. */
  private @Nullable Rebase reader;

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
      Activation activation,
      Journal journal,
      Subscription subscription,
      Supplier<LiveState> prefix,
      Runnable rebased) {
    this.shard = shard;
    this.loop = shard.site().loop();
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
    return rebase != null && loop.millis() - Math.min(arrivedMs, begunAtMs) <= STALE_AFTER_MS;
  }

  /** Whether no view that may yet be shown has an update up to this position as tentative. */
  boolean restsOn(long position) {
    if (!isBeneath(position)) {
      rebaseOnDemand();
    }
    return isBeneath(position);
  }

  private boolean isBeneath(long position) {
    TentativeState oldest = view == null && rebase != null ? rebase.draft() : view;
    return oldest == null || oldest.basePosition() >= Math.min(position, journal.contained());
  }

  /** Whether the view rests on a prefix that has this version, if there is a view. */
  boolean has(long version) {
    return view != null && view.baseVersion() >= version;
  }

  /** The confirmed version beneath {@link #current}. */
  long baseVersion() {
    return Objects.requireNonNull(view).baseVersion();
  }

  /** Null if {@link #current} may take another update; otherwise why not. */
  Answer.@Nullable Refused refusal() {
    return Objects.requireNonNull(view).refusal(1);
  }

  /** For how long {@link #current} has lacked confirmed updates that the copy has, or 0. */
  long staleMs() {
    long behindMs = behindSinceMs == NOT_BEHIND ? 0 : loop.millis() - behindSinceMs;
    return behindMs > STALE_AFTER_MS ? behindMs : 0;
  }

  long weightBytes() {
    long readBytes = journal.spilled() ? pageBytes() : 0;
    return (view == null ? 0 : view.weightBytes())
        + (rebase == null ? 0 : rebase.weightBytes() + readBytes);
  }

  /** Applies an update to a readable view. If it is confirmed there, it must be journaled next. */
  Answer apply(RecordedUpdate update) {
    TentativeState draft = Objects.requireNonNull(view);
    snapshot = null;
    UpdateBatch.Builder batch = journal.joining();
    long startNanos = loop.nanos();
    Answer answer = draft.apply(update, batch, batch.count());
    long nanos = loop.nanos() - startNanos;
    draft.took(nanos);
    acceptingNanos += nanos;
    return answer;
  }

  /** Has the first view built from a stored one, unless the prefix changes first. */
  void startFrom(long position, Supplier<TentativeState> state) {
    snapshot = new Start(position, state);
  }

  /** The view, if it rests on the shown prefix and has run every update. */
  @Nullable TentativeState upToDate() {
    return outdated || viewNews != news || !stops.isEmpty() ? null : view;
  }

  /** Says that updates may have joined the queue without being applied here. */
  void forget() {
    view = null;
    abandon();
  }

  /** Says that the confirmed prefix has grown, or that updates have left the queue. */
  void prefixChanged() {
    outdated = true;
    snapshot = null;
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
    if (rebase != null && (rebase.overtaken() || freesNoVerdict(rebase))) {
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
    if (outdated
        && !journal.isEmpty()
        && (view != null || setBack() || !shard.site().copyMemory().crowded())
        && rebase == null
        && nowMs >= restUntilMs
        && (view == null || journal.contains(unfinishable))) {
      shard.site().stats().add(HostStats.Event.SHADOW_REBASE);
      proceed(begin());
    }
  }

  private void rebaseOnDemand() {
    if (outdated && rebase == null && !setBack() && (view == null || shortQueue())) {
      goOn(begin(), DEMANDED_SLICE_NANOS, Integer.MAX_VALUE);
    }
  }

  /** Whether the last rebase came to nothing, so that only the background makes another. */
  private boolean setBack() {
    return stoppedRebases > 0 || obstacle != null;
  }

  private boolean shortQueue() {
    return journal.accepted() - journal.resolved() <= SHORT_QUEUE && !journal.spilled();
  }

  private Rebase begin() {
    begunAtMs = loop.millis();
    rebaseNews = news;
    outdated = false;
    rebaseBehindSinceMs = NOT_BEHIND;
    acceptingNanos = 0;
    onLoopNanos = 0;
    rebase =
        snapshot == null
            ? new Rebase(
                loop,
                journal,
                new TentativeState(prefix.get(), journal.contained()),
                journal.contained(),
                givenUp())
            : new Rebase(loop, journal, snapshot.state().get(), snapshot.position(), givenUp());
    return rebase;
  }

  /** Any thread may use the result. */
  private LongPredicate givenUp() {
    Map<Long, Integer> known = Map.copyOf(stops);
    return position -> !known.isEmpty() && known.getOrDefault(position, 0) >= MOST_STOPS;
  }

  /** Goes on beside the loop if much is at hand, and otherwise in a slice. */
  private void proceed(Rebase own) {
    if (rebase != own || own.lent() || reader == own) {
      return;
    }
    leftWhenLent = own.left();
    acceptedWhenLent = journal.accepted();
    if (own.gather() < shard.site().thresholds().offloadedUpdates()) {
      sliceSoon(own);
      return;
    }
    shard.site().stats().add(HostStats.Event.REBASE_OFFLOADED);
    acceptingNanos = 0;
    own.lend(!checkpointStopped, activation.<Supplier<Rebase.Halt>>pinned(it -> back(own, it)));
    if (own.willWantSpilled()) {
      read(own);
    }
  }

  /** Only the loop can end a rebase, and it has a slice whenever the other thread gains little. */
  private void back(Rebase own, Supplier<Rebase.Halt> outcome) {
    if (rebase != own) {
      return;
    }
    Rebase.Halt halt = outcome.get();
    long arrived = journal.accepted() - acceptedWhenLent;
    if (halt != Rebase.Halt.PAUSED) {
      halted(own, halt);
    } else if (leftWhenLent - own.left() < arrived / 2 && reader != own) {
      sliceSoon(own);
    } else {
      proceed(own);
    }
  }

  private void read(Rebase own) {
    reader = own;
    journal.read(own.wanted(), pageBytes(), batches -> readBack(own, batches));
  }

  private int pageBytes() {
    return journal.accepted() - journal.contained() > MANY_UPDATES
        ? LARGE_PAGE_BYTES
        : Journal.REFILL_BYTES;
  }

  private void sliceSoon(Rebase own) {
    Runnable slice = activation.pinned(() -> slice(own));
    shard.site().chores().addSlice(() -> shard.run(slice));
  }

  private void slice(Rebase own) {
    if (rebase != own) {
      return;
    }
    long forNanos = Math.min(SLICE_NANOS + GAIN_FACTOR * acceptingNanos, LONGEST_SLICE_NANOS);
    acceptingNanos = 0;
    if (goOn(own, forNanos, SLICE_BATCHES)) {
      rebased.run();
      activation.changed();
      restUntilMs =
          loop.millis()
              + Math.clamp(
                  REST_FACTOR * onLoopNanos / 1_000_000
                      + Math.min(loop.millis() - begunAtMs, LONGEST_REST_BESIDE_MS),
                  LEAST_REST_MS,
                  LONGEST_REST_MS);
    }
  }

  /** Runs one slice, and returns whether the rebase has become the view. */
  private boolean goOn(Rebase own, long forNanos, int batches) {
    long beganNanos = loop.nanos();
    Rebase.Halt halt = own.advance(forNanos, batches, !checkpointStopped);
    onLoopNanos += shard.site().slowCalls().spend(beganNanos);
    halted(own, halt);
    return halt == Rebase.Halt.DONE;
  }

  private void halted(Rebase own, Rebase.Halt halt) {
    switch (halt) {
      case DONE -> takeOver(own);
      case PAUSED -> proceed(own);
      case SPILLED -> read(own);
      case STOPPED -> stopped(own);
      case OVERFULL -> {
        rebase = null;
        obstacle = own.objection();
      }
      case UNFIT -> {
        snapshot = null;
        view = null;
        obstacle = own.objection();
        restUntilMs = loop.millis() + LONGEST_REST_MS + REST_FACTOR * (loop.millis() - begunAtMs);
        abandon();
      }
    }
  }

  private void readBack(Rebase own, List<UpdateBatch> batches) {
    reader = reader == own ? null : reader;
    if (rebase != own) {
      return;
    }
    if (own.takeReadBack(batches)) {
      shard.site().stats().add(HostStats.Event.SPILLED_BATCH_REBASED, batches.size());
      proceed(own);
    } else {
      // It has been resolved and deleted meanwhile, so there is a newer prefix to start from.
      abandon();
    }
  }

  private void takeOver(Rebase done) {
    view = done.draft();
    viewNews = rebaseNews;
    rebase = null;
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
    shard.site().stats().add(HostStats.Event.REBASE_STOPPED);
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
    if (rebase != null) {
      rebase.drop();
      rebase = null;
    }
  }
}
