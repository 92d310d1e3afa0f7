package dev.tern.core.schema;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.StateWriting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The initial value of one added field, as it would be stored with its header. */
final class FrozenValue {
  /** Until a node has made it, the initial value in the code stands. */
  static final FrozenValue UNMADE = new FrozenValue(new byte[0]);

  /** A struct that has no field. */
  private static final byte[] NO_FIELDS = {1};

  /** A node that has just started may be stopped only for being cold. */
  private static final int TRIES = 3;

  /** A large initial value is mostly a large array of zeros. */
  private final byte[] deflated;

  private FrozenValue(byte[] deflated) {
    this.deflated = deflated;
  }

  /**
   * For the field of a class this runs its constructor, so the type should be a guarded one.
   *
   * @throws IllegalArgumentException if that fails, or the value would not come back
   */
  static FrozenValue make(ActorType<?> type, Shape.Struct owner, Field field) {
    for (int tries = 1; ; tries++) {
      try {
        byte[] made = owner.isClass() ? fieldIn(newObject(type, owner), field) : zeroOf(field);
        return new FrozenValue(readAll(new DeflaterInputStream(new ByteArrayInputStream(made))));
      } catch (RunStopped e) {
        if (tries == TRIES) {
          throw refusal(field, String.valueOf(e.getMessage()), e);
        }
      } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError e) {
        throw refusal(field, "making a " + owner.name() + " threw " + e.getClass().getName(), e);
      }
    }
  }

  static IllegalArgumentException refusal(Field field, String why, @Nullable Throwable cause) {
    return new IllegalArgumentException(
        "The initial value of the added field %s.%s cannot be recorded: %s. Let it start as null or empty, and fill it in an update."
            .formatted(field.owner(), field.name(), why),
        cause);
  }

  /** Where a record's accessor undoes what its constructor does, only its bytes bring it back. */
  private static byte[] newObject(ActorType<?> type, Shape.Struct owner) {
    byte[] byFields = rewrite(type, owner, NO_FIELDS, StateWriting.byFields());
    if (Arrays.equals(byFields, rewrite(type, owner, byFields, StateWriting.byFields()))) {
      return byFields;
    }
    byte[] shown = rewrite(type, owner, NO_FIELDS, StateWriting.byAccessors());
    if (!Arrays.equals(byFields, rewrite(type, owner, shown, StateWriting.byFields()))) {
      throw new Malformed("loading would change a new " + owner.name());
    }
    return shown;
  }

  private static byte[] rewrite(
      ActorType<?> type, Shape.Struct owner, byte[] struct, StateWriting way) {
    Output out = new Output();
    out.setStateWriting(way);
    type.rewrite(owner, new Input(struct), out);
    return out.toBytes();
  }

  private static byte[] fieldIn(byte[] struct, Field field) {
    Input in = new Input(struct);
    Sizes.read(in);
    while (true) {
      int start = in.position();
      int tag = in.readInt();
      Field.skip(tag, in);
      if (tag == field.tag()) {
        return Arrays.copyOfRange(struct, start, in.position());
      }
    }
  }

  /** A record's new component is zero, null, or empty if it cannot be null. */
  private static byte[] zeroOf(Field component) {
    Output out = new Output();
    component.writeHeader(out);
    switch (component.shape()) {
      case Shape.Primitive it -> out.writeRaw(new byte[it.widthBytes()]);
      case Shape.ArrayOf _, Shape.ListOf _, Shape.SetOf _, Shape.MapOf _, Shape.OptionalOf _ ->
          Sizes.write(0, out);
      case Shape.Scalar _, Shape.Boxed _, Shape.EnumOf _, Shape.Struct _, Shape.OrNull _ ->
          Sizes.write(Sizes.NULL, out);
    }
    return out.toBytes();
  }

  boolean isMade() {
    return deflated.length > 0;
  }

  int sizeBytes() {
    return deflated.length;
  }

  /** The header and the value. */
  byte[] field() {
    return readAll(new InflaterInputStream(new ByteArrayInputStream(deflated)));
  }

  private static byte[] readAll(InputStream ofMemory) {
    try (ofMemory) {
      return ofMemory.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static FrozenValue read(Input in) {
    return new FrozenValue(in.readBytes());
  }

  void write(Output out) {
    out.writeBytes(deflated);
  }

  /** Two machines need not compress alike. */
  @Override
  public boolean equals(Object other) {
    return other instanceof FrozenValue it
        && (Arrays.equals(deflated, it.deflated)
            || (isMade() && it.isMade() && Arrays.equals(field(), it.field())));
  }

  @Override
  public int hashCode() {
    return Boolean.hashCode(isMade());
  }
}
