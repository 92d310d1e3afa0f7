package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy's calls, briefly and in order, until it is fit to answer them. They wait for a cold
 * copy's first push, for a rebase of the view, for the store or the region to say that the epoch is
 * still this host's, for a neighbour to know what is shown, for the pause after a stop, and for
 * {@link SlowCalls}. What a run has left after one slice waits here too.
 */
final class HeldCalls {

  /** A call has this much of its time left when it stops waiting for the sequencer. */
  private static final int SPARE_MS = 200;

  private static final long SLICE_NANOS = 1_000_000;
  private static final int FEW_CALLS = 16;
  private static final int LOOK_AGAIN_MS = 100;

  /** Fewer chores than this come round often enough to end the waits in time. */
  private static final int MANY_CHORES = 500;

  private record Held(CallAttempt attempt, long news, long arrivedMs) {}

  private final Shard shard;
  private final Activation activation;
  private final Subscription subscription;
  private final PushedState pushed;
  private final ViewFloor floor;
  private final TentativeView view;
  private final CopyRuns runs;
  private final RunReadings readings;
  private final Consumer<CallAttempt> serve;
  private final Runnable look;
  private final ArrayDeque<Held> held = new ArrayDeque<>(0);

  /** Null until a call has been held. */
  private @Nullable BacklogShedder shedder;

  private int burst;
  private boolean thawing;
  private boolean looking;
  private boolean checkingFence;
  private boolean pausing;
  private boolean viewInDoubt;

  /** {@code look} ends whatever waits have lasted long enough, and calls {@link #thaw}. */
  HeldCalls(
      Shard shard,
      Activation activation,
      Subscription subscription,
      PushedState pushed,
      ViewFloor floor,
      TentativeView view,
      RunReadings readings,
      Consumer<CallAttempt> serve,
      Runnable look) {
    this.shard = shard;
    this.activation = activation;
    this.subscription = subscription;
    this.pushed = pushed;
    this.floor = floor;
    this.view = view;
    this.runs = new CopyRuns(shard, activation.id());
    this.readings = readings;
    this.serve = serve;
    this.look = look;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** Says that an earlier host may have shown more than the store had for this copy. */
  void doubtView() {
    viewInDoubt = true;
  }

  /**
   * Says that so many calls may enter in this turn. If they are many, they are served in slices.
   */
  void expect(int calls) {
    burst = calls > FEW_CALLS ? calls : 0;
  }

  void enter(CallAttempt attempt) {
    boolean needsNoView = attempt.isQuery() && attempt.call().view() == View.CONFIRMED;
    long nowMs = shard.host().loop().millis();
    long news = view.news();
    boolean inBurst = burst > 0 && !needsNoView;
    burst = Math.max(0, burst - 1);
    boolean delayed = inBurst || slowCalls().delays(attempt);
    if (!delayed && !copyUnfit() && (needsNoView || (held.isEmpty() && !viewUnfit(news, nowMs)))) {
      serve(attempt, news, nowMs);
      return;
    }
    held.add(new Held(attempt, news, nowMs));
    // It may have waited already, for the shard to open or the copy to load.
    subscription.waitAtMostUntil(attempt.deadlineMs() - SPARE_MS);
    keepOldestInTime();

    // One leaves for each that comes, so that the host's intake feels what the calls cost.
    if (thawing && !inBurst && !worthWaiting() && !slowCalls().delays(held.getFirst().attempt())) {
      serveOldest();
    }
    checkFence();
    lookSoon();
    if (delayed) {
      thaw();
    }
  }

  /** Lets the calls go on, if there is no longer a reason to hold them. */
  void thaw() {
    if (held.isEmpty() || thawing) {
      return;
    }
    keepOldestInTime();
    if (!copyUnfit()) {
      thawing = true;
      Runnable slice = activation.pinned(this::serveSome);
      shard.host().chores().addSlice(() -> shard.run(slice));
    } else if (held.getFirst().attempt().answered()) {
      held.removeIf(it -> it.attempt().answered());
    }
  }

  /** The wait for the sequencer may have begun anew since that call came. */
  private void keepOldestInTime() {
    CallAttempt oldest = held.getFirst().attempt();
    if (!oldest.answered()) {
      subscription.waitAtMostUntil(oldest.deadlineMs() - SPARE_MS);
    }
  }

  private void serveSome() {
    // The slice that asked for this one may have gone on to serve them all.
    if (held.isEmpty()) {
      thawing = false;
      return;
    }
    CallAttempt first = held.getFirst().attempt();
    if (slowCalls().delays(first)) {
      slowCalls().await(first, activation.<Boolean>pinned(this::delayEnded));
      return;
    }
    thawing = false;
    checkFence();
    if (!worthWaiting()) {
      shard.host().stats().add(HostStats.Event.COLD_COPY_SERVED, subscription.current() ? 0 : 1);
      shard.host().stats().add(HostStats.Event.SERVED_ON_PEERS_WORD, checkingFence ? 1 : 0);
      long endNanos = shard.host().loop().nanos() + SLICE_NANOS;
      do {
        serveOldest();
      } while (!held.isEmpty() && shard.host().loop().nanos() < endNanos && !worthWaiting());
      thaw();
    }
  }

  private void delayEnded(boolean mayRun) {
    if (mayRun) {
      serveSome();
      return;
    }
    thawing = false;
    while (!held.isEmpty()) {
      held.remove().attempt().answer(SlowCalls.TOO_MANY);
    }
  }

  /** Serves a call or a run. What is left of a run after a slice goes first in a later turn. */
  private void serve(CallAttempt first, long news, long arrivedMs) {
    long nowNanos = shard.host().loop().nanos();
    long endNanos = nowNanos + SLICE_NANOS;
    subscription.served();
    readings.beginSlice();
    CallAttempt next = first;
    do {
      CallAttempt attempt = next;
      next = attempt.leaveRun();
      if (shedder != null) {
        long nowMs = Math.floorDiv(nowNanos, 1_000_000);
        shedder.shedIfLate(attempt, nowMs - arrivedMs, nowMs);
      }
      view.callsAreTimed(next != null);
      serve.accept(attempt);
      view.callsAreTimed(false);
      long tookNanos = slowCalls().ran(attempt, nowNanos);
      view.charge(next != null ? tookNanos : 0);
      nowNanos += tookNanos;
    } while (next != null && nowNanos < endNanos && !slowCalls().delays(next) && !awaitsPause());
    readings.endSlice();
    if (next != null) {
      held.addFirst(new Held(next, news, arrivedMs));
      thaw();
    }
  }

  private void serveOldest() {
    Held oldest = held.remove();
    shedder = shedder == null ? new BacklogShedder(shard.host()) : shedder;
    serve(oldest.attempt(), oldest.news(), oldest.arrivedMs());
  }

  private SlowCalls slowCalls() {
    return shard.host().slowCalls();
  }

  private void lookSoon() {
    if (!looking && !held.isEmpty() && shard.host().chores().size() >= MANY_CHORES) {
      looking = true;
      shard.schedule(LOOK_AGAIN_MS, activation.pinned(this::lookAgain));
    }
  }

  private void lookAgain() {
    looking = false;
    look.run();
    lookSoon();
  }

  private void checkFence() {
    if (!checkingFence && !shard.lease().uncontested()) {
      checkingFence = true;
      shard.afterCommit(activation.pinned(this::fenceChecked));
    }
  }

  private void fenceChecked() {
    checkingFence = false;
    thaw();
  }

  private boolean worthWaiting() {
    Held first = held.getFirst();
    return copyUnfit() || viewUnfit(first.news(), first.arrivedMs());
  }

  /** A view may have been built in the background, before the push for which the calls waited. */
  private boolean viewUnfit(long news, long arrivedMs) {
    if (viewInDoubt && !pushed.belowFloor()) {
      viewInDoubt = false;
      view.forgetIfBehind();
    }
    return view.worthWaiting(news, arrivedMs);
  }

  private boolean copyUnfit() {
    return !shard.lease().uncontested()
        || subscription.worthWaiting()
        || floor.awaitsNeighbour()
        || awaitsPause();
  }

  /** The calls behind one that was stopped are not to blame for it. */
  private boolean awaitsPause() {
    long pauseMs = runs.briefPauseMs();
    if (pauseMs > 0 && !pausing) {
      pausing = true;
      shard.schedule(pauseMs, activation.pinned(this::pauseEnded));
    }
    return pauseMs > 0;
  }

  private void pauseEnded() {
    pausing = false;
    thaw();
  }
}
