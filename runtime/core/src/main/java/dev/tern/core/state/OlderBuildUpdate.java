package dev.tern.core.state;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.OmittedFields;
import dev.tern.api.spi.codec.StoredValues;
import dev.tern.core.schema.SchemaHistory;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An update whose arguments lack fields that its caller's build did not have. The update is given
 * zeros for them, and must not put those in the place of stored values.
 */
record OlderBuildUpdate(
    ActorType<Object> type, ActorMethod method, RecordedUpdate update, OmittedFields omitted) {
  /** Null for any other. A caller that leaves out a field which has been dropped is newer. */
  static @Nullable OlderBuildUpdate of(
      RecordedUpdate update, ActorType<Object> type, Supplier<SchemaHistory> deployed) {
    return type.method(update.method()) instanceof ActorMethod method
            && method.kind() == ActorMethod.Kind.UPDATE
            && OmittedFields.of(method.parameters(), update.arguments()) instanceof OmittedFields it
            && it.without(deployed.get().latest()::hasDropped) instanceof OmittedFields left
        ? new OlderBuildUpdate(type, method, update, left)
        : null;
  }

  /**
   * Null if it may run on this state. A client is turned away if there is anything that it could
   * erase, even later. A letter cannot be written again, so only if it would erase something now.
   *
   * @throws RunStopped if a trial run is
   */
  @Nullable Answer objection(byte[] state, boolean isLetter, TurnContext context) {
    if (!isLetter && omitted.heldIn(type.state(), new Input(state)) instanceof Field held) {
      return rejection(
          "%s.%s, of which this actor holds a value that the update could erase", held);
    }
    return erasedIn(state, context) instanceof Field erased
        ? rejection("a field of an argument, so the update would erase a value of %s.%s", erased)
        : null;
  }

  /**
   * A value that the update takes away has been erased if it was of an omitted field, or if another
   * would have taken its place had the caller sent one.
   */
  private @Nullable Field erasedIn(byte[] state, TurnContext context) {
    StoredValues after = tryOn(state, update.arguments(), context);
    if (after == null) {
      return null;
    }
    StoredValues before = new StoredValues(type.state(), state);
    List<Field> lessened = before.missingFrom(after);
    for (Field field : lessened) {
      if (omitted.includes(field)) {
        return field;
      }
    }
    // The caller has sent the record's other fields. Filled in, it may just equal no stored one.
    List<Field> others = lessened.stream().filter(it -> !omitted.lacksFieldOf(it.owner())).toList();
    if (others.isEmpty()) {
      return null;
    }
    byte[] filled = omitted.filledIn(method.parameters(), update.arguments());
    StoredValues otherwise = tryOn(state, new Input(filled), context);
    StoredValues fuller = otherwise != null ? otherwise : before;
    return others.stream()
        .filter(it -> fuller.count(it) > after.count(it))
        .findFirst()
        .orElse(null);
  }

  /** Runs the update on an object of its own. Null if it fails. */
  private @Nullable StoredValues tryOn(byte[] state, Input arguments, TurnContext context) {
    try {
      Input stored = new Input(state);
      Object actor = type.readState(stored);
      context.begin(update);
      type.invoke(actor, method.id(), arguments, context, new Output());
      Output after = new Output(state.length);
      after.setUnknownFields(stored.unknownFields());
      type.writeState(actor, after);
      return new StoredValues(type.state(), after.toBytes());
    } catch (RunStopped | OutOfMemoryError e) {
      throw e;
    } catch (Throwable _) {
      return null;
    }
  }

  private static Answer rejection(String what, Field field) {
    return new Answer.Rejected(
        "the caller's build lacks "
            + what.formatted(field.owner(), field.name())
            + "; build the caller again, or in JSON give every field",
        false);
  }
}
