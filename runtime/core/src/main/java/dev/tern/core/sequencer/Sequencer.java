package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.SavePacer;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.DeliveryProgress;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StopCause;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders the updates of one multi-instance actor, for as long as it resides in this region. */
public final class Sequencer {
  /** The resident actor that a sequencer works on. */
  public interface Seat {
    /** The running state, which may be ahead of the saved one. */
    LiveState live();

    /** Drops the running state, so that {@link #live} starts again from the saved one. */
    void revert();

    byte[] savedState();

    long savedVersion();

    Location location();

    /** The key of an outcome that moves with the state. */
    byte[] outcomeKey(CallId call);

    /** Adds the running state to the open batch, under a header that includes this sequencer's. */
    void saveLive(byte[] state, byte @Nullable [] change);

    /** The saved state's undelivered letters. Failures from before a region's return are void. */
    DeliveryProgress departures(long returnedAtMs);

    /** Says that the running state and the saved one are, for this turn, the same. */
    void published();
  }

  /** A region that has yet to take this much of its verdicts gets no more. */
  private static final int MAX_UNTAKEN_BYTES = 24 << 20;

  /** A lost region takes none until its restore ends, so later ones go without large results. */
  private static final int MAX_RESULT_BYTES_WHEN_LOST = 4 << 20;

  /** Less in a region that is leaving, so that the verdicts soon fit a handover. */
  private static final int MAX_UNTAKEN_BYTES_WHEN_LEAVING = 512 << 10;

  /** All that is untaken moves in one message and one batch, beside the state and the header. */
  private static final int MAX_HANDED_OVER_BYTES = 24 << 20;

  /** How long an upgrade may take to reach this host. After that the method counts as removed. */
  private static final int AWAIT_BUILD_MS = 10 * 60_000;

  private static final int SIGNAL_EVERY_MS = 1000;

  private static final long SLICE_NANOS = 500_000;
  private static final int SLICE_BATCHES = 64;

  /**
   * An undo runs again all that is unsaved, in one go. So with more work than this unsaved, not
   * even one update is run on the loop.
   */
  private static final long LONGEST_UNDO_NANOS = 50_000_000;

  private final Shard shard;
  private final Activation activation;
  private final Seat seat;
  private final SavePacer pace;
  private final CopyReplicator feed;
  private final KeyVerdicts sharedKeys;
  private final SuspectUpdates suspects;
  private final FatalMethods condemned;
  private final LetterBudgetWait roomWait;
  private final WriteWindow window;
  private final InboxBudget room;
  private final SaveCosts costs = new SaveCosts();

  /** What has been ordered since the last save, in case it has to be done again. */
  private final List<FairBatchScheduler.Turn> unsaved = new ArrayList<>();

  private long unsavedNanos;

  /** So many batches left a state that could not be saved. The next save is of no more. */
  private int batchesToCheck;

  private boolean sliceScheduled;
  private int pauses;
  private boolean retired;
  private boolean savedWhole;

  /** While the state is written ahead of its save, nothing is ordered. */
  private boolean staging;

  /** While there is one, it has the running state. */
  private @Nullable OffloadedOrdering stint;

  private int stintUpdates = OffloadedOrdering.LEAST_UPDATES;
  private boolean publishAfterStint;
  private boolean signalling;

  public Sequencer(Shard shard, ActorId id, Activation activation, Seat seat) {
    this.shard = shard;
    this.activation = activation;
    this.seat = seat;
    this.pace = new SavePacer(activation, this::stageOrPublish);
    this.feed = new CopyReplicator(shard, id, seat, pace);
    this.sharedKeys = new KeyVerdicts(shard, seat, () -> activation.pinned(this::scheduleSlice));
    this.suspects = new SuspectUpdates(shard, id);
    this.condemned = new FatalMethods(shard, id, activation, this::scheduleSlice);
    this.roomWait = new LetterBudgetWait(shard, seat, this::pause);
    this.room = new InboxBudget(shard, id);
    this.window = new WriteWindow(shard, activation, this::scheduleSlice);
  }

  public CopyReplicator feed() {
    return feed;
  }

  public void receive(int region, ShardMessage.ToSequencer message) {
    CopyProgress follower = feed.follower(region);
    switch (message) {
      case Subscribe it -> feed.subscribe(follower, it);
      case Submit it -> submit(follower, it);
      case Cached it -> {
        feed.cached(follower, it);
        if (!follower.inbox.isEmpty()) {
          scheduleSlice();
        }
      }
    }
  }

  /**
   * Takes batches that a restore found in a lost region's journal, and that follow on all which it
   * has had ordered. Their positions say whether the state has them already, so they may be offered
   * any number of times.
   */
  public void submitForLost(int region, List<UpdateBatch> batches) {
    CopyProgress follower = feed.follower(region);
    long before = batches.getFirst().first() - 1;
    if (before > follower.received && follower.received == follower.position) {
      feed.skipTo(follower, before);
    }
    batches.forEach(batch -> receive(follower, batch));
  }

  /** Whether another thread has the running state, so that the loop must leave it alone. */
  public boolean stateIsLent() {
    return stint != null;
  }

  /** Asks for a turn in which the running state is the saved one; see {@link Seat#published}. */
  public void requestPublication() {
    pace.request();
  }

  /** Tells the copies of a save that the seat made by itself, within {@link Seat#published}. */
  public void savedAside(long versionBefore, byte @Nullable [] change) {
    feed.saved(versionBefore, change);
    feed.push();
  }

  /**
   * Whether a handover could carry the verdicts. That waits only for regions that are cut off with
   * a great many of them.
   */
  public boolean fitToHandOver() {
    return feed.followers().stream().mapToLong(CopyProgress::owedBytes).sum()
        <= MAX_HANDED_OVER_BYTES;
  }

  /**
   * Stops, because the actor is being handed over. The copies send again what this cannot save at
   * once.
   */
  public void retire() {
    if (stint != null) {
      stint = null;
      takeBack();
    }
    publish();
    retired = true;
    sharedKeys.close();
    feed.followers().forEach(follower -> follower.inbox.clear());
    discard();
  }

  /** Gives back what was taken from the host's budgets. */
  public void discard() {
    room.vacate();
  }

  private void submit(CopyProgress follower, Submit message) {
    UpdateBatch batch = UpdateBatch.of(message.batch());
    if (receive(follower, batch)) {
      feed.enrol(follower, message.subscription());
      roomWait.heardFrom(follower.region);
      room.acknowledge(follower);
    } else {
      room.redirect(follower, batch);
    }
  }

  private boolean receive(CopyProgress follower, UpdateBatch batch) {
    boolean admitted = room.admit(follower, batch);
    if (admitted) {
      scheduleSlice();
    }
    return admitted;
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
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
  private void slice() {
    if (retired || pauses > 0 || staging || stint != null) {
      return;
    }
    if (shard.site().sequencerStops().stopInTurn() || shard.site().slowCalls().turnIsSpent()) {
      scheduleSlice();
      return;
    }
    if (seat.live().unwritable() != null) {
      takeBackIfStopped(null);
      return;
    }
    Loop loop = shard.site().loop();
    long endNanos = loop.nanos() + SLICE_NANOS;
    for (int ordered = 0; ordered < SLICE_BATCHES && loop.nanos() <= endNanos; ordered++) {
      FairBatchScheduler turns = new FairBatchScheduler(feed.followers(), this::ready);
      FairBatchScheduler.Turn first = turns.next();
      if (first == null || window.full() || mustSaveBefore(first.from())) {
        // The commit or the save that is awaited brings the next slice.
        return;
      }
      if (shard.batchFull() || shard.site().unconfirmed().halfUsed()) {
        shard.afterCommit(pause());
        return;
      }
      boolean beside =
          unsavedNanos > LONGEST_UNDO_NANOS
              || first.from().waitingUpdates() >= shard.site().thresholds().offloadedUpdates();
      boolean singly = suspects.any() || batchesToCheck > 0 || roomWait.batchesToSave() > 0;
      OffloadedOrdering next = plan(first, beside && !singly ? turns : null);
      if (beside || !next.runOnLoop(shard.site().slowCalls())) {
        lend(next);
        return;
      }
      collect(next);
      if (pauses > 0) {
        return;
      }
      requestSave();
    }
    scheduleSlice();
  }

  private boolean ready(CopyProgress follower, UpdateBatch next) {
    return next.first() < follower.awaitsBuildAt
        && !follower.saveIsDue()
        && !condemned.holdUp(next)
        && follower.owedBytes()
            <= (shard.sealed() ? MAX_UNTAKEN_BYTES_WHEN_LEAVING : MAX_UNTAKEN_BYTES)
        && sharedKeys.known(next);
  }

  private boolean mustSaveBefore(CopyProgress next) {
    return !unsaved.isEmpty()
        && (sharedKeys.saveIsDue()
            || unsaved.size() == batchesToCheck
            || unsaved.size() == roomWait.batchesToSave()
            || suspects.includeNext(next));
  }

  /** A stint of one batch, and of as many {@code others} as suit it. */
  private OffloadedOrdering plan(
      FairBatchScheduler.Turn first, @Nullable FairBatchScheduler others) {
    OffloadedOrdering next =
        new OffloadedOrdering(shard.site().loop(), seat.live(), waitingUpdates());
    BatchExecution opening = plan(next, first);
    if (first.from().filling instanceof VerdictPage.Builder page) {
      opening.continuePage(page);
      first.from().filling = null;
    }
    while (others != null
        && next.hasRoom(stintUpdates)
        && others.next() instanceof FairBatchScheduler.Turn turn) {
      plan(next, turn);
    }
    return next;
  }

  private BatchExecution plan(OffloadedOrdering next, FairBatchScheduler.Turn turn) {
    boolean checkingSize = batchesToCheck > 0 || suspects.careful();
    BatchExecution ruling = new BatchExecution(turn.from(), turn.batch(), suspects, checkingSize);
    if (turn.from().owedBytes() > MAX_RESULT_BYTES_WHEN_LOST
        && shard.site().cluster().topology().lost(turn.from().region)) {
      ruling.shedResults();
    }
    sharedKeys.brief(next.keys, turn.batch());
    next.plan(ruling);
    return ruling;
  }

  private void lend(OffloadedOrdering lent) {
    stint = lent;
    shard.site().stats().add(HostStats.Event.ORDERED_ASIDE);
    Runnable ended = activation.pinned(() -> stintEnded(lent));
    lent.runBesideLoop(() -> shard.run(ended));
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

  private void stintEnded(OffloadedOrdering ended) {
    if (stint != ended) {
      return;
    }
    if (shard.batchFull()) {
      shard.afterCommit(activation.pinned(() -> stintEnded(ended)));
      return;
    }
    stint = null;
    long nowMs = shard.site().loop().millis();
    stintUpdates = ended.nextUpdates(shard.site().loop().nanos());
    collect(ended);
    if (publishAfterStint && !shard.batchFull()) {
      pace.putOff(nowMs + stageOrPublish());
    } else {
      requestSave();
    }
    long restMs = ended.restMs(shard.site().loop().nanos());
    if (restMs > 0) {
      shard.schedule(restMs, pause());
    }
    slice();
  }

  /** Takes a stint's batches out of their inboxes, and keeps its verdicts for the next save. */
  private void collect(OffloadedOrdering ended) {
    Check.that(!retired, "a sequencer gave verdicts after its actor was handed over");
    List<BatchExecution> done = ended.done();
    for (BatchExecution ruling : done) {
      CopyProgress from = ruling.from;
      UpdateBatch ordered = from.inbox.remove();
      Check.that(ordered == ruling.batch, "an inbox changed while it was being ordered");
      sharedKeys.ordered(ordered);
      if (ruling.endedEarly() && seat.live().stop() == null) {
        ordered = ordered.through(ruling.latestPosition());
        from.inbox.addFirst(ruling.batch.after(ruling.latestPosition()));
        room.split(from, ruling.batch, ordered, from.inbox.element());
      }
      FairBatchScheduler.count(feed.followers(), from, ordered);
      feed.fill(from, ruling.page());
      unsaved.add(new FairBatchScheduler.Turn(from, ordered));
    }
    sharedKeys.adopt(ended.keys);
    unsavedNanos += ended.workedNanos();
    window.add(ended.verdictBytes());
    BatchExecution last = done.getLast();
    if (takeBackIfStopped(last)) {
      return;
    }
    if (last.metUnknownMethod() && !last.from.awaitedBuild) {
      putBack(last);
    } else if (last.lackedRoom() && roomWait.putsOff(unsaved.size() - 1)) {
      // It keeps its turn, or other regions would take whatever room comes free.
      last.from.servedUpdates--;
      takeBack();
    }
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

  private void requestSave() {
    if (anySaveIsDue()) {
      pace.hurry();
    } else {
      pace.request();
    }
  }

  private boolean anySaveIsDue() {
    return sharedKeys.saveIsDue() || feed.followers().stream().anyMatch(CopyProgress::saveIsDue);
  }

  /**
   * A copy on a newer build has accepted an update that this one cannot run. Its region's queue
   * waits, and is sent again to whichever host takes over when this one is upgraded.
   */
  private void putBack(BatchExecution ruling) {
    CopyProgress from = ruling.from;
    from.awaitsBuildAt = ruling.batch.first();
    takeBack();
    shard.schedule(
        AWAIT_BUILD_MS,
        activation.pinned(
            () -> {
              from.awaitsBuildAt = Long.MAX_VALUE;
              from.awaitedBuild = true;
              scheduleSlice();
            }));
  }

  /** After a stop, takes back all that is unsaved, and pauses. */
  private boolean takeBackIfStopped(@Nullable BatchExecution in) {
    if (!(seat.live().stop() instanceof StopCause stop)) {
      return false;
    }
    takeBack();
    shard.schedule(suspects.stopped(stop, in), pause());
    return true;
  }

  /**
   * Drops the running state and all the unsaved verdicts, none of which has left this host, and
   * returns their batches to the inboxes.
   */
  private void takeBack() {
    seat.revert();
    feed.revertVerdicts();
    sharedKeys.revert();
    unsaved.reversed().forEach(each -> each.from().inbox.addFirst(each.batch()));
    unsaved.clear();
    unsavedNanos = 0;
  }

  /** A sequencer that is catching up has no time to write its state ahead. */
  private int stageOrPublish() {
    if (savedWhole
        && !retired
        && stint == null
        && !unsaved.isEmpty()
        && shard.staged().suits(seat.savedState().length)
        && !catchingUp()
        && seat.live().encode() instanceof byte[] state) {
      staging = true;
      shard.staged().write(state, activation.pinned(this::staged));
    }
    return staging ? 0 : publish();
  }

  private boolean catchingUp() {
    return anySaveIsDue() || 2 * waitingUpdates() > unsavedUpdates();
  }

  private long waitingUpdates() {
    return feed.followers().stream().mapToLong(CopyProgress::waitingUpdates).sum();
  }

  private long unsavedUpdates() {
    return unsaved.stream().mapToLong(each -> each.batch().count()).sum();
  }

  private void staged() {
    staging = false;
    if (shard.batchFull()) {
      pace.request();
    } else {
      pace.putOff(shard.site().loop().millis() + publish());
    }
  }

  /**
   * Saves what has been ordered, and holds at the gate a push for each copy that lacks something.
   */
  private int publish() {
    publishAfterStint = stint != null;
    if (retired || publishAfterStint) {
      return 0;
    }
    feed.restartWaits();
    int writtenBytes = feed.headerChanged() || !unsaved.isEmpty() ? save() : 0;
    feed.push();
    seat.published();
    if (feed.followers().stream().anyMatch(follower -> !follower.inbox.isEmpty())) {
      scheduleSlice();
    }
    return SaveCosts.pauseMs(writtenBytes, seat.savedState().length, feed.lastPushHeavy());
  }

  private int save() {
    byte[] state = unsaved.isEmpty() ? seat.savedState() : seat.live().encode();
    if (state == null) {
      if (!takeBackIfStopped(null)) {
        shard.site().stats().add(HostStats.Event.STATE_TOO_LARGE);
        batchesToCheck = unsaved.size();
        takeBack();
      }
      state = seat.savedState();
    }
    if (!unsaved.isEmpty()) {
      batchesToCheck = 0;
      roomWait.saved();
    }
    shard.site().stats().add(HostStats.Event.UPDATE_SEQUENCED, unsavedUpdates());
    feed.saveVerdicts();
    unsaved.forEach(each -> suspects.saved(each.from()));
    unsaved.forEach(each -> room.release(each.from(), each.batch()));
    feed.followers().forEach(room::renew);
    sharedKeys.save();
    long versionBefore = seat.savedVersion();
    long updateBytes = unsaved.stream().mapToLong(it -> it.batch().bytes().length).sum();
    byte[] change = costs.change(seat.savedState(), state, updateBytes);
    seat.saveLive(state, change);
    feed.saved(versionBefore, change);
    unsaved.clear();
    unsavedNanos = 0;
    savedWhole = change == null;
    return change == null ? state.length : change.length;
  }
}
