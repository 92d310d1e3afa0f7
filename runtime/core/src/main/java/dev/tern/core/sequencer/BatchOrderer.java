package dev.tern.core.sequencer;

import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.StopCause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sequencer's waiting batches on its state, on the loop or beside it, and gives checkpoints
 * to save. It orders on while one is being saved, unless that save needs the running state.
 */
final class BatchOrderer {
  /** No further update is begun on the loop after this. The rest of its batch runs beside it. */
  static final long ON_LOOP_NANOS = 2_000_000;

  /**
   * A lost region takes no verdicts until its restore ends, so later ones go without large results.
   */
  private static final int MAX_RESULT_BYTES_WHEN_LOST = 4 << 20;

  /** How long an upgrade may take to reach this host. After that the method counts as removed. */
  private static final int AWAIT_BUILD_MS = 10 * 60_000;

  private static final int SIGNAL_EVERY_MS = 1000;
  private static final long SLICE_NANOS = 500_000;
  private static final int SLICE_BATCHES = 64;

  /**
   * An undo runs again all since the checkpoint, in one go. So with more work than this since, not
   * even one update is run on the loop.
   */
  private static final long LONGEST_UNDO_NANOS = 50_000_000;

  /** A busy actor's state of this size is encoded beside the loop. */
  private static final int LARGE_STATE_BYTES = 256 << 10;

  /** Takes a checkpoint of so many updates, or null if there is nothing new to save. */
  interface Saver {
    void save(@Nullable StateCheckpoint checkpoint, long updates);

    /** Says that there is something new to save. */
    void request();

    /** Says that ordering waits for the save that has been asked for. */
    void hurry();
  }

  private final Shard shard;
  private final Loop loop;
  private final Activation activation;
  private final Sequencer.Seat seat;
  private final CopyReplicator feed;
  private final UnsavedVerdicts verdicts;
  private final InboxBudget room;
  private final SequencerMemory memory;
  private final Saver saver;
  private final KeyVerdicts sharedKeys;
  private final SuspectUpdates suspects;
  private final FatalMethods condemned;
  private final LetterBudgetWait roomWait;
  private final SaveCosts costs = new SaveCosts();

  /** What has been ordered since the last checkpoint, in case it has to be done again. */
  private final List<FairBatchScheduler.Turn> ordered = new ArrayList<>();

  private long orderedUpdates;
  private long orderedBytes;
  private long orderedNanos;
  private long nanosAnUpdate = Long.MAX_VALUE;

  /** So many batches left a state that could not be saved. The next save is of no more. */
  private int batchesToCheck;

  /** Whether a reminder that is not yet saved must run before the next batch. */
  private boolean reminderWaits;

  private boolean sliceScheduled;
  private int pauses;
  private boolean retired;

  /** Whether a checkpoint is awaited from the stint, and whether one has yet to be saved. */
  private boolean checkpointing;

  private boolean saving;

  /** Whether nothing may be ordered between that checkpoint and its save. */
  private boolean standsStill;

  /** While there is one, it has the running state. */
  private @Nullable OffloadedOrdering stint;

  private Runnable unpinStint = () -> {};

  /** The stint's last outcome, if that cannot be dealt with until the state is back. */
  private OffloadedOrdering.@Nullable Outcome unsettled;

  private boolean signalling;

  BatchOrderer(
      Shard shard,
      Activation activation,
      Sequencer.Seat seat,
      CopyReplicator feed,
      UnsavedVerdicts verdicts,
      InboxBudget room,
      SequencerMemory memory,
      Saver saver) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.activation = activation;
    this.seat = seat;
    this.feed = feed;
    this.verdicts = verdicts;
    this.room = room;
    this.memory = memory;
    this.saver = saver;
    this.sharedKeys =
        new KeyVerdicts(shard, activation.id(), seat, () -> activation.pinned(this::scheduleSlice));
    this.suspects = new SuspectUpdates(shard, activation.id());
    this.condemned = new FatalMethods(shard, activation.id(), activation, this::scheduleSlice);
    this.roomWait = new LetterBudgetWait(shard, seat, this::pause);
  }

  boolean stateIsLent() {
    return stint != null;
  }

  /** Whether the running state has, or may have, more than the last checkpoint. */
  boolean isAhead() {
    return stint != null || !ordered.isEmpty();
  }

  /** Whether a checkpoint has been asked for, and is not yet saved. */
  boolean checkpointUnderWay() {
    return checkpointing || saving;
  }

  /** Whether anything waits to be ordered or saved. */
  boolean hasWork() {
    return isAhead() || checkpointUnderWay() || anyWaiting();
  }

  boolean saveIsDue() {
    boolean due = reminderWaits || sharedKeys.saveIsDue();
    for (CopyProgress follower : feed.followers()) {
      due |= follower.saveIsDue();
    }
    return due;
  }

  /** Says that a batch has come from a region. */
  void heardFrom(int region) {
    roomWait.heardFrom(region);
  }

  void scheduleSlice() {
    if (!sliceScheduled && anyWaiting()) {
      sliceScheduled = true;
      shard.schedule(
          0,
          activation.pinned(
              () -> {
                sliceScheduled = false;
                slice();
              }));
    }
  }

  /** Orders the regions' batches in turn, then lets the loop's other actors run. */
  void slice() {
    if (retired || pauses > 0 || (saving && standsStill)) {
      return;
    }
    if (stint != null) {
      supply(stint);
      return;
    }
    if (shard.host().sequencerStops().stopInTurn() || shard.host().slowCalls().turnIsSpent()) {
      scheduleSlice();
      return;
    }
    if (anyWaiting() && ordered.isEmpty() && (storeIsBehind() || !memory.beginOrdering())) {
      shard.afterCommit(pause());
      return;
    }
    if (anyWaiting() && !seat.isRunning()) {
      memory.decoding(seat.savedState().length);
    }
    if (anyWaiting() && seat.live().unwritable() != null) {
      takeBackIfStopped(null);
      return;
    }
    long endNanos = loop.nanos() + SLICE_NANOS;
    int batches = 0;
    do {
      if (!orderNext()) {
        return;
      }
    } while (anyWaiting() && ++batches < SLICE_BATCHES && loop.nanos() <= endNanos);
    scheduleSlice();
  }

  /**
   * Gives the saver a checkpoint, at once or in a later turn. It must answer with {@link #saved}.
   *
   * @param still whether the running state must be that of the checkpoint until then
   */
  void checkpoint(boolean still) {
    standsStill = still || singly();
    byte[] saved = seat.savedState();
    long updateBytes = orderedBytes;
    boolean large =
        saved.length >= LARGE_STATE_BYTES
            && orderedUpdates >= shard.host().thresholds().offloadedUpdates();
    if (stint == null && (!large || retired)) {
      took(ordered.isEmpty() ? null : StateCheckpoint.take(seat.live(), saved, costs, updateBytes));
      return;
    }
    OffloadedOrdering taker = stint != null ? stint : newStint(new HashMap<>());
    checkpointing = true;
    taker.requestCheckpoint(
        live -> StateCheckpoint.take(live, saved, costs, updateBytes), standsStill);
    if (stint == null) {
      lend(taker);
    }
  }

  /** Adds what else belongs to the checkpoint to the open batch, which has its verdicts. */
  void saved(boolean anyUpdates) {
    saving = false;
    if (anyUpdates) {
      sharedKeys.save(feed.keys());
      feed.followers().forEach(suspects::saved);
    }
    scheduleSlice();
  }

  /** Orders nothing more, and drops what could not be saved at once. */
  void retire() {
    retired = true;
    checkpointing = false;
    if (stint != null || (saving && isAhead())) {
      takeBack();
    }
    if (stint != null) {
      stint.end();
      stint = null;
      shard.schedule(0, unpinStint);
    }
    sharedKeys.close();
  }

  private boolean anyWaiting() {
    for (CopyProgress follower : feed.followers()) {
      if (!follower.inbox.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it ordered a batch on the loop, and another may follow. */
  private boolean orderNext() {
    FairBatchScheduler.Turn turn = nextTurn();
    if (turn == null || mustSaveBefore(turn.from())) {
      // The commit or the save that is awaited brings the next slice.
      return false;
    }
    if (!ordered.isEmpty() && turn.batch().awaitsSaveOf(seat.live())) {
      reminderWaits = true;
      saver.request();
      return false;
    }
    if (storeIsBehind()) {
      shard.afterCommit(pause());
      return false;
    }
    SlowCalls slowCalls = shard.host().slowCalls();
    boolean many =
        orderedNanos > LONGEST_UNDO_NANOS
            || turn.from().waitingUpdates() >= shard.host().thresholds().offloadedUpdates();
    Map<CallId, StoredOutcome> decidedKeys = new HashMap<>();
    BatchExecution next = takeOut(turn, decidedKeys);
    if (!many && !slowCalls.anyLately() && !next.retrial) {
      long beganNanos = loop.nanos();
      next.run(seat.live(), loop, ON_LOOP_NANOS);
      slowCalls.spend(beganNanos);
    }
    if (!next.finished()) {
      OffloadedOrdering lent = newStint(decidedKeys);
      lent.add(next);
      if (many) {
        supply(lent);
      }
      lend(lent);
      return false;
    }
    settle(next);
    if (verdicts.mustGiveWay(next.from, next.verdictBytes())) {
      shard.afterCommit(pause());
    }
    return pauses == 0 && !(saving && standsStill);
  }

  private FairBatchScheduler.@Nullable Turn nextTurn() {
    return FairBatchScheduler.next(feed.followers(), this::ready);
  }

  private boolean ready(CopyProgress follower, UpdateBatch next) {
    if (seat.awaitsReminder(next)) {
      saver.hurry();
      return false;
    }
    return next.first() < follower.awaitsBuildAt
        && verdicts.hasRoomFor(follower)
        && !condemned.holdUp(next)
        && sharedKeys.known(next);
  }

  private boolean storeIsBehind() {
    return shard.batchFull() || shard.host().budgets().unconfirmed().halfUsed();
  }

  private boolean singly() {
    return suspects.any() || batchesToCheck > 0 || roomWait.batchesToSave() > 0;
  }

  private boolean mustSaveBefore(CopyProgress next) {
    return !ordered.isEmpty()
        && (sharedKeys.saveIsDue()
            || ordered.size() == batchesToCheck
            || ordered.size() == roomWait.batchesToSave()
            || suspects.includeNext(next));
  }

  private BatchExecution takeOut(
      FairBatchScheduler.Turn turn, Map<CallId, StoredOutcome> decidedKeys) {
    CopyProgress from = turn.from();
    boolean checkingSize = batchesToCheck > 0 || suspects.careful();
    KeyVerdicts.Judge judge = sharedKeys.judgeOf(from.region, turn.batch(), decidedKeys);
    BatchExecution next = new BatchExecution(from, turn.batch(), judge, suspects, checkingSize);
    next.setVerdictOnAll(shard.host().standby().verdictOnAllOf(activation.id()));
    if (from.owedBytes() > MAX_RESULT_BYTES_WHEN_LOST
        && shard.host().cluster().topology().lost(from.region)) {
      next.shedResults();
    }
    FairBatchScheduler.take(feed.followers(), from);
    return next;
  }

  private OffloadedOrdering newStint(Map<CallId, StoredOutcome> decidedKeys) {
    return new OffloadedOrdering(loop, seat.live(), decidedKeys, () -> shard.run(this::collect));
  }

  private void supply(OffloadedOrdering to) {
    if (storeIsBehind() || sharedKeys.saveIsDue()) {
      to.end();
    }
    while (!singly()
        && to.wantsMore(nanosAnUpdate)
        && nextTurn() instanceof FairBatchScheduler.Turn turn) {
      to.add(takeOut(turn, to.decidedKeys));
    }
  }

  private void lend(OffloadedOrdering lent) {
    stint = lent;
    memory.unheardOf(true);
    unpinStint = activation.pinned(() -> {});
    shard.host().stats().add(HostStats.Event.ORDERED_ASIDE);
    lent.start();
    signalWhileLent();
  }

  /** Costly updates leave long gaps between verdicts, which a copy must not take for a cut. */
  private void signalWhileLent() {
    if (stint != null && !signalling) {
      signalling = true;
      shard.schedule(
          SIGNAL_EVERY_MS,
          activation.pinned(
              () -> {
                signalling = false;
                feed.signalWork();
                signalWhileLent();
              }));
    }
  }

  private void collect() {
    memory.unheardOf(false);
    while (stint instanceof OffloadedOrdering current) {
      if (shard.batchFull()) {
        shard.afterCommit(this::collect);
        return;
      }
      switch (current.poll()) {
        case null -> {
          slice();
          return;
        }
        case BatchExecution done when done.wentThrough() -> {
          keep(done, done.batch);
          saver.request();
        }
        case StateCheckpoint taken
            when taken.state() != null && !taken.hasEffects() && !standsStill ->
            took(taken);
        case OffloadedOrdering.Ended end -> ended(current, end.failure());
        case OffloadedOrdering.Outcome other -> unsettled = other;
      }
    }
  }

  private void ended(OffloadedOrdering done, @Nullable Throwable failure) {
    if (failure != null) {
      throw new IllegalStateException("ordering failed", failure);
    }
    Runnable unpin = unpinStint;
    OffloadedOrdering.Outcome last = unsettled;
    stint = null;
    unsettled = null;
    done.unordered().forEach(it -> FairBatchScheduler.putBack(it.from, it.batch));
    if (last instanceof BatchExecution execution) {
      settle(execution);
    } else if (last instanceof StateCheckpoint taken) {
      took(taken);
    }
    if (checkpointing) {
      checkpoint(standsStill);
    }
    slice();
    unpin.run();
  }

  /**
   * Keeps the verdicts on a batch that the loop or an ended stint has run, or else takes all back.
   */
  private void settle(BatchExecution done) {
    CopyProgress from = done.from;
    UpdateBatch head = done.batch;
    if (done.endedEarly() && seat.live().stop() == null) {
      head = head.through(done.latestPosition());
      FairBatchScheduler.putBack(from, done.batch.after(done.latestPosition()));
      room.split(done.batch, head, from.inbox.element());
    }
    keep(done, head);
    if (takeBackIfStopped(done)) {
      return;
    }
    if (done.metUnknownMethod() && !from.awaitedBuild) {
      awaitBuild(from, head.first());
    } else if (done.lackedRoom() && roomWait.putsOff(ordered.size() - 1)) {
      // It keeps its turn, or other regions would take whatever room comes free.
      from.servedUpdates--;
      takeBack();
    }
    if (pauses == 0) {
      saver.request();
    }
  }

  private void keep(BatchExecution done, UpdateBatch batch) {
    Check.that(!retired, "a sequencer gave verdicts after its actor was handed over");
    memory.ordered(batch.count(), done.allocatedBytes());
    sharedKeys.ordered(done.batch);
    sharedKeys.adopt(done.keys, done.from.region);
    verdicts.add(done.from, batch, done.page(), done.runs());
    ordered.add(new FairBatchScheduler.Turn(done.from, batch));
    orderedUpdates += batch.count();
    orderedBytes += batch.bytes().length;
    orderedNanos += done.workedNanos();
    nanosAnUpdate = 1 + orderedNanos / orderedUpdates;
    if (stint != null && done.from.isOverdrawn()) {
      stint.end();
    }
  }

  private void took(@Nullable StateCheckpoint taken) {
    checkpointing = false;
    if (taken != null && taken.state() == null && !takeBackIfStopped(null)) {
      shard.host().stats().add(HostStats.Event.STATE_TOO_LARGE);
      batchesToCheck = ordered.size();
      takeBack();
    }
    saving = true;
    if (taken == null || ordered.isEmpty()) {
      saver.save(null, 0);
      return;
    }
    long updates = orderedUpdates;
    standsStill |= taken.hasEffects();
    batchesToCheck = 0;
    roomWait.saved();
    ordered.forEach(each -> room.release(each.batch()));
    clearOrdered();
    sharedKeys.checkpoint();
    verdicts.checkpoint(standsStill);
    saver.save(taken, updates);
  }

  /** Orders nothing until the result is run. */
  private Runnable pause() {
    pauses++;
    return activation.pinned(
        () -> {
          pauses--;
          scheduleSlice();
        });
  }

  /**
   * A copy on a newer build has accepted an update that this one cannot run. Its region's queue
   * waits, and is sent again to whichever host takes over when this one is upgraded.
   */
  private void awaitBuild(CopyProgress from, long position) {
    from.awaitsBuildAt = position;
    takeBack();
    room.dropWaitingIfCrowded(from);
    shard.schedule(
        AWAIT_BUILD_MS,
        activation.pinned(
            () -> {
              from.awaitsBuildAt = Long.MAX_VALUE;
              from.awaitedBuild = true;
              scheduleSlice();
            }));
  }

  /** After a stop, takes back all since the checkpoint, and pauses. */
  private boolean takeBackIfStopped(@Nullable BatchExecution in) {
    if (!(seat.live().stop() instanceof StopCause stop)) {
      return false;
    }
    takeBack();
    shard.schedule(suspects.stopped(stop, in), pause());
    return true;
  }

  /**
   * Drops the running state and all verdicts since the checkpoint, none of which counts yet, and
   * returns their batches to the inboxes. The next running state starts from the saved one, so a
   * checkpoint must be saved first.
   */
  private void takeBack() {
    standsStill = true;
    seat.revert();
    verdicts.revert();
    sharedKeys.revert();
    ordered.reversed().forEach(each -> each.from().inbox.addFirst(each.batch()));
    clearOrdered();
    memory.saved();
  }

  private void clearOrdered() {
    ordered.clear();
    reminderWaits = false;
    orderedUpdates = 0;
    orderedBytes = 0;
    orderedNanos = 0;
  }
}
