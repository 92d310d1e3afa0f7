package dev.tern.core.state;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.IncompleteArgument;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.schema.SchemaHistory;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An actor as an object that runs. An update that throws is undone by decoding the last checkpoint
 * and running the good updates since, so one that succeeds pays for no defensive copy. Nothing is
 * assumed of what it did before it threw.
 *
 * <p>That second run is the one that is saved, and it may differ from the first. So all that an
 * owner tells must hold for it too: results and effects are compared, a rejection is decided again,
 * and no undo goes back past a query.
 *
 * <p>No call can tell whether the actor was loaded just before it. An update may leave a collection
 * that a load would replace, such as a {@code HashMap}; the actor is then loaded anew.
 *
 * <p>A checkpoint is known to be readable before it is taken, and nothing that the actor's code
 * throws gets out of this class. Once any of that code is stopped, this object runs and saves
 * nothing more; see {@link #stop}.
 *
 * <p>An {@link OutOfMemoryError} does get out, and then this object must be dropped. One that a run
 * meets arrives as a {@link RunStopped}, so a bare one is the node's trouble, and no verdict on an
 * update.
 */
public final class LiveState {

  public static final Answer NEWER_ARGUMENT =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node's build lacks a field of an argument, or needs one that has been dropped; try again once every node has the caller's build");

  /** Bounds the turn that {@link #applyAndEncode} takes, over all its calls on one object. */
  private static final long MAX_CAREFUL_BYTES = 128 << 20;

  public static final Answer WAS_DELETED = new Answer.Rejected("the actor was deleted", false);
  public static final Answer TOO_MANY_EFFECTS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the actor has too many letters and reminders waiting; slow down");

  /** A state up to this size is decoded for each query. Harmless ones share a larger one. */
  private static final int MAX_UNSHARED_BYTES = 4096;

  /** Sets the outcome of a rejection apart from results. */
  private static final byte[] REJECTION = {-1, 'n', 'o', -1};

  /** An unsavable update stays in a view if more would fail without it, as each costs an undo. */
  private static final int MOST_DEPENDANTS = 4;

  private final TurnContext context;
  private final KeptEffects effects = new KeptEffects();
  private final ActorObject object;
  private RedoLog sinceCheckpoint = new RedoLog();
  private long version;

  private long carefulBytes;

  /** Whether the update under way has run before, so that its failure is not counted again. */
  private boolean repeating;

  /** Whether {@link #leaveOutUnsavable} is under way. */
  private boolean searching;

  /** Whether a query has had the object, which it may have changed, since the checkpoint. */
  private boolean queried;

  /** Whether it has to be loaded anew, and could not be saved for that. */
  private boolean reloadFailed;

  /** Whether what has been answered or asked for may be untrue of the state as it now is. */
  private boolean diverged;

  /** Nothing is decoded until it is needed. The scratch buffer is used only within a call. */
  public LiveState(
      ActorType<?> type,
      ActorId id,
      byte[] state,
      long version,
      Supplier<SchemaHistory> deployed,
      Output scratch,
      ActorFailures failures) {
    this.version = version;
    this.context = new TurnContext(id, deployed.get().secret());
    this.object = new ActorObject(type, id, deployed, scratch, failures, context, effects);
    object.startFrom(state, version == 0);
  }

  /** Only an actor's owner calls this, and before the first update, so that a redo agrees. */
  public void setFloors(NumberFloors floors) {
    context.setFloors(floors);
  }

  /** The same, for the region that the keys of a single-instance actor's updates are to name. */
  public void mintKeysIn(int region) {
    context.birthRegion = region;
  }

  /** Says where its contexts learn the {@link dev.tern.api.spi.RestoreEra}. */
  public LiveState inEra(IntSupplier era) {
    context.restoreEra = era;
    return this;
  }

  /** Stops sharing the scratch buffer, so that this object can be lent to another thread. */
  public void useOwnScratch() {
    object.useOwnScratch();
  }

  /** What has spoiled this object, if anything has. Drop it then, or {@link #recover} it. */
  public @Nullable StopCause stop() {
    return object.stop();
  }

  /** For a state that is never saved: goes back to before a stop, unless that is stopped too. */
  public void recover() {
    object.forgetStop();
    redo();
  }

  /** Whether a stored value may have a state, be it only an earlier one that a tail builds on. */
  public static boolean isIn(byte[] stored) {
    StoredState image = StoredState.load(stored);
    return image.tailLength() > 0 || (image.state().length > 0 && !hasEnded(image.state()));
  }

  public static byte[] deletedState() {
    return ActorObject.DELETED.clone();
  }

  public static boolean isDeleted(byte[] savedState) {
    return ActorObject.isDeleted(savedState);
  }

  /** Whether it is that of an actor that was deleted or cleared, and so holds no fields. */
  public static boolean hasEnded(byte[] savedState) {
    return isDeleted(savedState) || ActorObject.isCleared(savedState);
  }

  /** The same, of this actor. */
  public boolean ended() {
    return object.ended();
  }

  public boolean deleted() {
    return object.deleted();
  }

  /**
   * Has what updates ask for kept, and one refused that would pass the room. Only an actor's owner
   * calls this, so nothing comes of a tentative run.
   */
  public void keepEffects(long roomBytes) {
    effects.keepUpTo(roomBytes);
  }

  /** Says where the next updates come from. */
  public void setOrigin(UpdateOrigin next) {
    effects.setOrigin(next);
  }

  public void setSurcharges(LetterBudgetCharges next) {
    effects.setSurcharges(next);
  }

  /** Whether the answer just given is the actor's own decision, as its deletion was too. */
  @SuppressWarnings("ReferenceEquality") // A failure could have the same words.
  public boolean isDeliberate(Answer answer) {
    return answer == object.declined() || answer == WAS_DELETED;
  }

  /** Gives a letter to a task its turn, which changes no state. */
  public Answer start(Effect.Send letter) {
    if (deleted()) {
      return WAS_DELETED;
    }
    effects.add(new Effect.TaskStart(letter));
    return new Answer.Confirmed(version, StoredState.NO_BYTES);
  }

  public boolean hasEffects() {
    return effects.count() > 0;
  }

  /** Whether a reminder that has yet to be saved may have been due when an update was made. */
  public boolean hasReminderBefore(RecordedUpdate update) {
    return update.wallMs() >= effects.firstReminderMs();
  }

  /** What the updates since the last call have asked for, in order. */
  public List<Effect> takeEffects() {
    return effects.take();
  }

  /** Whether the update is one that only another build has. */
  public boolean lacks(RecordedUpdate update) {
    return object.lacks(update.method());
  }

  /**
   * Null unless a copy must refuse an update for its arguments. A sequencer that meets a field
   * which it lacks waits for a newer build, so that must rest on a node's word, and not on a
   * caller's. Only an update that could be rejected before they are read has them decoded here.
   */
  public @Nullable Answer refusalOfArguments(RecordedUpdate update) {
    boolean readByRun = update.ifVersion() == Request.ANY_VERSION && version > 0 && !deleted();
    if (readByRun || update.isWithdrawal() || !object.isUpdate(update.method())) {
      return null;
    }
    return object.checkArguments(update);
  }

  /** Whether a later build may take the arguments that this one could not. */
  public static boolean awaitsBuild(Malformed problem, ActorType<?> type, SchemaHistory deployed) {
    return problem instanceof NewerArgument
        || (problem instanceof IncompleteArgument && deployed.latest().dropsFieldOf(type));
  }

  public ActorId id() {
    return object.id();
  }

  public long version() {
    return version;
  }

  /**
   * Null if the state can be run; otherwise the refusal that says why this build cannot read it.
   */
  public Answer.@Nullable Refused unreadable() {
    return object.load(!isOwner() && (searching || !sinceCheckpoint.isEmpty()));
  }

  /**
   * Null if the owner may run updates; otherwise why they must wait for another build. One that
   * made a record anew would lose any component of it that this build lacks.
   */
  public Answer.@Nullable Refused unwritable() {
    Answer.Refused unreadable = unreadable();
    return unreadable != null ? unreadable : object.unwritable();
  }

  /**
   * Answers {@code Confirmed}, as if this state were; or {@code Rejected} or {@code Invalid}.
   *
   * @param chance seeds the query's random numbers, if it asks for any
   */
  public Answer query(int method, byte[] arguments, long wallMs, RandomGenerator chance) {
    context.chanceOfQueries = chance;
    boolean mayChange = !object.onlyReads(method);
    if (isOwner() || mayChange) {
      fixCheckpoint();
    }
    reloadIfItWouldShow();
    if (queried && (!object.fitToShare() || checkpointBytes() <= MAX_UNSHARED_BYTES)) {
      object.drop();
    }
    queried = sinceCheckpoint.isEmpty();
    Answer answer = invoke(RecordedUpdate.ofQuery(method, arguments, wallMs), false);
    if (mayChange && !queried && stop() == null && !isOwner()) {
      // No checkpoint could be taken.
      redo();
    }
    return answer;
  }

  /** Answers as {@link #query} does. Only a {@code Confirmed} update has changed the state. */
  public Answer apply(RecordedUpdate update) {
    Answer answer = run(update);
    if (toRepeat(answer) instanceof byte[] outcome) {
      sinceCheckpoint.add(update, outcome);
    }
    raiseFloorIfCleared(answer);
    return answer;
  }

  /**
   * As {@link #apply(RecordedUpdate)}, but cheaper, for the update at an index of a source that is
   * being applied in its order. The source is held on to until the next checkpoint.
   */
  public Answer apply(RecordedUpdate update, RecordedUpdates source, int index) {
    Answer answer = run(update);
    if (toRepeat(answer) instanceof byte[] outcome) {
      sinceCheckpoint.add(source, index, outcome);
    }
    raiseFloorIfCleared(answer);
    return answer;
  }

  /**
   * As {@link #apply(RecordedUpdate)}, but never runs an update twice, and also declines one that
   * leaves a state which cannot be saved. That is slow, so after many it answers {@code Refused}.
   */
  public Answer applyAndEncode(RecordedUpdate update) {
    carefulBytes += checkpointBytes();
    if (carefulBytes > MAX_CAREFUL_BYTES) {
      return StateLoss.TOO_MANY_TO_TRY;
    }
    int effectsBefore = effects.count();
    long versionBefore = version;
    repeating = true;
    Answer answer = apply(update);
    repeating = false;
    if (answer instanceof Answer.Confirmed && encode() == null) {
      if (stop() instanceof StopCause stop) {
        return object.spoil(stop.error(), StopCause.During.SAVING, update).verdict();
      }
      effects.truncate(effectsBefore);
      version = versionBefore;
      sinceCheckpoint.removeLast();
      carefulBytes += object.writtenBytes();
      answer = object.whyUnsaved(update);
      undo();
    }
    return answer;
  }

  /**
   * The state's bytes, which become the checkpoint. Null if it cannot be saved, or is not what the
   * answers so far describe; then start again, with {@link #applyAndEncode}.
   */
  public byte @Nullable [] encode() {
    return stop() == null && !diverged && checkpoint(Limits.STATE_BYTES)
        ? object.checkpoint()
        : null;
  }

  /** For a state that is never saved: takes a checkpoint of any size, unless its codec fails. */
  public boolean takeCheckpoint(boolean withHalfCharacters) {
    object.keepHalfCharacters(withHalfCharacters);
    return stop() == null && checkpoint(Integer.MAX_VALUE);
  }

  public int checkpointBytes() {
    return object.checkpoint().length;
  }

  /**
   * Goes before every call. So of the updates since a checkpoint only the last can have left a
   * collection that a load would replace, and a redo need not look.
   */
  private void reloadIfItWouldShow() {
    if (!reloadFailed && object.loadWouldShow() && stop() == null) {
      if (checkpoint(Integer.MAX_VALUE)) {
        object.drop();
      } else {
        diverged = true;
        reloadFailed = true;
      }
    }
  }

  /** The actor's next life uses no event number again. No redo may go back past that. */
  private void raiseFloorIfCleared(Answer answer) {
    if (answer instanceof Answer.Confirmed && context.clears() && isOwner()) {
      fixCheckpoint();
      context.takeEventsBack();
    }
  }

  private Answer run(RecordedUpdate update) {
    reloadIfItWouldShow();
    if (diverged && isOwner()) {
      // Its owner starts again, and to go on could mean a redo of all for each rejection.
      return StateLoss.START_AGAIN;
    }
    if (update.ifVersion() != Request.ANY_VERSION && update.ifVersion() != version) {
      return new Answer.Rejected(
          "the version is " + version + ", not " + update.ifVersion(), false);
    }
    if (queried) {
      queried = false;
      object.drop();
    }
    Answer answer = invoke(update, true);
    if (answer instanceof Answer.Confirmed && context.effects() instanceof List<Effect> asked) {
      answer = Objects.requireNonNullElse(effects.keep(asked, context), answer);
    }
    if (answer instanceof Answer.Confirmed) {
      version = nextVersion();
    } else if (context.tainted) {
      boolean followedOthers = !sinceCheckpoint.isEmpty();
      undo();
      if (followedOthers && answer instanceof Answer.Rejected && isOwner() && isSound()) {
        repeating = true;
        answer = run(update);
        repeating = false;
      } else if (!isOwner() && stop() == null && !sinceCheckpoint.isEmpty() && !searching) {
        // No other failure is journaled, so the sequencer would have nothing to undo.
        if (answer instanceof Answer.Rejected) {
          leaveOutUnsavable();
        }
      }
    }
    return answer;
  }

  /**
   * For a tentative view that an undo could not checkpoint: finds by halves an update that made it
   * unsavable, and goes on without it. The sequencer too rejects it, when it undoes what follows.
   * Otherwise every later rejection would repeat all the updates since.
   */
  private void leaveOutUnsavable() {
    RedoLog all = sinceCheckpoint;
    byte[] first = object.checkpoint();
    long lastVersion = version;
    List<RecordedUpdate> updates = all.updates();
    byte[] saved = first;
    long savedVersion = version - updates.size();
    int good = 0;
    int bad = updates.size();
    searching = true;
    while (bad - good > 1) {
      int middle = (good + bad) / 2;
      startFrom(saved, savedVersion, new RedoLog());
      updates.subList(good, middle).forEach(this::apply);
      if (stop() == null && checkpoint(Integer.MAX_VALUE)) {
        good = middle;
        saved = object.checkpoint();
        savedVersion = version;
      } else {
        bad = middle;
      }
    }
    startFrom(saved, savedVersion, new RedoLog());
    int failures = 0;
    for (int i = bad; i < updates.size() && failures <= MOST_DEPENDANTS; i++) {
      failures += apply(updates.get(i)) instanceof Answer.Confirmed ? 0 : 1;
    }
    searching = false;
    if (stop() instanceof StopCause stop) {
      startFrom(first, lastVersion, all);
      object.spoil(stop.error(), StopCause.During.REDO, null);
    } else if (failures > MOST_DEPENDANTS) {
      startFrom(first, lastVersion, all);
      redo();
    }
  }

  private void startFrom(byte[] state, long lastVersion, RedoLog since) {
    version = lastVersion;
    sinceCheckpoint = since;
    reloadFailed = false;
    object.startFrom(state, lastVersion == since.size());
  }

  /** The result of the update that has just run, and what it asked of its owner. */
  private byte[] outcome(Answer.Confirmed answer) {
    byte[] result = Objects.requireNonNull(answer.result());
    return isOwner() ? context.withEffects(result) : result;
  }

  /**
   * What a redo must come to again, or null if it leaves the update out. An owner's rejection that
   * was not undone rests on the first run of the updates before it.
   */
  @SuppressWarnings("ReferenceEquality") // An earlier rejection could have the same words.
  private byte @Nullable [] toRepeat(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> outcome(it);
      case Answer.Rejected it
          when it == object.declined()
              && !context.tainted
              && isOwner()
              && !sinceCheckpoint.isEmpty() ->
          new Output().writeRaw(REJECTION).writeInt(it.reason().hashCode()).toBytes();
      default -> null;
    };
  }

  private boolean isOwner() {
    return effects.areKept();
  }

  private boolean isSound() {
    return stop() == null && !diverged;
  }

  private boolean checkpoint(int maxBytes) {
    if (sinceCheckpoint.isEmpty()) {
      return checkpointBytes() <= maxBytes;
    }
    if (!object.takeCheckpoint(maxBytes)) {
      return false;
    }
    sinceCheckpoint.clear();
    reloadFailed = false;
    return true;
  }

  private Answer invoke(RecordedUpdate turn, boolean updating) {
    // After an undo the checkpoint is read again, and the actor's code need not take it twice.
    Answer objection = stop() != null ? StopCause.REFUSAL : deleted() ? WAS_DELETED : unreadable();
    if (objection != null) {
      context.tainted = false;
      return objection;
    }
    // Every copy runs an update, but only its owner's first run is counted.
    boolean counted = !updating || (isOwner() && !repeating);
    return object.invoke(turn, updating, updating ? nextVersion() : version, counted);
  }

  private long nextVersion() {
    return context.versionAfter(version);
  }

  private void undo() {
    redo();
    // Or a string of failing updates would each repeat all the good ones.
    fixCheckpoint();
  }

  /** Sees to it that the updates so far are not run again, or else that none of them is saved. */
  private void fixCheckpoint() {
    if (stop() == null && !checkpoint(Integer.MAX_VALUE)) {
      diverged = true;
    }
  }

  private void redo() {
    object.revert();
    boolean same = sinceCheckpoint.redo(update -> toRepeat(invoke(update, true)));
    if (stop() instanceof StopCause stop) {
      object.spoil(stop.error(), StopCause.During.REDO, null);
    } else if (!same && !diverged) {
      object.warnOfDivergence();
      diverged = true;
    }
  }
}
