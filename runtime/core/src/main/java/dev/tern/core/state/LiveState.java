package dev.tern.core.state;

import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.IncompleteArgument;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.HalfCharacters;
import dev.tern.api.spi.codec.StateWriting;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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
  private static final Answer RESULT_TOO_LARGE =
      new Answer.Invalid(
          Answer.Flaw.TOO_LARGE,
          "the result passes " + Limits.RESULT_BYTES + " bytes; return less");

  public static final Answer NEWER_ARGUMENT =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node's build lacks a field of an argument, or needs one that has been dropped; try again once every node has the caller's build");

  /** Bounds the turn that {@link #applyAndEncode} takes, over all its calls on one object. */
  private static final long MAX_CAREFUL_BYTES = 128 << 20;

  /**
   * The whole state of a deleted actor, which no codec writes. Being a state, it is stored, handed
   * over and pushed to copies like any other.
   */
  private static final byte[] DELETED = {0, 'g', 'o', 'n', 'e'};

  public static final Answer WAS_DELETED = new Answer.Rejected("the actor was deleted", false);
  public static final Answer TOO_MANY_EFFECTS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the actor has too many letters and reminders waiting; slow down");

  /** A state up to this size is decoded for each query. Harmless ones share a larger one. */
  private static final int MAX_UNSHARED_BYTES = 4096;

  /** An unsavable update stays in a view if more would fail without it, as each costs an undo. */
  private static final int MOST_DEPENDANTS = 4;

  private static final long DISCARDED = Long.MAX_VALUE;

  private final ActorType<Object> type;
  private final ActorId id;
  private final ActorFailures failures;
  private final Supplier<SchemaHistory> deployed;
  private Output scratch;
  private boolean ownsScratch;
  private final TurnContext context;
  private RedoLog sinceCheckpoint = new RedoLog();
  private byte[] checkpoint;
  private long version;
  private @Nullable Object actor;

  /** What another build stored in the actor, and this one only carries. */
  private @Nullable UnknownFields unknownFields;

  private long carefulBytes;

  /** Why the state that was last written could not be read back, if it could not. */
  private @Nullable Throwable readBackFailure;

  /** Why it could not be written, if its codec threw. */
  private @Nullable Throwable writeFailure;

  /** Whether the update under way has run before, so that its failure is not counted again. */
  private boolean repeating;

  /** Whether {@link #leaveOutUnsavable} is under way. */
  private boolean searching;

  private boolean loadFailed;
  private boolean keepsHalves;

  /** Whether the object is yet to have its first update. */
  private boolean newborn;

  private boolean deleted;

  /** Whether a query has had the object, which it may have changed, since the checkpoint. */
  private boolean queried;

  /** Whether the object has had an unproved query, or an update: its maps may change when read. */
  private boolean unfitToShare;

  /** Whether an update has had the object since it was loaded, or its collections were checked. */
  private boolean unchecked;

  /** Whether it has to be loaded anew, and could not be saved for that. */
  private boolean reloadFailed;

  /** What the updates have asked for since {@link #takeEffects}, its weight, and the most. */
  private List<Effect> effects = List.of();

  private long effectBytes;
  private long effectRoomBytes = DISCARDED;
  private LetterBudgetCharges surcharges = LetterBudgetCharges.NONE;
  private UpdateOrigin origin = UpdateOrigin.UNKNOWN;

  /** Whether what has been answered or asked for may be untrue of the state as it now is. */
  private boolean diverged;

  private @Nullable StopCause stop;

  /** The answer to the last run in which the actor's own code threw {@link Rejected}. */
  private @Nullable Answer declined;

  /** Nothing is decoded until it is needed. The scratch buffer is used only within a call. */
  @SuppressWarnings("unchecked") // Only objects that the type itself made are passed back to it.
  public LiveState(
      ActorType<?> type,
      ActorId id,
      byte[] state,
      long version,
      Supplier<SchemaHistory> deployed,
      Output scratch,
      ActorFailures failures) {
    this.failures = failures;
    this.type = (ActorType<Object>) type;
    this.id = id;
    this.checkpoint = state;
    this.version = version;
    this.scratch = scratch;
    this.context = new TurnContext(id, deployed.get().secret());
    this.deployed = deployed;
    this.deleted = Arrays.equals(state, DELETED);
  }

  /** Whether a saved state is that of a deleted actor. */
  public static boolean marksDeletion(byte[] state) {
    return Arrays.equals(state, DELETED);
  }

  /** Stops sharing the scratch buffer, so that this object can be lent to another thread. */
  public void useOwnScratch() {
    if (!ownsScratch) {
      ownsScratch = true;
      scratch = new Output();
    }
  }

  /** What has spoiled this object, if anything has. Drop it then, or {@link #recover} it. */
  public @Nullable StopCause stop() {
    return stop;
  }

  /** For a state that is never saved: goes back to before a stop, unless that is stopped too. */
  public void recover() {
    stop = null;
    redo();
  }

  public static boolean isDeleted(byte[] savedState) {
    return Arrays.equals(savedState, DELETED);
  }

  public boolean deleted() {
    return deleted;
  }

  /**
   * Has what updates ask for kept, and one refused that would pass the room. Only an actor's owner
   * calls this, so nothing comes of a tentative run.
   */
  public void keepEffects(long roomBytes) {
    effectRoomBytes = roomBytes;
  }

  /** Says where the next updates come from. */
  public void setOrigin(UpdateOrigin next) {
    origin = next;
  }

  public void setSurcharges(LetterBudgetCharges next) {
    surcharges = next;
  }

  /** Whether the answer just given is the actor's own decision, as its deletion was too. */
  @SuppressWarnings("ReferenceEquality") // A failure could have the same words.
  public boolean isDeliberate(Answer answer) {
    return answer == declined || answer == WAS_DELETED;
  }

  public boolean hasEffects() {
    return !effects.isEmpty();
  }

  /** What the updates since the last call have asked for, in order. */
  public List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = List.of();
    effectBytes = 0;
    return taken;
  }

  /** Whether the update is one that only another build has. */
  public boolean lacks(RecordedUpdate update) {
    return !isUpdate(update.method()) && !type.hasDropped(update.method());
  }

  private boolean isUpdate(int method) {
    return type.method(method) instanceof ActorMethod it && it.kind() == ActorMethod.Kind.UPDATE;
  }

  /**
   * Null unless a copy must refuse an update for its arguments. A sequencer that meets a field
   * which it lacks waits for a newer build, so that must rest on a node's word, and not on a
   * caller's. Only an update that could be rejected before they are read has them decoded here.
   */
  public @Nullable Answer refusalOfArguments(RecordedUpdate update) {
    boolean readByRun = update.ifVersion() == Request.ANY_VERSION && version > 0 && !deleted;
    if (readByRun || update.isWithdrawal() || !isUpdate(update.method())) {
      return null;
    }
    try {
      type.checkArguments(update.method(), update.arguments(), context);
      return null;
    } catch (RunStopped e) {
      spoil(e, StopCause.During.METHOD, update);
      return StopCause.REFUSAL;
    } catch (Malformed e) {
      return awaitsBuild(e, type, deployed.get()) ? NEWER_ARGUMENT : null;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      // The run meets the same, here or at the sequencer, and answers for it.
      return null;
    }
  }

  /** Whether a later build may take the arguments that this one could not. */
  public static boolean awaitsBuild(Malformed problem, ActorType<?> type, SchemaHistory deployed) {
    return problem instanceof NewerArgument
        || (problem instanceof IncompleteArgument && deployed.latest().dropsFieldOf(type));
  }

  public ActorId id() {
    return id;
  }

  public long version() {
    return version;
  }

  /**
   * Null if the state can be run; otherwise the refusal that says why this build cannot read it.
   */
  public Answer.@Nullable Refused unreadable() {
    try {
      if (!deleted && stop == null) {
        actor();
      }
      return stop == null ? null : StopCause.REFUSAL;
    } catch (RunStopped e) {
      spoil(e, StopCause.During.DECODING, null);
      return StopCause.REFUSAL;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      String where = failures.report(type.name(), ActorFailures.LOADING, id.key(), e, !loadFailed);
      loadFailed = true;
      if (!isOwner() && (searching || !sinceCheckpoint.isEmpty())) {
        stop = StateLoss.undoCutShort();
      }
      return StateLoss.unreadable(type, id, where);
    }
  }

  /**
   * Null if the owner may run updates; otherwise why they must wait for another build. One that
   * made a record anew would lose any component of it that this build lacks.
   */
  public Answer.@Nullable Refused unwritable() {
    Answer.Refused unreadable = unreadable();
    if (unreadable != null
        || deleted
        || unknownFields == null
        || !unknownFields.hasNewerWithin(actor())) {
      return unreadable;
    }
    return StateLoss.unwritable(type, id, failures);
  }

  /** Answers {@code Confirmed}, as if this state were; or {@code Rejected} or {@code Invalid}. */
  public Answer query(int method, byte[] arguments, long wallMs) {
    boolean mayChange = !type.onlyReads(method);
    if (isOwner() || mayChange) {
      fixCheckpoint();
    }
    reloadIfItWouldShow();
    if (queried && (unfitToShare || checkpoint.length <= MAX_UNSHARED_BYTES)) {
      actor = null;
    }
    queried = sinceCheckpoint.isEmpty();
    Answer answer = invoke(RecordedUpdate.ofQuery(method, arguments, wallMs), false);
    unfitToShare |= mayChange;
    if (mayChange && !queried && stop == null && !isOwner()) {
      // No checkpoint could be taken.
      redo();
    }
    return answer;
  }

  /** Answers as {@link #query} does. Only a {@code Confirmed} update has changed the state. */
  public Answer apply(RecordedUpdate update) {
    Answer answer = run(update);
    if (answer instanceof Answer.Confirmed it) {
      sinceCheckpoint.add(update, outcome(it));
    }
    return answer;
  }

  /**
   * As {@link #apply(RecordedUpdate)}, but cheaper, for the update at an index of a source that is
   * being applied in its order. The source is held on to until the next checkpoint.
   */
  public Answer apply(RecordedUpdate update, RecordedUpdates source, int index) {
    Answer answer = run(update);
    if (answer instanceof Answer.Confirmed it) {
      sinceCheckpoint.add(source, index, outcome(it));
    }
    return answer;
  }

  /**
   * As {@link #apply(RecordedUpdate)}, but never runs an update twice, and also declines one that
   * leaves a state which cannot be saved. That is slow, so after many it answers {@code Refused}.
   */
  public Answer applyAndEncode(RecordedUpdate update) {
    carefulBytes += checkpoint.length;
    if (carefulBytes > MAX_CAREFUL_BYTES) {
      return StateLoss.TOO_MANY_TO_TRY;
    }
    int effectsBefore = effects.size();
    repeating = true;
    Answer answer = apply(update);
    repeating = false;
    if (answer instanceof Answer.Confirmed && encode() == null) {
      if (stop != null) {
        return spoil(stop.error(), StopCause.During.SAVING, update).verdict();
      }
      effects = new ArrayList<>(effects.subList(0, effectsBefore));
      version--;
      sinceCheckpoint.removeLast();
      carefulBytes += scratch.size();
      answer = whyUnsaved(update);
      undo();
    }
    return answer;
  }

  private Answer whyUnsaved(RecordedUpdate update) {
    Throwable failure = writeFailure != null ? writeFailure : readBackFailure;
    return failure == null
        ? StateLoss.TOO_LARGE
        : StateLoss.unsavable(writeFailure == null, report(update, failure, true));
  }

  /**
   * The state's bytes, which become the checkpoint. Null if it cannot be saved, or is not what the
   * answers so far describe; then start again, with {@link #applyAndEncode}.
   */
  public byte @Nullable [] encode() {
    return stop == null && !diverged && checkpoint(Limits.STATE_BYTES) ? checkpoint : null;
  }

  /** For a state that is never saved: takes a checkpoint of any size, unless its codec fails. */
  public boolean takeCheckpoint(boolean withHalfCharacters) {
    keepsHalves = withHalfCharacters;
    return stop == null && checkpoint(Integer.MAX_VALUE);
  }

  public int checkpointBytes() {
    return checkpoint.length;
  }

  /**
   * Goes before every call. So of the updates since a checkpoint only the last can have left a
   * collection that a load would replace, and a redo need not look.
   */
  private void reloadIfItWouldShow() {
    if (!unchecked || actor == null || deleted || reloadFailed) {
      return;
    }
    unchecked = false;
    if (!isAsLoaded(actor) && stop == null) {
      if (checkpoint(Integer.MAX_VALUE)) {
        actor = null;
      } else {
        diverged = true;
        reloadFailed = true;
      }
    }
  }

  private boolean isAsLoaded(Object whole) {
    try {
      return !(type.state().codec() instanceof Codec<?> codec)
          || codec.isAlwaysAsLoaded()
          || type.isAsLoaded(whole);
    } catch (RunStopped e) {
      spoil(e, StopCause.During.SAVING, null);
      return false;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      // The save meets the same, and answers for it.
      return false;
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
      actor = null;
    }
    Answer answer = invoke(update, true);
    if (answer instanceof Answer.Confirmed && context.effects() instanceof List<Effect> asked) {
      Answer objection = origin.objectionToEffects();
      answer = objection != null ? objection : keep(asked) ? answer : TOO_MANY_EFFECTS;
    }
    if (answer instanceof Answer.Confirmed) {
      version++;
    } else if (context.tainted) {
      boolean followedOthers = !sinceCheckpoint.isEmpty();
      undo();
      if (followedOthers && answer instanceof Answer.Rejected && isOwner() && isSound()) {
        repeating = true;
        answer = run(update);
        repeating = false;
      } else if (!isOwner() && stop == null && !sinceCheckpoint.isEmpty() && !searching) {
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
    byte[] first = checkpoint;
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
      if (stop == null && checkpoint(Integer.MAX_VALUE)) {
        good = middle;
        saved = checkpoint;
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
    if (stop != null) {
      startFrom(first, lastVersion, all);
      spoil(stop.error(), StopCause.During.REDO, null);
    } else if (failures > MOST_DEPENDANTS) {
      startFrom(first, lastVersion, all);
      redo();
    }
  }

  private void startFrom(byte[] state, long lastVersion, RedoLog since) {
    checkpoint = state;
    version = lastVersion;
    sinceCheckpoint = since;
    reloadFailed = false;
    actor = null;
    deleted = Arrays.equals(state, DELETED);
  }

  /** The result of the update that has just run, and what it asked of its owner. */
  private byte[] outcome(Answer.Confirmed answer) {
    byte[] result = Objects.requireNonNull(answer.result());
    return isOwner() ? context.withEffects(result) : result;
  }

  private boolean isOwner() {
    return effectRoomBytes != DISCARDED;
  }

  private boolean isSound() {
    return stop == null && !diverged;
  }

  private boolean keep(List<Effect> asked) {
    if (!isOwner()) {
      return true;
    }
    String player = origin.player();
    context.attributeEffects(player);
    long failedBytes =
        origin.isLetter()
            ? surcharges.bytesAgainstLetter(asked)
            : surcharges.bytesAgainstCall(asked, player);
    if (context.effectBytes() > Math.max(0, effectRoomBytes - effectBytes - failedBytes)) {
      return false;
    }
    effectBytes += context.effectBytes();
    if (effects.isEmpty()) {
      effects = asked;
    } else {
      effects.addAll(asked);
    }
    return true;
  }

  private boolean checkpoint(int maxBytes) {
    return HalfCharacters.keptIf(keepsHalves, () -> writeCheckpoint(maxBytes));
  }

  private boolean writeCheckpoint(int maxBytes) {
    if (sinceCheckpoint.isEmpty()) {
      return checkpoint.length <= maxBytes;
    }
    readBackFailure = null;
    writeFailure = null;
    StateWriting writing = StateWriting.byFields();
    try {
      if (deleted) {
        scratch.truncate(0).writeRaw(DELETED);
      } else {
        Object whole = actor();
        scratch.setUnknownFields(unknownFields);
        scratch.setStateWriting(writing);
        type.writeState(whole, scratch.truncate(0));
      }
    } catch (RunStopped e) {
      spoil(e, StopCause.During.SAVING, null);
      return false;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      writeFailure = e;
      return false;
    } finally {
      scratch.setStateWriting(null);
      scratch.setUnknownFields(null);
    }
    if (scratch.size() > maxBytes || !(deleted || type.alwaysReadsBack() || readsBack(writing))) {
      return false;
    }
    checkpoint = scratch.toBytes();
    sinceCheckpoint.clear();
    reloadFailed = false;
    return true;
  }

  private boolean readsBack(StateWriting writing) {
    try {
      new RoundTripCheck(type, scratch, writing).require(actor(), unknownFields);
      return true;
    } catch (RunStopped e) {
      spoil(e, StopCause.During.SAVING, null);
      return false;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      readBackFailure = e;
      return false;
    }
  }

  private Answer invoke(RecordedUpdate turn, boolean updating) {
    // After an undo the checkpoint is read again, and the actor's code need not take it twice.
    Answer objection =
        stop != null
            ? StopCause.REFUSAL
            : deleted ? WAS_DELETED : actor == null ? unreadable() : null;
    if (objection != null) {
      context.tainted = false;
      return objection;
    }
    Object target = actor();
    context.begin(turn);
    scratch.truncate(0);
    try {
      if (updating) {
        update(target, turn);
      } else {
        read(target, turn);
      }
    } catch (RunStopped e) {
      context.tainted = false;
      return spoil(e, StopCause.During.METHOD, turn).verdict();
    } catch (Malformed e) {
      if (awaitsBuild(e, type, deployed.get())) {
        return NEWER_ARGUMENT;
      }
      if (e.getCause() != null) {
        report(turn, e, counts(updating));
      } else if (e instanceof IncompleteArgument) {
        // A dead letter keeps only its kind of cause.
        failures.warn(
            type.name(), "incomplete", "an update's arguments do not fit: " + e.getMessage());
      }
      return new Answer.Invalid(
          Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage());
    } catch (Rejected e) {
      declined = ActorFailures.rejection(e);
      return declined;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      return new Answer.Rejected(report(turn, e, counts(updating)), false);
    }
    return scratch.size() > Limits.RESULT_BYTES
        ? RESULT_TOO_LARGE
        : new Answer.Confirmed(updating ? version + 1 : version, scratch.toBytes());
  }

  /**
   * Runs a query. Its result keeps what a later build stored, as the caller may be of that build.
   */
  private void read(Object target, RecordedUpdate turn) {
    if (unknownFields != null && unknownFields.hasNewerWithin(target)) {
      scratch.setUnknownFields(unknownFields);
    }
    try {
      type.invoke(target, turn.method(), turn.arguments(), context, scratch);
    } finally {
      scratch.setUnknownFields(null);
    }
  }

  /** Runs an update between the hooks that belong to it. */
  private void update(Object target, RecordedUpdate turn) {
    unfitToShare = true;
    unchecked = true;
    if (newborn) {
      type.onCreate(target, context);
    }
    if (turn.method() == RecordedUpdate.DELETE) {
      context.delete();
    } else if (isUpdate(turn.method())) {
      type.invoke(target, turn.method(), turn.arguments(), context, scratch);
    } else {
      throw new Malformed("this build of " + type.name() + " has no such update");
    }
    if (context.deletes()) {
      type.onDelete(target, context);
      context.note(new Effect.Deletion());
      deleted = true;
    }
    newborn = false;
  }

  /** Every copy runs an update, but only its owner's first run is counted. */
  private boolean counts(boolean updating) {
    return !updating || (isOwner() && !repeating);
  }

  private String report(RecordedUpdate turn, Throwable thrown, boolean counted) {
    String method = type.method(turn.method()) instanceof ActorMethod it ? it.name() : "(delete)";
    String reason = failures.report(type.name(), method, id.key(), thrown, counted);
    return thrown instanceof TurnContext.Objection ? reason + ": " + thrown.getMessage() : reason;
  }

  private StopCause spoil(
      RunStopped error, StopCause.During during, @Nullable RecordedUpdate update) {
    // A second call only shifts the blame for the same stop.
    if (stop == null && update != null) {
      report(update, error, isOwner() || !isUpdate(update.method()));
    } else if (stop == null) {
      String doing = during == StopCause.During.SAVING ? "(save)" : ActorFailures.LOADING;
      failures.report(type.name(), doing, id.key(), error, true);
    }
    actor = null;
    stop = new StopCause(error, during, update);
    return stop;
  }

  private void undo() {
    redo();
    // Or a string of failing updates would each repeat all the good ones.
    fixCheckpoint();
  }

  /** Sees to it that the updates so far are not run again, or else that none of them is saved. */
  private void fixCheckpoint() {
    if (stop == null && !checkpoint(Integer.MAX_VALUE)) {
      diverged = true;
    }
  }

  private void redo() {
    actor = null;
    deleted = Arrays.equals(checkpoint, DELETED);
    boolean same =
        sinceCheckpoint.redo(
            update -> invoke(update, true) instanceof Answer.Confirmed it ? outcome(it) : null);
    if (stop != null) {
      spoil(stop.error(), StopCause.During.REDO, null);
    } else if (!same && !diverged) {
      StateLoss.warnOfDivergence(type, id);
      diverged = true;
    }
  }

  private Object actor() {
    if (actor == null) {
      newborn = version == sinceCheckpoint.size();
      unfitToShare = false;
      unchecked = false;
      Input stored = new Input(checkpoint);
      stored.setAddedValues(deployed.get().addedFields().valuesFor(type));
      actor =
          newborn
              ? type.create()
              : HalfCharacters.keptIf(keepsHalves, () -> type.readState(stored));
      unknownFields = stored.unknownFields();
    }
    return actor;
  }
}
