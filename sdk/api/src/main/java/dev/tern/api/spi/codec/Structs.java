package dev.tern.api.spi.codec;

import dev.tern.api.Rejected;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** The steps that all generated codecs of records and classes share. */
public final class Structs {
  private Structs() {}

  /** Writes an actor's state, in the output's way of writing one if it has any. */
  public static <A> void writeState(Codec<A> codec, A actor, Output out, boolean alwaysReadsBack) {
    StateWriting given = out.stateWriting();
    StateWriting writing = given != null ? given : StateWriting.byFields();
    out.setStateWriting(writing);
    try {
      codec.write(actor, out, 0);
    } finally {
      out.setStateWriting(given);
    }
    if (alwaysReadsBack) {
      // Loading runs no code that could sort a value again.
      writing.requireNoUpkeep();
    }
  }

  /** Reads a struct, and writes it as if it were a state. */
  public static <T> void rewrite(Codec<T> codec, Input in, Output out) {
    writeSharingState(
        codec, SharedReading.readState((CompoundCodec<T>) codec, null, in), out, false);
  }

  /** As {@link #writeState}, for an actor that may hold an object twice. */
  public static <A> void writeSharingState(
      Codec<A> codec, A actor, Output out, boolean alwaysReadsBack) {
    writeWithLinks(codec, actor, out, alwaysReadsBack);
  }

  static <A> SharedWriting writeWithLinks(
      Codec<A> codec, A actor, Output out, boolean alwaysReadsBack) {
    int start = out.size();
    SharedWriting sharing = new SharedWriting();
    out.setSharing(sharing);
    try {
      writeState(codec, actor, out, alwaysReadsBack);
    } finally {
      out.setSharing(null);
    }
    if (sharing.links() instanceof Links links) {
      links.insertInto(out, start);
    }
    return sharing;
  }

  /**
   * Gives a struct its {@linkplain Links place}, just before it begins.
   *
   * @param isMutable false for a record in which nothing can change, and which is only a value
   */
  public static void place(@Nullable Object value, Codec<?> codec, boolean isMutable, Output out) {
    if (value != null && out.sharing() instanceof SharedWriting sharing) {
      if (isMutable) {
        sharing.note(value, codec);
      } else {
        sharing.pass(1);
      }
    }
  }

  /** Writes how a struct starts, and returns whether its fields must follow. */
  public static boolean begin(
      @Nullable Object value, Class<?> declared, int fields, Output out, int depth) {
    if (value == null) {
      Sizes.write(Sizes.NULL, out);
      return false;
    }
    if (value.getClass() != declared || depth > Codec.MAX_DEPTH) {
      throw unwritable(value, declared);
    }
    if (out.unknownFields() instanceof UnknownFields all
        && all.of(value) instanceof UnknownFields.Remainder remainder) {
      Sizes.write(fields + remainder.count(), out);
      remainder.write(out);
    } else {
      Sizes.write(fields, out);
    }
    return true;
  }

  /**
   * The same, for a struct that has dropped the fields with these ids. It gets a mark for each that
   * it does not carry, or a build that still has the field would make up a value for it.
   */
  public static boolean begin(
      @Nullable Object value,
      Class<?> declared,
      int fields,
      Output out,
      int depth,
      int... dropped) {
    if (value == null) {
      return begin(value, declared, fields, out, depth);
    }
    var carried = out.unknownFields() instanceof UnknownFields all ? all.of(value) : null;
    int marks = 0;
    for (int id : dropped) {
      if (carried == null || !carried.has(id)) {
        dropped[marks++] = id;
      }
    }
    boolean follow = begin(value, declared, fields + marks, out, depth);
    for (int i = 0; i < marks; i++) {
      Migrations.writeMark(dropped[i], out);
    }
    return follow;
  }

  /** Reads how a struct starts: the number of its fields, or {@link Sizes#NULL}. */
  public static int begin(Input in, int depth) {
    int fields = Sizes.read(in);
    if (fields != Sizes.NULL && depth > Codec.MAX_DEPTH) {
      throw new Malformed("values nest more than " + Codec.MAX_DEPTH + " deep");
    }
    return fields;
  }

  /**
   * Reports that a record's constructor would not take the values that were read. A caller sees the
   * message, so it quotes only an objection that the constructor made on purpose. Any other
   * exception becomes the cause.
   */
  public static Malformed declined(String record, RuntimeException objection) {
    StackTraceElement[] stack = objection.getStackTrace();
    if (objection instanceof Rejected
        || (objection instanceof IllegalArgumentException
            && stack.length > 0
            && stack[0].getMethodName().equals("<init>")
            && stack[0].getClassName().endsWith(record))) {
      return new Malformed("not a valid " + record + ": " + objection.getMessage());
    }
    Malformed malformed = new Malformed("not a valid " + record);
    malformed.initCause(objection);
    return malformed;
  }

  /** A way to a field that generated code may not name. */
  public static VarHandle handle(
      MethodHandles.Lookup lookup, Class<?> owner, String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(owner, lookup).findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "cannot reach " + owner.getName() + "." + name + "; rebuild the actors that use it", e);
    }
  }

  static IllegalArgumentException unwritable(Object value, Class<?> declared) {
    String name = declared.getSimpleName();
    return new IllegalArgumentException(
        value.getClass() == declared
            ? "%s nests more than %d deep, or holds itself; refer to it by a key instead"
                .formatted(name, Codec.MAX_DEPTH)
            : "a %s would be read back as a plain %s; do not store subclasses"
                .formatted(value.getClass().getName(), name));
  }
}
