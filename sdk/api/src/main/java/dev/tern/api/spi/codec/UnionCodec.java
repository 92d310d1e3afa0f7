package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores a value of a sealed type as a struct of one field, which is named after the value's class.
 * So variants may be added and reordered, and whatever passes over a struct can pass over this.
 */
public final class UnionCodec<T> implements Codec<T> {
  /** One of the classes that a sealed type permits. */
  public record Variant(Class<?> type, Field field, Codec<Object> codec) {
    @SuppressWarnings("unchecked") // The codec is given only instances of the type.
    public static Variant of(Class<?> type, String storedName, Codec<?> codec) {
      String name = type.getSimpleName();
      return new Variant(
          type, Field.of(name, name, storedName, codec.shape()), (Codec<Object>) codec);
    }
  }

  private final Shape.Struct shape;
  private final Variant[] variants;

  public UnionCodec(String name, List<String> dropped, List<Variant> variants) {
    List<Field> fields = variants.stream().map(Variant::field).toList();
    this.shape = new Shape.Struct(name, () -> fields, dropped, false, true, this);
    this.variants = variants.toArray(Variant[]::new);
  }

  /** Reads on from a value's size, and returns the tag of its variant. */
  public static int readTag(Shape.Struct union, int size, Input in) {
    if (size != 1) {
      throw new Malformed("a " + union.name() + " must be exactly one of its variants");
    }
    return in.readInt();
  }

  /** Throws {@link NewerArgument} for a variant that only a later build can have. */
  public static Field variantOf(Shape.Struct union, int tag) {
    for (Field variant : union.fields().get()) {
      if (Field.idIn(variant.tag()) == Field.idIn(tag)) {
        return variant;
      }
    }
    throw unknown(union, tag);
  }

  @Override
  public Shape shape() {
    return shape;
  }

  @Override
  public void write(@Nullable T value, Output out, int depth) {
    Structs.place(value, this, false, out);
    Sizes.write(value == null ? Sizes.NULL : 1, out);
    if (value != null) {
      if (depth > MAX_DEPTH) {
        throw Structs.unwritable(value, value.getClass());
      }
      Variant variant = variantFor(value);
      variant.field.writeHeader(out);
      variant.codec.write(value, out, depth + 1);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // Each variant is a subtype of T.
  public @Nullable T read(Input in, int depth) {
    int size = Structs.begin(in, depth);
    if (size == Sizes.NULL) {
      return null;
    }
    if (in.sharing() instanceof SharedReading sharing) {
      sharing.pass(1);
    }
    int tag = readTag(shape, size, in);
    for (Variant variant : variants) {
      if (Field.idIn(variant.field.tag()) == Field.idIn(tag)) {
        return (T) variant.codec.read(variant.field.open(tag, in), depth + 1);
      }
    }
    throw unknown(shape, tag);
  }

  @Override
  public boolean isAsLoaded(@Nullable T value, CollectionCheck check, int depth) {
    return value == null || variantFor(value).codec.isAsLoaded(value, check, depth + 1);
  }

  @Override
  public boolean isAlwaysAsLoaded() {
    for (Variant variant : variants) {
      if (!variant.codec.isAlwaysAsLoaded()) {
        return false;
      }
    }
    return true;
  }

  private Variant variantFor(Object value) {
    for (Variant variant : variants) {
      if (variant.type.isInstance(value)) {
        return variant;
      }
    }
    throw new IllegalArgumentException(
        "%s did not permit %s when the actors were compiled; compile them again"
            .formatted(shape.name(), value.getClass().getName()));
  }

  private static Malformed unknown(Shape.Struct union, int tag) {
    for (String dropped : union.dropped()) {
      if (Field.idOf(dropped) == Field.idIn(tag)) {
        return new Malformed(
            "%s has dropped its variant %s; if one is still stored, put it back"
                .formatted(union.name(), dropped));
      }
    }
    return new NewerArgument(
        "this build's " + union.name() + " lacks a variant that a later one has");
  }
}
