package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.SavePacer;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.DeliveryProgress;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.ResultsStored;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Orders the updates of one multi-instance actor, for as long as it resides in this region. */
public final class Sequencer {
  /** The resident actor that a sequencer works on. */
  public interface Seat {
    /** The running state, which may be ahead of the saved one. */
    LiveState live();

    /** Whether there is a running state, so that {@link #live} has none to make. */
    boolean isRunning();

    /** Drops the running state, so that {@link #live} starts again from the saved one. */
    void revert();

    byte[] savedState();

    long savedVersion();

    Location location();

    /** The key of an outcome that moves with the state. */
    byte[] outcomeKey(CallId call);

    /** Has the next header say that a chosen key has been confirmed. */
    void noteKeys();

    boolean hasHadKeys();

    /** Adds the running state to the open batch, under a header that includes this sequencer's. */
    void saveLive(byte[] state, byte @Nullable [] change);

    /** The same for a state that the running one may have left behind, and that had no effects. */
    void saveCheckpoint(long version, byte[] state, byte @Nullable [] change);

    /** The saved state's undelivered letters. Failures from before a region's return are void. */
    DeliveryProgress departures(long returnedAtMs);

    /** Whether a reminder must run before the batch does. It then asks for a publication. */
    boolean awaitsReminder(UpdateBatch batch);

    /** Says that the running state and the saved one are, for this turn, the same. */
    void published();
  }

  /** All that is untaken moves in one message and one batch, beside the state and the header. */
  private static final int MAX_HANDED_OVER_BYTES = 24 << 20;

  private final Shard shard;
  private final Activation activation;
  private final Seat seat;
  private final SavePacer pace;
  private final CopyReplicator feed;
  private final InboxBudget room;
  private final SequencerMemory memory;
  private final UnsavedVerdicts verdicts;
  private final BatchOrderer orderer;

  /** The checkpoint that waits for its verdicts or its state to be written ahead. */
  private @Nullable StateCheckpoint pending;

  private long pendingUpdates;
  private long checkpointAtMs;

  /** When it last saved an update, or else woke. */
  private long changedAtMs;

  private boolean staging;
  private boolean mayStage;

  /** Whether a save was asked for while one was under way. */
  private boolean saveAgain;

  private boolean publicationWanted;
  private boolean retired;

  public Sequencer(Shard shard, ActorId id, Activation activation, Seat seat) {
    this.shard = shard;
    this.activation = activation;
    this.seat = seat;
    this.changedAtMs = shard.host().loop().millis();
    this.pace = new SavePacer(activation, this::beginSave);
    this.feed = new CopyReplicator(shard, activation, seat, pace);
    this.room = new InboxBudget(shard, id);
    this.memory = new SequencerMemory(shard, activation);
    this.verdicts =
        new UnsavedVerdicts(shard, activation, feed.followers(), this::verdictsAdvanced);
    BatchOrderer.Saver saver =
        new BatchOrderer.Saver() {
          @Override
          public void save(@Nullable StateCheckpoint checkpoint, long updates) {
            took(checkpoint, updates);
          }

          @Override
          public void request() {
            requestSave();
          }

          @Override
          public void hurry() {
            if (publicationWanted) {
              pace.hurry();
            }
          }
        };
    this.orderer = new BatchOrderer(shard, activation, seat, feed, verdicts, room, memory, saver);
  }

  public CopyReplicator feed() {
    return feed;
  }

  public void receive(int region, ShardMessage.ToSequencer message) {

    CopyProgress follower = feed.follower(region);
    switch (message) {
      case Subscribe it -> feed.subscribe(follower, it);
      case Submit it -> {
        if (admit(follower, it)) {
          orderer.scheduleSlice();
        } else {
          room.redirect(follower, it);
        }
      }
      case Cached it -> {
        feed.cached(follower, it);
        orderer.scheduleSlice();
      }
      case ResultsStored it -> verdicts.take(follower, it);
    }
  }

  /** Whether a message brings work for which there is no memory now. */
  public boolean lacksRoomFor(int region, ShardMessage message) {
    // What the home region submits is counted in its copies already, and frees them.
    boolean isNewWork =
        message instanceof Subscribe
            || message instanceof ShardMessage.Glance
            || (message instanceof Submit && region != shard.host().cluster().region());
    return isNewWork && memory.turnsAway(seat.savedState().length);
  }

  public boolean lacksRoomForCalls() {
    return shard.host().budgets().fullOfSequencers() && memory.turnsAway(seat.savedState().length);
  }

  /** Takes a batch of this region's copy, and orders it in this turn if it can. */
  public boolean takeAtOnce(Submit message) {
    boolean admitted = admit(feed.follower(shard.host().cluster().region()), message);
    if (admitted) {
      orderer.slice();
    }
    return admitted;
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
    if (follower.isFull()) {
      // The restore has read the verdicts before these. They are kept for a repeat only while there
      // is room.
      feed.cached(
          follower,
          new Cached(
              activation.id(), follower.subscription, CopyProgress.UNKNOWN, before, false, true));
    }
    batches.forEach(batch -> room.admit(follower, batch));
    orderer.scheduleSlice();
  }

  /** Whether another thread has the running state, so that the loop must leave it alone. */
  public boolean stateIsLent() {
    return orderer.stateIsLent();
  }

  /** Asks for a turn in which the running state is the saved one; see {@link Seat#published}. */
  public void requestPublication() {
    publicationWanted = true;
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
    return feed.followers().stream().mapToLong(CopyProgress::heldBytes).sum()
        <= MAX_HANDED_OVER_BYTES;
  }

  /**
   * Stops, because the actor is being handed over. The copies send again what this cannot save at
   * once.
   */
  public void retire() {
    retired = true;
    orderer.retire();
    if (pending == null) {
      orderer.checkpoint(true);
    }
    if (pending != null) {
      if (!verdicts.secured()) {
        verdicts.abandon();
        seat.revert();
        pending = null;
      }
      publish();
    }
    feed.followers().forEach(follower -> follower.inbox.clear());
    discard();
  }

  /** Gives back what was taken from the host's budgets. */
  public void discard() {
    room.vacate();
    memory.end();
  }

  /** Brings its weight up to date. {@code inUse} says that a turn or a callback is under way. */
  public void reweigh(boolean inUse) {
    if (inUse || feed.unfinished() || orderer.hasWork()) {
      memory.weigh();
    } else {
      memory.release();
    }
  }

  /** Null unless memory is short, and all that it waits for is copies that do not answer. */
  public @Nullable WakeConditions dormancy(long nowMs) {
    long idleMs = nowMs - changedAtMs;
    return memory.isWantedBack(idleMs)
            && !orderer.hasWork()
            && !retired
            && shard.storeTrouble() == null
        ? feed.dormancy(nowMs, idleMs)
        : null;
  }

  private boolean admit(CopyProgress follower, Submit message) {
    boolean admitted = room.admit(follower, UpdateBatch.of(message.batch()));
    if (admitted) {
      feed.enrol(follower, message.subscription());
      orderer.heardFrom(follower.region);
    }
    return admitted;
  }

  private void requestSave() {
    if (orderer.checkpointUnderWay()) {
      saveAgain = true;
    } else if (orderer.saveIsDue()) {
      pace.hurry();
    } else {
      pace.request();
    }
  }

  /** The pause that follows is set when the save is made. */
  private int beginSave() {
    if (orderer.checkpointUnderWay()) {
      saveAgain = true;
    } else if (!retired) {
      orderer.checkpoint(publicationWanted);
    }
    return 0;
  }

  private void took(@Nullable StateCheckpoint checkpoint, long updates) {
    pending = checkpoint;
    pendingUpdates = updates;
    mayStage = checkpoint != null && checkpoint.change() == null && !retired;
    checkpointAtMs = shard.host().loop().millis();
    if (checkpoint == null) {
      publish();
    } else {
      advance();
    }
  }

  private void verdictsAdvanced() {
    advance();
    orderer.scheduleSlice();
  }

  /** Saves the pending checkpoint, once no result that it confirms could be lost. */
  private void advance() {
    if (pending == null || staging || !verdicts.secured()) {
      return;
    }
    byte[] state = Objects.requireNonNull(pending.state());
    if (shard.batchFull()) {
      staging = true;
      shard.afterCommit(activation.pinned(this::staged));
    } else if (mayStage && shard.staged().suits(state.length)) {
      staging = true;
      shard.staged().write(state, activation.pinned(this::staged));
    } else {
      publish();
    }
  }

  private void staged() {
    staging = false;
    mayStage = false;
    advance();
  }

  /** Saves the checkpoint, and holds at the gate a push for each copy that lacks something. */
  private void publish() {
    StateCheckpoint checkpoint = pending;
    pending = null;
    int writtenBytes = 0;
    if (checkpoint != null) {
      shard.host().stats().add(HostStats.Event.UPDATE_SEQUENCED, pendingUpdates);
      verdicts.save();
      changedAtMs = checkpointAtMs;
      writtenBytes = save(checkpoint);
    } else if (feed.headerChanged()) {
      save(
          new StateCheckpoint(seat.savedVersion(), seat.savedState(), StoredState.NO_BYTES, false));
    }
    memory.saved();
    orderer.saved(checkpoint != null);
    feed.push();
    if (!orderer.isAhead()) {
      publicationWanted = false;
      seat.published();
    }
    pace.putOff(
        checkpointAtMs
            + SaveCosts.pauseMs(writtenBytes, seat.savedState().length, feed.lastPushHeavy()));
    if (saveAgain || publicationWanted) {
      saveAgain = false;
      requestSave();
    }
  }

  private int save(StateCheckpoint checkpoint) {
    byte[] state = Objects.requireNonNull(checkpoint.state());
    byte[] change = checkpoint.change();
    long versionBefore = seat.savedVersion();
    if (checkpoint.hasEffects()) {
      Check.that(!orderer.isAhead(), "letters were saved with a state that lacks their updates");
      seat.saveLive(state, change);
    } else {
      seat.saveCheckpoint(checkpoint.version(), state, change);
    }
    feed.saved(versionBefore, change);

    return change == null ? state.length : change.length;
  }
}
