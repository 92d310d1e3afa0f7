package dev.tern.api.spi.codec;

import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields of records and classes that a call's arguments leave out, because its caller's build
 * is older. To find them runs none of the application's code.
 */
public final class OmittedFields {
  record Name(String owner, String field) {
    static Name of(Field field) {
      return new Name(field.owner(), field.name());
    }
  }

  private enum Content {
    ABSENT,
    ZERO,
    VALUE
  }

  private interface Visitor {
    void visit(Field field, Shape.Struct of, Content content);
  }

  /** The field of a record is read as zero. That of a class has its initial value. */
  private record Omission(Field field, boolean readAsZero) {}

  private final Map<Name, Omission> omitted = new HashMap<>();

  private OmittedFields() {}

  /** Null if the arguments omit none, or do not fit the parameters at all. */
  public static @Nullable OmittedFields of(List<Parameter> parameters, Input arguments) {
    if (!anyHoldsStruct(parameters)) {
      return null;
    }
    OmittedFields found = new OmittedFields();
    Visitor noting =
        (field, of, content) -> {
          if (content == Content.ABSENT) {
            found.omitted.put(Name.of(field), new Omission(field, !of.isClass()));
          }
        };
    try {
      parameters.forEach(it -> walk(it.shape(), arguments, 0, noting));
    } catch (Malformed _) {
      return null;
    }
    return found.omitted.isEmpty() ? null : found;
  }

  /** Forgets some of them. Returns null if none is left. */
  public @Nullable OmittedFields without(Predicate<Field> which) {
    omitted.values().removeIf(it -> which.test(it.field()));
    return omitted.isEmpty() ? null : this;
  }

  /**
   * Arguments that this build has written, less those of these fields that are still zero, or as
   * their class made them. They are read the same, and their receiver can tell that nobody has
   * given the fields a value.
   */
  public byte[] leftOutOf(List<Parameter> parameters, byte[] arguments) {
    return copy(parameters, new Input(arguments), false);
  }

  /** The arguments with some value for each of these fields, to see where an update puts it. */
  public byte[] filledIn(List<Parameter> parameters, Input arguments) {
    return copy(parameters, arguments, true);
  }

  private byte[] copy(List<Parameter> parameters, Input arguments, boolean filling) {
    Output out = new Output(arguments.remaining());
    parameters.forEach(it -> copy(it.shape(), arguments, out, filling));
    return out.toBytes();
  }

  private void copy(Shape shape, Input in, Output out, boolean filling) {
    int start = in.position();
    if (!holdsStruct(shape) || Sizes.read(ahead(in)) == Sizes.NULL) {
      Signatures.skip(shape.bare(), in, 0);
      out.writeRaw(in.array(), start, in.position() - start);
    } else if (shape.bare() instanceof Shape.Struct struct) {
      copyFields(struct, in, out, filling);
    } else {
      int size = Sizes.read(in);
      Sizes.write(size, out);
      for (; size > 0; size--) {
        shape.arguments().forEach(part -> copy(part, in, out, filling));
      }
    }
  }

  private void copyFields(Shape.Struct struct, Input in, Output out, boolean filling) {
    List<Field> unseen = new ArrayList<>(struct.fields().get());
    Output kept = new Output();
    int count = 0;
    for (int left = Sizes.read(in); left > 0; left--) {
      int start = in.position();
      int tag = in.readInt();
      Field field = take(tag, unseen);
      Input value = field == null ? in : field.open(tag, in);
      if (field == null) {
        Field.skip(tag, in);
        kept.writeRaw(in.array(), start, in.position() - start);
      } else if (!filling && isStillUnset(field, struct, value)) {
        Signatures.skip(field.shape().bare(), value, 0);
        continue;
      } else {
        field.writeHeader(kept);
        copy(field.shape(), value, kept, filling);
      }
      count++;
    }
    for (Field absent : filling ? unseen : List.<Field>of()) {
      absent.writeHeader(kept);
      StoredValues.writeSample(absent.shape(), kept);
      count++;
    }
    Sizes.write(count, out);
    out.writeRaw(kept.array(), 0, kept.size());
  }

  private boolean isStillUnset(Field field, Shape.Struct of, Input value) {
    if (!(omitted.get(Name.of(field)) instanceof Omission it)) {
      return false;
    }
    return it.readAsZero()
        ? isZero(field.shape(), value)
        : of.codec() instanceof Codec<?> codec
            && Arrays.equals(bytesOf(field, ahead(value)), initialValue(field, codec));
  }

  /** What a field of a class is read as if it is left out. This runs the class's constructor. */
  private static <T> byte[] initialValue(Field field, Codec<T> codec) {
    Output none = new Output();
    Sizes.write(0, none);
    Output whole = new Output();
    codec.write(codec.read(new Input(none.toBytes()), 0), whole, 0);
    Input in = new Input(whole.toBytes());
    Sizes.read(in);
    for (int tag = in.readInt(); tag != field.tag(); tag = in.readInt()) {
      Field.skip(tag, in);
    }
    return bytesOf(field, field.open(field.tag(), in));
  }

  private static byte[] bytesOf(Field field, Input value) {
    int start = value.position();
    Signatures.skip(field.shape().bare(), value, 0);
    return Arrays.copyOfRange(value.array(), start, value.position());
  }

  /** One of them of which a state holds a value that the arguments could replace, or null. */
  public @Nullable Field heldIn(Shape.Struct shape, Input state) {
    Field[] held = {null};
    Visitor seeking =
        (field, _, content) -> {
          if (omitted.get(Name.of(field)) instanceof Omission it
              && (content == Content.VALUE || (content == Content.ZERO && !it.readAsZero()))) {
            held[0] = field;
          }
        };
    walk(shape, state, 0, seeking);
    return held[0];
  }

  /** Whether it is one of them. */
  public boolean includes(Field field) {
    return omitted.containsKey(Name.of(field));
  }

  /** Whether a record or class of this name lacks one of them. */
  public boolean lacksFieldOf(String owner) {
    return omitted.keySet().stream().anyMatch(it -> it.owner().equals(owner));
  }

  private static boolean anyHoldsStruct(List<Parameter> parameters) {
    for (int i = 0; i < parameters.size(); i++) {
      if (holdsStruct(parameters.get(i).shape())) {
        return true;
      }
    }
    return false;
  }

  private static boolean holdsStruct(Shape shape) {
    return shape.bare() instanceof Shape.Struct
        || (!shape.arguments().isEmpty()
            && shape.arguments().stream().anyMatch(OmittedFields::holdsStruct));
  }

  private static void walk(Shape shape, Input in, int depth, Visitor visitor) {
    switch (shape.bare()) {
      case Shape.Struct struct -> walkFields(struct, in, depth, visitor);
      case Shape.ListOf _, Shape.SetOf _, Shape.MapOf _, Shape.OptionalOf _ -> {
        List<Shape> entry = shape.arguments();
        for (int left = Sizes.read(in); left > 0; left--) {
          entry.forEach(part -> walk(part, in, depth, visitor));
        }
      }
      case Shape leaf -> Signatures.skip(leaf, in, depth);
    }
  }

  private static void walkFields(Shape.Struct struct, Input in, int depth, Visitor visitor) {
    int count = Structs.begin(in, depth);
    if (count == Sizes.NULL) {
      return;
    }
    List<Field> unseen = new ArrayList<>(struct.fields().get());
    for (; count > 0; count--) {
      int tag = in.readInt();
      if (take(tag, unseen) instanceof Field field) {
        Input value = field.open(tag, in);
        visitor.visit(field, struct, isZero(field.shape(), value) ? Content.ZERO : Content.VALUE);
        walk(field.shape(), value, depth + 1, visitor);
      } else {
        Field.skip(tag, in);
      }
    }
    unseen.forEach(field -> visitor.visit(field, struct, Content.ABSENT));
  }

  static @Nullable Field take(int tag, List<Field> fields) {
    for (int i = 0; i < fields.size(); i++) {
      if (Field.idIn(fields.get(i).tag()) == Field.idIn(tag)) {
        return fields.remove(i);
      }
    }
    return null;
  }

  private static Input ahead(Input in) {
    return new Input(in.array(), in.position(), in.remaining());
  }

  /** Whether the next value is what an absent component is read as. It is left unread. */
  static boolean isZero(Shape shape, Input in) {
    Input value = ahead(in);
    if (!(shape instanceof Shape.Primitive primitive)) {
      boolean readAsNull =
          shape.arguments().isEmpty()
              || shape instanceof Shape.Boxed
              || shape instanceof Shape.OrNull;
      return Sizes.read(value) == (readAsNull ? Sizes.NULL : 0);
    }
    int bits = 0;
    for (int i = 0; i < primitive.widthBytes(); i++) {
      bits |= value.readByte();
    }
    return bits == 0;
  }
}
