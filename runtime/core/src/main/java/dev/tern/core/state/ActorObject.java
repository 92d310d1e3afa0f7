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
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.HalfCharacters;
import dev.tern.api.spi.codec.RoundTripCheck;
import dev.tern.api.spi.codec.StateWriting;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.schema.SchemaHistory;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An actor's object, the checkpoint that it is decoded from, and every way into its code. Nothing
 * that the code throws gets out, but for a bare {@link OutOfMemoryError}. {@link LiveState} decides
 * what runs, and when the object must be dropped.
 */
final class ActorObject {
  private static final Answer RESULT_TOO_LARGE =
      new Answer.Invalid(
          Answer.Flaw.TOO_LARGE,
          "the result passes " + Limits.RESULT_BYTES + " bytes; return less");

  /**
   * The whole state of a deleted actor, which no codec writes. Being a state, it is stored, handed
   * over and pushed to copies like any other.
   */
  static final byte[] DELETED = {0, 'g', 'o', 'n', 'e'};

  /** The same for one that has been cleared. It stands for an object that is yet to be made. */
  private static final byte[] CLEARED = {0, 'n', 'e', 'w'};

  private final TurnContext context;
  private final KeptEffects effects;
  private final ActorType<Object> type;
  private final ActorId id;
  private final ActorFailures failures;
  private final Supplier<SchemaHistory> deployed;
  private Output scratch;
  private boolean ownsScratch;
  private byte[] checkpoint = StoredState.NO_BYTES;
  private @Nullable Object actor;

  /** What another build stored in the actor, and this one only carries. */
  private @Nullable UnknownFields unknownFields;

  /** Why the state that was last written could not be read back, if it could not. */
  private @Nullable Throwable readBackFailure;

  /** Why it could not be written, if its codec threw. */
  private @Nullable Throwable writeFailure;

  private boolean loadFailed;
  private boolean keepsHalves;

  /** Whether the object is yet to have its first update. */
  private boolean newborn;

  private boolean deleted;
  private boolean cleared;

  /**
   * Whether the object has had a query that may have written, or an update: its maps may change
   * when read.
   */
  private boolean unfitToShare;

  /** Whether an update has had the object since it was loaded, or its collections were checked. */
  private boolean unchecked;

  private @Nullable StopCause stop;

  /** The answer to the last run in which the actor's own code threw {@link Rejected}. */
  private @Nullable Answer declined;

  /**
   * Whether the checkpoint is of version 0 or cleared, and so stands for an object that is yet to
   * be made.
   */
  private boolean checkpointIsBirth;

  @SuppressWarnings("unchecked") // Only objects that the type itself made are passed back to it.
  ActorObject(
      ActorType<?> type,
      ActorId id,
      Supplier<SchemaHistory> deployed,
      Output scratch,
      ActorFailures failures,
      TurnContext context,
      KeptEffects effects) {
    this.type = (ActorType<Object>) type;
    this.id = id;
    this.deployed = deployed;
    this.scratch = scratch;
    this.failures = failures;
    this.context = context;
    this.effects = effects;
  }

  static boolean isDeleted(byte[] state) {
    return Arrays.equals(state, DELETED);
  }

  static boolean isCleared(byte[] state) {
    return Arrays.equals(state, CLEARED);
  }

  /** Whether its last update has deleted or cleared it. */
  boolean ended() {
    return deleted || cleared;
  }

  ActorId id() {
    return id;
  }

  byte[] checkpoint() {
    return checkpoint;
  }

  boolean deleted() {
    return deleted;
  }

  @Nullable StopCause stop() {
    return stop;
  }

  void forgetStop() {
    stop = null;
  }

  @Nullable Answer declined() {
    return declined;
  }

  boolean fitToShare() {
    return !unfitToShare;
  }

  boolean onlyReads(int method) {
    return type.onlyReads(method);
  }

  boolean lacks(int update) {
    return !isUpdate(update) && !type.hasDropped(update);
  }

  boolean isUpdate(int method) {
    return type.method(method) instanceof ActorMethod it && it.kind() == ActorMethod.Kind.UPDATE;
  }

  void useOwnScratch() {
    if (!ownsScratch) {
      ownsScratch = true;
      scratch = new Output();
    }
  }

  void keepHalfCharacters(boolean kept) {
    keepsHalves = kept;
  }

  void startFrom(byte[] state, boolean isBirth) {
    checkpoint = state;
    checkpointIsBirth = isBirth || isCleared(state);
    revert();
  }

  /** Undoes all the updates since the checkpoint. */
  void revert() {
    drop();
    deleted = isDeleted(checkpoint);
    cleared = isCleared(checkpoint);
  }

  /** Has the object decoded anew when it is next needed. */
  void drop() {
    actor = null;
  }

  /**
   * Decodes the object if need be, and returns null unless that fails. A failure within an undo
   * spoils this.
   */
  Answer.@Nullable Refused load(boolean undoing) {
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
      if (undoing) {
        stop = StateLoss.undoCutShort();
      }
      return StateLoss.unreadable(
          type, id, e instanceof NewerArgument ? "a later build has stored it" : where);
    }
  }

  /** See {@link LiveState#unwritable}. The object must be loaded. */
  Answer.@Nullable Refused unwritable() {
    if (deleted || unknownFields == null || !unknownFields.hasNewerWithin(actor())) {
      return null;
    }
    return StateLoss.unwritable(type, id, failures);
  }

  /** See {@link LiveState#refusalOfArguments}. */
  @Nullable Answer checkArguments(RecordedUpdate update) {
    try {
      type.checkArguments(update.method(), update.arguments(), context);
      return null;
    } catch (RunStopped e) {
      spoil(e, StopCause.During.METHOD, update);
      return StopCause.REFUSAL;
    } catch (Malformed e) {
      return LiveState.awaitsBuild(e, type, deployed.get()) ? LiveState.NEWER_ARGUMENT : null;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      // The run meets the same, here or at the sequencer, and answers for it.
      return null;
    }
  }

  /** Runs a method of the loaded object. {@code version} is that of the answer, if it succeeds. */
  Answer invoke(RecordedUpdate turn, boolean updating, long version, boolean counted) {
    Object target = actor();
    context.begin(turn, updating);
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
      if (LiveState.awaitsBuild(e, type, deployed.get())) {
        return LiveState.NEWER_ARGUMENT;
      }
      if (e.getCause() != null) {
        report(turn, e, counted);
      } else if (e instanceof IncompleteArgument) {
        // A dead letter keeps only its kind of cause.
        failures.warn(
            type.name(), "incomplete", "an update's arguments do not fit: " + e.getMessage());
      }
      return new Answer.Invalid(
          Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage());
    } catch (Rejected e) {
      declined = ActorFailures.rejection(e);
      // Its message may be the work of a subclass.
      context.tainted |= !type.lastRunWroteNothing();
      return declined;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      return new Answer.Rejected(report(turn, e, counted), false);
    }
    return scratch.size() > Limits.RESULT_BYTES
        ? RESULT_TOO_LARGE
        : new Answer.Confirmed(version, scratch.toBytes());
  }

  /**
   * Whether an update since this was last asked has left a collection that a load would replace.
   */
  boolean loadWouldShow() {
    if (!unchecked || actor == null || deleted) {
      return false;
    }
    unchecked = false;
    return !isAsLoaded(actor);
  }

  /** Encodes the object, and returns whether that has become the checkpoint. */
  boolean takeCheckpoint(int maxBytes) {
    return HalfCharacters.keptIf(keepsHalves, () -> writeCheckpoint(maxBytes));
  }

  /** How much the last attempt at a checkpoint wrote. */
  int writtenBytes() {
    return scratch.size();
  }

  void warnOfDivergence() {
    StateLoss.warnOfDivergence(type, id);
  }

  Answer whyUnsaved(RecordedUpdate update) {
    Throwable failure = writeFailure != null ? writeFailure : readBackFailure;
    return failure == null
        ? StateLoss.TOO_LARGE
        : StateLoss.unsavable(writeFailure == null, report(update, failure, true));
  }

  StopCause spoil(RunStopped error, StopCause.During during, @Nullable RecordedUpdate update) {
    // A second call only shifts the blame for the same stop.
    if (stop == null && update != null) {
      report(update, error, effects.areKept() || !isUpdate(update.method()));
    } else if (stop == null) {
      String doing = during == StopCause.During.SAVING ? "(save)" : ActorFailures.LOADING;
      failures.report(type.name(), doing, id.key(), error, true);
    }
    actor = null;
    stop = new StopCause(error, during, update);
    return stop;
  }

  private boolean writeCheckpoint(int maxBytes) {
    readBackFailure = null;
    writeFailure = null;
    StateWriting writing = StateWriting.byFields();
    try {
      if (ended()) {
        scratch.truncate(0).writeRaw(deleted ? DELETED : CLEARED);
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
    if (scratch.size() > maxBytes || !(ended() || type.alwaysReadsBack() || readsBack(writing))) {
      return false;
    }
    checkpoint = scratch.toBytes();
    checkpointIsBirth = isCleared(checkpoint);
    return true;
  }

  private boolean readsBack(StateWriting writing) {
    try {
      Object whole = actor();
      new RoundTripCheck<>(type::writeState, type::readState, unknownFields)
          .require(whole, scratch, writing, Limits.STATE_BYTES);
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

  /**
   * Runs a query. Its result keeps what a later build stored, as the caller may be of that build.
   */
  private void read(Object target, RecordedUpdate turn) {
    boolean wasUnfit = unfitToShare;
    unfitToShare |= !type.onlyReads(turn.method());
    if (unknownFields != null && unknownFields.hasNewerWithin(target)) {
      scratch.setUnknownFields(unknownFields);
    }
    try {
      type.invoke(target, turn.method(), turn.arguments(), context, scratch);
      unfitToShare = wasUnfit || (unfitToShare && !type.lastRunWroteNothing());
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
      runMethod(target, turn);
    } else if (turn.method() != RecordedUpdate.REWRITE) {
      throw new Malformed("this build of " + type.name() + " has no such update");
    }
    newborn = false;
    cleared = false;
    if (context.deletes() || context.clears()) {
      end(target);
    }
  }

  /** A deletion is final, so it wins if both are asked for. */
  private void end(Object target) {
    type.onDelete(target, context);
    if (context.deletes()) {
      context.note(new Effect.Deletion());
      deleted = true;
    } else {
      context.note(new Effect.Clearing());
      actor = type.create();
      unknownFields = null;
      newborn = true;
      cleared = true;
    }
  }

  private void runMethod(Object target, RecordedUpdate update) {
    try {
      type.invoke(target, update.method(), update.arguments(), context, scratch);
    } catch (Rejected e) {
      context.tainted = newborn || !type.lastRunWroteNothing();
      throw e;
    }
  }

  private String report(RecordedUpdate turn, Throwable thrown, boolean counted) {
    String method = type.method(turn.method()) instanceof ActorMethod it ? it.name() : "(delete)";
    String reason = failures.report(type.name(), method, id.key(), thrown, counted);
    return thrown instanceof TurnContext.Objection ? reason + ": " + thrown.getMessage() : reason;
  }

  private Object actor() {
    if (actor == null) {
      newborn = checkpointIsBirth;
      unfitToShare = false;
      unchecked = false;
      Input stored = new Input(checkpoint);
      stored.setAddedValues(deployed.get().addedFields().valuesFor(type));
      Object loaded =
          newborn
              ? type.create()
              : HalfCharacters.keptIf(keepsHalves, () -> type.readState(stored));
      unknownFields = stored.unknownFields();
      if (unknownFields != null) {
        deployed.get().uncountedDrops().guardOf(type).requireNoneIn(checkpoint, unknownFields);
      }
      actor = loaded;
    }
    return actor;
  }
}
