package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.activation.Activation;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.EffectTimeSlice;
import dev.tern.core.shard.ExpiryTerms;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LetterBudgetCharges;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdates;
import dev.tern.core.state.StopCause;
import dev.tern.core.store.Store;
import dev.tern.core.trade.TradeMessage;
import dev.tern.core.trade.TradeParticipant;
import dev.tern.core.trade.TradeRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One actor's letters, reminders and timers, in the region that owns it. An actor that has never
 * had any has no such object, and no byte of it in its header.
 *
 * <p>Whatever comes due is run in {@link #attend}, when the running state is the saved one, and is
 * saved in that turn. So a letter or reminder is used up in the batch that holds its effect.
 */
public final class ActorEffects {
  /** The resident actor that affairs belong to. */
  public interface Seat extends TaskStarter.Records {
    LiveState live();

    /** Drops the running state, so that {@link #live} starts again from the saved one. */
    void revert();

    /** Whether decoding the saved state was just stopped. The actor then pauses. */
    boolean decodingStopped();

    /** Has {@link #attend} called soon, at a moment when the running state is the saved one. */
    void requestAttention();

    /** Adds the running state and the header to the open batch, and tells any copies. */
    void saveAside(byte[] state);

    byte[] savedState();

    long savedVersion();

    /** Makes these bytes the running state. */
    void resetLive(byte[] state, long version);

    /** Runs the calls that wait. */
    void runQueued();

    /** Keeps the outcome of a named call. The header must be saved in the same turn. */
    void remember(CallMessage.Call call, Answer outcome);
  }

  /** What {@link #admit} gives in place of a time. */
  public static final long WAIT = Long.MIN_VALUE;

  /** From here on, callers' updates that would add more are refused. */
  public static final int ROOM_BYTES = 1 << 20;

  /** From here on, letters that would add more wait with their senders, who slow down in turn. */
  private static final int LETTERS_ROOM_BYTES = 2 * ROOM_BYTES;

  /** For the actor's own reminders and timers, and the letters of an actor that is fuller. */
  static final int UTMOST_ROOM_BYTES = 8 * ROOM_BYTES;

  private final Shard shard;
  private final Activation activation;
  private final Seat seat;
  private final DeadLetters dead;
  private final OutgoingLetters mailbag;
  private final IncomingLetters letterbox;
  private final LetterRunner turns;
  private final TimerRoom room;
  private final WaitingRoom waiting;
  private final Reminders agenda;
  private final ActorExpiry expiry;
  private final ActorTimers timers;
  private final ActorTasks tasks;
  private final OwnLetters own;
  private final PresenceLeases leases;
  private final ActorPresence presence;
  private final TurnGate gate;

  /** Whether this build has the type. If not, only its trades go on, which lock others. */
  private final boolean isHosted;

  private final Supplier<ActorTrades> newTrades;

  /** Null until the actor takes part in a trade. */
  private @Nullable ActorTrades trades;

  private long beganNanos;
  private boolean wanted;
  private boolean retired;

  public ActorEffects(
      EffectsContext post, ActorType<?> type, ActorId id, Activation activation, Seat seat) {
    this.shard = post.shard();
    this.isHosted = post.catalog().type(id.type()) != null;
    this.activation = activation;
    this.seat = seat;
    this.dead = new DeadLetters(post, id);
    this.mailbag = new OutgoingLetters(post, id, activation, seat, dead, this::want);
    this.letterbox = new IncomingLetters(shard, type);
    this.room =
        new TimerRoom(shard.host().budgets().ticking(), activation, isHosted ? type : null, seat);
    this.waiting = new WaitingRoom(shard.host(), activation, room::weigh, mailbag::triedAll);
    this.agenda = new Reminders(post, type, id, room, this::remindersAreDue);
    this.gate = new TurnGate(shard, activation, agenda, this::want);
    this.turns = new LetterRunner(post, id, seat, gate);
    this.expiry = new ActorExpiry(shard, type, id, agenda);
    this.timers = new ActorTimers(shard, activation, this::want);
    this.leases = new PresenceLeases(post, type, id, agenda);
    this.tasks = new ActorTasks(post, id, seat, this, agenda, mailbag);
    this.own =
        new OwnLetters(
            shard, id, seat, this, agenda, leases, expiry, mailbag, letterbox, dead, tasks, turns);
    this.presence = new ActorPresence(shard, id, seat, agenda, leases, own);
    this.newTrades = () -> new ActorTrades(post, type, activation, seat, this, gate);
  }

  public void readHeader(Input in, boolean hasTrades) {
    if (hasTrades) {
      trades().read(in);
    }
    mailbag.read(in);
    letterbox.read(in);
    agenda.read(in);
    mailbag.assumeMark(mustBeWoken());
  }

  /** Trades come first, where the reader of a backup can find them. */
  public void writeHeader(Output out) {
    waiting.saved();
    if (storesTrades()) {
      trades().write(out);
    }
    mailbag.write(out);
    letterbox.write(out);
    agenda.write(out);
  }

  /** Whether the header has a part for trades. */
  public boolean storesTrades() {
    return trades != null && trades.isInHeader();
  }

  /** While a trade holds the actor, nothing may read or change its state. */
  public boolean isHeld() {
    return trades != null && trades.isHeld();
  }

  /** The side of the actor that a trade may hold. */
  public TradeParticipant participant() {
    return trades().participant();
  }

  /** Takes a trade that the actor is to coordinate, and that has no stored outcome. */
  public void trade(CallAttempt attempt) {
    trades().begin(attempt);
  }

  /**
   * Sets the room for callers' updates. Dead letters take first from that of other letters, and
   * stalled ones from half of what is left of it.
   */
  public void limitEffects(LiveState live) {
    long roomBytes = Math.min(ROOM_BYTES + dead.sharedBytes(), LETTERS_ROOM_BYTES);
    long spareBytes = (LETTERS_ROOM_BYTES - roomBytes) / 2;
    long stalledBytes = Math.min(mailbag.stalled().weightBytes(), spareBytes);
    live.keepEffects(roomBytes + stalledBytes - weightBytes());
    live.setSurcharges(new LetterBudgetCharges(dead.byMethod(), mailbag.stalled(), stalledBytes));
  }

  public long weightBytes() {
    return mailbag.weightBytes() + dead.sharedBytes() + agenda.weightBytes() + timers.weightBytes();
  }

  /** Takes up what some updates asked for. The header must be saved in the same turn. */
  public void updated(LiveState live) {
    take(live.takeEffects(), live);
    dispatch();
  }

  void take(List<Effect> asked, LiveState live) {
    for (Effect effect : asked) {
      switch (effect) {
        case Send letter -> mailbag.add(letter);
        case Effect.TaskStart(Send letter) -> tasks.start(letter);
        case Reminder reminder -> {
          timers.cancel(reminder.name());
          agenda.set(reminder);
        }
        case Effect.Timer timer -> {
          agenda.cancel(timer.name());
          timers.start(timer);
        }
        case Effect.Cancellation(String name) -> {
          agenda.cancel(name);
          timers.cancel(name);
        }
        case Effect.LaterDeletion(long delayMs) -> expiry.deleteAfter(delayMs);
        case Effect.Deletion _ -> {
          shard.host().stats().add(HostStats.Event.ACTOR_DELETED);
          timers.clear();
          agenda.clear(tasks::wake);
          leases.cleared();
          expiry.deleted();
        }
        case Effect.Clearing _ -> {
          timers.clear();
          agenda.clear(tasks::wake);
          leases.cleared();
        }
      }
    }
    if (!live.ended()) {
      expiry.updated(live.version());
    }
    room.expect(live.checkpointBytes());
    if (!timers.isEmpty() && !room.claim()) {
      timers.takeAsReminders().forEach(agenda::set);
    }
    agenda.endUpdates();
    dead.listHeld(agenda);
  }

  /**
   * Takes another actor's {@link LetterBatch} or {@link TradeMessage}, or an operator's {@link
   * DeadLetterOrder}.
   */
  public void receive(CallAttempt attempt) {
    if (TradeMessage.isOne(attempt.call().arguments())) {
      trades().receive(attempt);
      return;
    }
    if (DeadLetterOrder.isOne(attempt.call().arguments())) {
      dead.ask(attempt);
    } else if (PresenceReport.isOne(attempt.call().arguments())) {
      presence.add(attempt);
    } else {
      letterbox.add(attempt);
    }
    want();
  }

  /** For an actor that an operator has deleted. Save its header next. */
  public void erased() {
    take(List.of(new Effect.Deletion()), seat.live());
    dispatch();
  }

  /** See {@link TaskStorage#awaitHeader}. */
  public void awaitHeader(Consumer<TaskStorage.Header> then) {
    tasks.await(then);
    want();
  }

  /** See {@link TaskStorage#sleeper}. */
  public byte @Nullable [] sleeper(CallId task) {
    return tasks.sleeper(task);
  }

  /** For a deleted actor that an operator puts back. Save its header next. */
  public void revived() {
    expiry.revived();
    agenda.keepAlarm();
  }

  /** See {@link StoredLeases}. */
  public byte[] leases() {
    return StoredLeases.among(activation.id(), agenda.all(), shard.host().regionClock().nowMs());
  }

  /** For an actor that is given an earlier state, with its {@link StoredLeases}. Save it next. */
  public void restored(List<Reminder> earlier) {
    earlier.stream().filter(it -> !PresenceLeases.isLease(it)).forEach(agenda::add);
    leases.goBackTo(earlier.stream().filter(PresenceLeases::isLease).toList());
  }

  /** Says that the shard's new owner has found the actor's mark. */
  public void resumed() {
    dead.enter();
    reviewLeases();
    if (ticksHere() && !room.claim()) {
      // That turn ends by setting an alarm in the timer's place.
      remindersAreDue();
    }
  }

  /** Says that the actor has been read from the store. */
  public void loaded() {
    if (isHosted && agenda.lacksAlarm()) {
      remindersAreDue();
    }
  }

  /** Sees to it that a lease of presence which has lost its holders is given a time. */
  public void reviewLeases() {
    if (agenda.hasHeldLeases()) {
      want();
    }
  }

  public boolean hasRemindersToFire() {
    return gate.hasRung() && !isHeld() && pauseMs() == 0;
  }

  /** Whether a tick or a timer keeps the actor awake, so that each update must weigh it anew. */
  public boolean needsRoom() {
    return agenda.runsOnTimer() || !timers.isEmpty();
  }

  /** Call this after each turn. */
  public void releaseUnusedRoom() {
    if (!needsRoom()) {
      room.release();
    }
    room.reweigh();
    waiting.reweigh(onlyWaits());
  }

  private boolean onlyWaits() {
    return unfinished() && !(isHosted && needsRoom());
  }

  /** Whether the host wants its memory back, and all that it waits with is in its header. */
  public boolean shouldWaitAtRest() {
    return onlyWaits()
        && !wanted
        && (!gate.hasRung() || isHeld())
        && (trades == null || trades.areSaved())
        && waiting.isWantedBack();
  }

  /** For an actor that has waited at rest. If it was held, it may have missed its alarm. */
  public void beginTurn(boolean wasHeld) {
    waiting.beginTurn();
    if (wasHeld) {
      remindersAreDue();
    }
  }

  /** For an actor that leaves memory. */
  public void releaseRoom() {
    room.release();
    waiting.reweigh(false);
  }

  private boolean ticksHere() {
    return isHosted && agenda.runsOnTimer();
  }

  /** Returns false if the alarm is not the actor's current one. */
  public boolean ring(long alarmMs) {
    if (!agenda.hasAlarmAt(alarmMs)) {
      return false;
    }
    remindersAreDue();
    return true;
  }

  private void remindersAreDue() {
    gate.ring();
  }

  /** Whether a reminder must run before a turn at this time. Its alarm may be far behind others. */
  public boolean owesReminders(long nowMs) {
    return isHosted && !retired && gate.wouldHold(nowMs);
  }

  /**
   * Runs and saves the reminders that are due, and returns the time of the turns that may follow at
   * once. After {@link #WAIT} the seat is asked for attention again. The running state must be the
   * saved one. See {@link TurnGate}.
   */
  public long admit() {
    if (!isHosted || retired) {
      return shard.host().regionClock().nowMs();
    }
    gate.approach(true);
    if (gate.mustFire()) {
      beganNanos = shard.host().loop().nanos();
      boolean mayRun = pauseMs() == 0 && seat.live().unwritable() == null;
      if (seat.decodingStopped() || pauseMs() > 0) {
        want();
        return WAIT;
      }
      gate.fire(own, mayRun);
      save();
      pursue();
      shard.host().slowCalls().spend(beganNanos);
    }
    return gate.isOpen() ? gate.turnMs() : WAIT;
  }

  /** See {@link TurnGate#keepsBack}. */
  public boolean keepsBack(CallAttempt attempt) {
    return gate.keepsBack(attempt);
  }

  /** Ends the seat's attention, and returns the attempts that were kept back and may now go on. */
  public List<CallAttempt> endAttention() {
    return gate.close(gate.isFiring() && pauseMs() > 0);
  }

  /** See {@link TurnGate#holdsUp}. */
  public boolean holdsUp(RecordedUpdates batch) {
    return isHosted && !retired && gate.holdsUp(batch);
  }

  /**
   * Whether letters, ticks or trades are under way, so that {@link #pursue} should be called now
   * and then.
   */
  public boolean unfinished() {
    return !mailbag.isEmpty() || ticksHere() || (trades != null && trades.unfinished());
  }

  public DeliveryProgress departures(long returnedAtMs) {
    return mailbag.departures(returnedAtMs, () -> retired);
  }

  /** Sends what is due to leave. */
  public void pursue() {
    dispatch();
    if (isHosted) {
      agenda.keepTicking();
    }
    if (trades != null) {
      trades.pursue();
    }
  }

  private void dispatch() {
    mailbag.dispatch(weightBytes(), mustBeWoken());
  }

  /** Whether the shard's next owner must wake the actor at once, even if it has no letters. */
  private boolean mustBeWoken() {
    return (trades != null && trades.mayBeInSavedHeader())
        || agenda.runsOnTimer()
        || agenda.hasHeldLeases();
  }

  private ActorTrades trades() {
    if (trades == null) {
      trades = newTrades.get();
    }
    return trades;
  }

  /**
   * Sets this shard's marks for an actor that was handed over. Save its header next.
   *
   * @param shiftS restates times from the clock of the shard that it came from
   * @param memories those that came with it
   */
  public void arrived(long shiftS, List<Store.Entry> memories) {
    ExpiryTerms.among(memories).ifPresent(expiry::lengthenBy);
    agenda.shiftClock(shiftS);
    expiry.shiftClock(shiftS);
    agenda.resetAlarm(1);
    dead.enter();
    mailbag.arrived();
    pursue();
    if (agenda.hasHeldLeases()) {
      shard.afterCommit(activation.pinned(this::want));
    }
  }

  /**
   * For an actor that has gone back in time, while others may not have. A reminder that is overdue
   * may have fired, and only an operator can tell. Save its header next.
   */
  public void doubt() {
    mailbag.doubt();
    dead.doubt();
    leases.takeHeldAsOverdue();
    own.doubtOverdue();
    agenda.resetAlarm(1);
    pursue();
  }

  /** Gives such an actor its parts of the trades that it has missed, in order, and saves it. */
  public void redo(List<TradeRecord> missed) {
    trades().redo(missed, mailbag, pastMs -> gate.repeatAt(pastMs, own));
    agenda.resetAlarm(1);
    save();
    pursue();
  }

  /** For an actor that is created under a name of a region that leaves. Save its header next. */
  public void createdForLeaver() {
    mailbag.createdForLeaver();
  }

  /** Clears those marks and stops, because the actor is being handed over. Save its header next. */
  public void retire() {
    tasks.giveTurns();
    retired = true;
    var moving = new Answer.Refused(Answer.Cause.TIMED_OUT, "the actor is moving; try again");
    gate.close(true).forEach(it -> it.answer(moving));
    letterbox.refuseAll(moving);
    presence.refuseAll(moving);
    leases.pack();
    dead.leave(moving);
    if (trades != null) {
      trades.retire(moving);
    }
    timers.clear();
    if (isHosted) {
      expiry.retire();
    }
    agenda.clearAlarm();
    releaseRoom();
    mailbag.retire();
  }

  /** Runs all that has come due. */
  public void attend() {
    if (!wanted || retired) {
      return;
    }
    wanted = false;
    EffectTimeSlice time = shard.host().effectsTime();
    boolean outOfTime = time.spent() || shard.host().slowCalls().turnIsSpent();
    if (shard.backlog() != null || (outOfTime && !gate.hasKeptWaiting())) {
      shard.afterCommit(activation.pinned(this::want));
      return;
    }
    beganNanos = shard.host().loop().nanos();
    if (trades != null) {
      trades.settle();
    }
    if (isHosted && !isHeld()) {
      runDue();
    }
    if (trades != null && !gate.isFiring()) {
      trades.advance(() -> mayFire(false));
      pursue();
    }
    time.charge(beganNanos);
    shard.host().slowCalls().spend(beganNanos);
  }

  private void runDue() {
    boolean turnsWait = timers.anyDue() || !letterbox.isEmpty() || !presence.isEmpty();
    gate.approach(turnsWait || (trades != null && trades.hasPartsToRun()));
    boolean due = turnsWait || gate.hasRung();
    Answer.Refused unwritable = due && pauseMs() == 0 ? seat.live().unwritable() : null;
    if (due && (seat.decodingStopped() || pauseMs() > 0)) {
      letterbox.refuseAll(StopCause.REFUSAL);
      shard.schedule(pauseMs(), activation.pinned(this::want));
      return;
    }
    boolean unsaved = tasks.giveTurns();
    unsaved |= mailbag.takeReplies();
    unsaved |= leases.review();
    dead.listHeld(agenda);
    unsaved |= dead.obeyOrders(mailbag::add);
    if (unwritable != null) {
      letterbox.refuseAll(unwritable);
      presence.refuseAll(unwritable);
      timers.clear();
    }
    if (gate.mustFire()) {
      gate.fire(own, unwritable == null);
      unsaved = true;
    }
    unsaved |= gate.isOpen() && runTurns();
    if (unsaved) {
      save();
      pursue();
    }
    if (timers.anyDue() || !presence.isEmpty()) {
      shard.afterCommit(activation.pinned(this::want));
    }
  }

  /** Returns whether the actor must be saved. */
  private boolean runTurns() {
    boolean unsaved = own.fireTimers(timers);
    unsaved |= presence.admit();
    if (!letterbox.isEmpty()) {
      if (letterbox.open(turns, seat.location().era(), this::roomBytesFor)) {
        take(mailbag.setLettersAside(seat.live().takeEffects(), 0), seat.live());
      } else if (seat.live().hasEffects() && seat.live().version() == seat.savedVersion()) {
        // Only tasks were started, so the save would find nothing new.
        take(seat.live().takeEffects(), seat.live());
      }
      unsaved = true;
    }
    return unsaved;
  }

  /** The first of its kind is never put off for lack of time, so that no kind starves another. */
  boolean mayFire(boolean first) {
    return !shard.batchFull()
        && pauseMs() == 0
        && (first || shard.host().loop().nanos() - beganNanos < EffectTimeSlice.SLICE_NANOS);
  }

  private long pauseMs() {
    return shard.stoppedRuns().pauseMs(activation.id(), false);
  }

  void want() {
    if (!wanted && !retired) {
      wanted = true;
      seat.requestAttention();
    }
  }

  /**
   * Any letter fits if its sender is at least as full. So the fullest of a ring of actors can
   * always pass one on, while an actor outside the ring cannot fill it beyond its own backlog.
   */
  private long roomBytesFor(LetterBatch delivery) {
    long mostBytes =
        delivery.backlogBytes() >= weightBytes()
            ? delivery.backlogBytes() + Limits.EFFECT_BYTES
            : 0;
    return Math.clamp(mostBytes, LETTERS_ROOM_BYTES, UTMOST_ROOM_BYTES) - weightBytes();
  }

  void save() {
    seat.saveAside(isHosted ? Objects.requireNonNull(seat.live().encode()) : seat.savedState());
  }
}
