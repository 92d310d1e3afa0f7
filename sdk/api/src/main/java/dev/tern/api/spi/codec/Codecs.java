package dev.tern.api.spi.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The codecs of single values. They are records because the JIT trusts a record's fields not to
 * change, and so inlines straight through a constant codec to the functions inside it.
 */
public final class Codecs {
  public static final Codec<Void> VOID = new Fixed<>(Primitive.VOID, (_, _) -> {}, _ -> null);
  public static final Codec<Boolean> BOOLEAN =
      new Fixed<>(Primitive.BOOLEAN, Output::writeBoolean, Input::readBoolean);
  public static final Codec<Byte> BYTE =
      new Fixed<>(Primitive.BYTE, (out, v) -> out.writeByte(v), in -> (byte) in.readByte());
  public static final Codec<Short> SHORT =
      new Fixed<>(Primitive.SHORT, (out, v) -> write16(v, out), in -> (short) read16(in));
  public static final Codec<Character> CHAR =
      new Fixed<>(Primitive.CHAR, (out, v) -> write16(v, out), in -> (char) read16(in));
  public static final Codec<Integer> INT =
      new Fixed<>(Primitive.INT, Output::writeInt, Input::readInt);
  public static final Codec<Long> LONG =
      new Fixed<>(Primitive.LONG, Output::writeLong, Input::readLong);
  public static final Codec<Float> FLOAT =
      new Fixed<>(
          Primitive.FLOAT,
          (out, v) -> out.writeInt(Float.floatToIntBits(v)),
          in -> Float.intBitsToFloat(in.readInt()));
  public static final Codec<Double> DOUBLE =
      new Fixed<>(
          Primitive.DOUBLE,
          (out, v) -> out.writeLong(Double.doubleToLongBits(v)),
          in -> Double.longBitsToDouble(in.readLong()));

  public static final Codec<String> STRING = new Text();
  public static final Codec<Instant> INSTANT =
      new Sized<>(
          Scalar.INSTANT,
          12,
          (out, v) -> out.writeLong(v.getEpochSecond()).writeInt(v.getNano()),
          in -> Instant.ofEpochSecond(in.readLong(), in.readInt()));
  public static final Codec<Duration> DURATION =
      new Sized<>(
          Scalar.DURATION,
          12,
          (out, v) -> out.writeLong(v.getSeconds()).writeInt(v.getNano()),
          in -> Duration.ofSeconds(in.readLong(), in.readInt()));
  public static final Codec<UUID> UNIQUE_ID =
      new Sized<>(
          Scalar.UUID,
          16,
          (out, v) ->
              out.writeLong(v.getMostSignificantBits()).writeLong(v.getLeastSignificantBits()),
          in -> new UUID(in.readLong(), in.readLong()));

  private Codecs() {}

  /** The codec of a primitive's box, which unlike the primitive can be null. */
  public static <T> Codec<T> boxed(Codec<T> primitive) {
    Fixed<T> fixed = (Fixed<T>) primitive;
    return new Sized<>(
        new Shape.Boxed(fixed.shape()), fixed.shape().widthBytes, fixed.writer(), fixed.reader());
  }

  public static <T> Codec<Optional<T>> optional(Codec<T> value) {
    return new Maybe<>(value);
  }

  /** The same codec, for a type that was declared {@code @Nullable}. */
  public static <T> Codec<T> orNull(Codec<T> value) {
    return new OrNull<>(value);
  }

  private static void write16(int value, Output out) {
    out.writeByte(value >> 8).writeByte(value);
  }

  private static int read16(Input in) {
    return in.readByte() << 8 | in.readByte();
  }

  private record Fixed<T>(Primitive shape, BiConsumer<Output, T> writer, Function<Input, T> reader)
      implements Codec<T> {
    @Override
    public void write(@Nullable T value, Output out, int depth) {
      writer.accept(out, value);
    }

    @Override
    public T read(Input in, int depth) {
      return reader.apply(in);
    }
  }

  private record Sized<T>(
      Shape shape, int widthBytes, BiConsumer<Output, T> writer, Function<Input, T> reader)
      implements Codec<T> {
    @Override
    public void write(@Nullable T value, Output out, int depth) {
      Sizes.write(value == null ? Sizes.NULL : widthBytes, out);
      if (value != null) {
        writer.accept(out, value);
      }
    }

    @Override
    public @Nullable T read(Input in, int depth) {
      int size = Sizes.read(in);
      if (size == Sizes.NULL) {
        return null;
      }
      if (size != widthBytes) {
        throw new Malformed(size + " bytes do not make a " + shape.describe());
      }
      try {
        return reader.apply(in);
      } catch (DateTimeException | ArithmeticException e) {
        throw new Malformed("the " + shape.describe() + " is out of range");
      }
    }
  }

  private record Text() implements Codec<String> {
    @Override
    public Shape shape() {
      return Scalar.STRING;
    }

    @Override
    public void write(@Nullable String value, Output out, int depth) {
      byte[] bytes =
          value == null
              ? null
              : Utf8.canEncode(value) ? value.getBytes(UTF_8) : HalfCharacters.encode(value);
      ArrayCodecs.writeBytes(bytes, out);
    }

    @Override
    public @Nullable String read(Input in, int depth) {
      int size = Sizes.read(in);
      if (size == Sizes.NULL) {
        return null;
      }
      int at = in.skip(size);
      return size > 0 && in.array()[at] == HalfCharacters.MARK && HalfCharacters.kept()
          ? HalfCharacters.decode(in.array(), at, size)
          : new String(in.array(), at, size, UTF_8);
    }
  }

  @SuppressWarnings("NullableOptional") // A field may hold null whatever its type, and it is kept.
  private record Maybe<T>(Codec<T> content) implements Codec<Optional<T>> {
    @Override
    public Shape shape() {
      return new Shape.OptionalOf(content.shape());
    }

    @Override
    public void write(@Nullable Optional<T> value, Output out, int depth) {
      Sizes.write(value == null ? Sizes.NULL : value.isPresent() ? 1 : 0, out);
      if (value != null && value.isPresent()) {
        content.write(value.get(), out, depth);
      }
    }

    @Override
    public @Nullable Optional<T> read(Input in, int depth) {
      return switch (Sizes.read(in)) {
        case Sizes.NULL -> null;
        case 0 -> Optional.empty();
        case 1 -> Optional.ofNullable(content.read(in, depth));
        default -> throw new Malformed("an Optional holds more than one value");
      };
    }

    @Override
    public Optional<T> absent() {
      return Optional.empty();
    }

    @Override
    public boolean isAsLoaded(@Nullable Optional<T> value, CollectionCheck check, int depth) {
      return value == null || content.isAsLoaded(value.orElse(null), check, depth);
    }

    @Override
    public boolean isAlwaysAsLoaded() {
      return content.isAlwaysAsLoaded();
    }

    @Override
    public Stream<Class<?>> loadedClasses() {
      return content.loadedClasses();
    }
  }

  private record OrNull<T>(Codec<T> content) implements Codec<T> {
    @Override
    public Shape shape() {
      return new Shape.OrNull(content.shape());
    }

    @Override
    public void write(@Nullable T value, Output out, int depth) {
      content.write(value, out, depth);
    }

    @Override
    public @Nullable T read(Input in, int depth) {
      return content.read(in, depth);
    }

    @Override
    public boolean isAsLoaded(@Nullable T value, CollectionCheck check, int depth) {
      return content.isAsLoaded(value, check, depth);
    }

    @Override
    public boolean isAlwaysAsLoaded() {
      return content.isAlwaysAsLoaded();
    }

    @Override
    public Stream<Class<?>> loadedClasses() {
      return content.loadedClasses();
    }
  }
}
