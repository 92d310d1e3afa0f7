package dev.tern.core.schema;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.AddedField;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.RoundTripCheck;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The initial value of one added field, as the topology holds it. */
final class FrozenValue {
  /** Until a node has made it, the initial value in the code stands. */
  static final FrozenValue UNMADE = new FrozenValue(new byte[0]);

  /** Begins one that is {@link #hidden}, and no compressed one. */
  private static final byte HIDDEN = 0;

  /** The running build cannot make it, so what lacks the field is not read. */
  static final FrozenValue FAILED = new FrozenValue(new byte[] {1});

  /** As {@link #UNMADE}, for a field that no state need lack. It is given up if it is not made. */
  static final FrozenValue OPTIONAL = new FrozenValue(new byte[] {2});

  /** Begins one that is a {@link #digest}, and no compressed one. */
  private static final byte DIGEST = 3;

  /**
   * As {@link #OPTIONAL}, where it is not even known that any state lacks a field. No build is ever
   * refused for it. Its byte also begins one that has been {@link #presumed}.
   */
  static final FrozenValue PRESUMED = new FrozenValue(new byte[] {4});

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
   * The values of fields that are added to one record or class, all from one new object. For a
   * class this runs its constructor, so the type should be a guarded one.
   *
   * @throws IllegalArgumentException if that fails, or a value would not come back
   */
  static IdentityHashMap<Field, FrozenValue> make(
      ActorType<?> type, Shape.Struct owner, List<Field> added) {
    IdentityHashMap<Field, FrozenValue> made = new IdentityHashMap<>();
    if (!owner.isClass()) {
      added.forEach(it -> made.put(it, of(zeroOf(it))));
      return made;
    }
    Map<Integer, AddedField> all = AddedField.allIn(newObject(type, owner, added.getFirst()));
    requireApartFromStored(owner, added, all);
    added.forEach(it -> made.put(it, of(all.get(it.tag()).toBytes())));
    return made;
  }

  /** The value of one field of a class, with the links to whatever objects it shares. */
  static FrozenValue makeOne(ActorType<?> type, Shape.Struct owner, Field field) {
    return of(AddedField.allIn(newObject(type, owner, field)).get(field.tag()).toBytes());
  }

  /** Stands for a value that is too large to record. The initial value in the code is then read. */
  FrozenValue digest() {
    CRC32C sum = new CRC32C();
    byte[] value = field().valueBytes();
    sum.update(value);
    return new FrozenValue(
        new Output()
            .writeByte(DIGEST)
            .writeInt(value.length)
            .writeInt((int) sum.getValue())
            .toBytes());
  }

  /** The same value, for a field that is only presumed to have been added. */
  FrozenValue presumed() {
    return new FrozenValue(new Output().writeRaw(PRESUMED.deflated).writeRaw(deflated).toBytes());
  }

  boolean isPresumed() {
    return deflated.length > 0 && deflated[0] == PRESUMED.deflated[0];
  }

  /** Whether it is yet to be made, and is given up if it cannot be. */
  boolean isOptional() {
    return equals(OPTIONAL) || equals(PRESUMED);
  }

  boolean isDigest() {
    return deflated.length > 0 && deflated[0] == DIGEST;
  }

  private static FrozenValue of(byte[] field) {
    return new FrozenValue(readAll(new DeflaterInputStream(new ByteArrayInputStream(field))));
  }

  /** A field that is stored, or computed from one, no longer holds what it started with. */
  private static void requireApartFromStored(
      Shape.Struct owner, List<Field> added, Map<Integer, AddedField> all) {
    List<String> computed =
        owner.readableFields().stream().flatMap(it -> it.targets().stream()).toList();
    Map<Boolean, List<Field>> startsAnew =
        owner.fields().get().stream()
            .collect(
                Collectors.partitioningBy(
                    it -> added.contains(it) && !computed.contains(it.storedName())));
    for (Field field : startsAnew.get(true)) {
      for (Field stored : startsAnew.get(false)) {
        if (all.get(field.tag()).sharesWith(all.get(stored.tag()))) {
          throw refusal(
              field,
              "it shares an object with " + stored.name() + ", which is stored already",
              null);
        }
      }
    }
  }

  private static byte[] newObject(ActorType<?> type, Shape.Struct owner, Field field) {
    for (int tries = 1; ; tries++) {
      try {
        return savedNewObject(type, owner);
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

  /** Only the type may make objects, so bytes stand for the object that they load as. */
  private static byte[] savedNewObject(ActorType<?> type, Shape.Struct owner) {
    Output saved = new Output();
    new RoundTripCheck<byte[]>(
            (object, out) -> type.rewrite(owner, new Input(object), out),
            in -> in.readRaw(in.remaining()),
            null)
        .store(NO_FIELDS, saved);
    return saved.toBytes();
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
    return deflated.length > 1 && !isHidden() && !isDigest();
  }

  /** What a client or an observer is shown of one that has been made: only its size. */
  FrozenValue hidden() {
    return new FrozenValue(new Output().writeByte(HIDDEN).writeVarLong(sizeBytes()).toBytes());
  }

  private boolean isHidden() {
    return deflated.length > 0 && deflated[0] == HIDDEN;
  }

  boolean isRecorded() {
    return isMade() || isHidden();
  }

  int sizeBytes() {
    return isHidden() && deflated.length > 1
        ? new Input(deflated, 1, deflated.length - 1).readVarInt()
        : deflated.length;
  }

  AddedField field() {
    int start = isPresumed() ? 1 : 0;
    InputStream packed = new ByteArrayInputStream(deflated, start, deflated.length - start);
    return AddedField.read(readAll(new InflaterInputStream(packed)));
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

  /** Two machines need not compress alike, and disk format 6 has no shared places. */
  @Override
  public boolean equals(Object other) {
    return other instanceof FrozenValue it
        && (Arrays.equals(deflated, it.deflated)
            || (isMade() && it.isMade() && field().hasValueOf(it.field())));
  }

  @Override
  public int hashCode() {
    return Boolean.hashCode(isMade());
  }
}
