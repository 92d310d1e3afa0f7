package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Shape.Primitive;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The codecs of primitive arrays. Little-endian, so that on common machines each is one copy. */
public final class ArrayCodecs {
  public static final Codec<byte[]> BYTES = new Bytes();
  public static final Codec<boolean[]> BOOLEANS =
      new Packed<>(Primitive.BOOLEAN, boolean[]::new, ArrayCodecs::put, ArrayCodecs::get);
  public static final Codec<short[]> SHORTS =
      new Packed<>(
          Primitive.SHORT,
          short[]::new,
          (bytes, array) -> bytes.asShortBuffer().put(array),
          (bytes, array) -> bytes.asShortBuffer().get(array));
  public static final Codec<char[]> CHARS =
      new Packed<>(
          Primitive.CHAR,
          char[]::new,
          (bytes, array) -> bytes.asCharBuffer().put(array),
          (bytes, array) -> bytes.asCharBuffer().get(array));
  public static final Codec<int[]> INTS =
      new Packed<>(
          Primitive.INT,
          int[]::new,
          (bytes, array) -> bytes.asIntBuffer().put(array),
          (bytes, array) -> bytes.asIntBuffer().get(array));
  public static final Codec<long[]> LONGS =
      new Packed<>(
          Primitive.LONG,
          long[]::new,
          (bytes, array) -> bytes.asLongBuffer().put(array),
          (bytes, array) -> bytes.asLongBuffer().get(array));
  public static final Codec<float[]> FLOATS =
      new Packed<>(
          Primitive.FLOAT,
          float[]::new,
          (bytes, array) -> bytes.asFloatBuffer().put(array),
          (bytes, array) -> bytes.asFloatBuffer().get(array));
  public static final Codec<double[]> DOUBLES =
      new Packed<>(
          Primitive.DOUBLE,
          double[]::new,
          (bytes, array) -> bytes.asDoubleBuffer().put(array),
          (bytes, array) -> bytes.asDoubleBuffer().get(array));

  private ArrayCodecs() {}

  /** Turns packed elements into single primitives, which are big-endian, or back. */
  public static void swapByteOrder(byte[] bytes, int start, int end, Primitive element) {
    for (int at = start; at < end; at += element.widthBytes) {
      for (int low = at, high = at + element.widthBytes - 1; low < high; low++, high--) {
        byte kept = bytes[low];
        bytes[low] = bytes[high];
        bytes[high] = kept;
      }
    }
  }

  public static int lengthBytes(int count, Primitive element) {
    long length = (long) count * element.widthBytes;
    if (length > Integer.MAX_VALUE) {
      throw new Malformed("an array of " + count + " " + element.describe() + "s is too long");
    }
    return (int) length;
  }

  /** Writes bytes that stand for another value, such as a string, and so are no array's place. */
  static void writeBytes(byte @Nullable [] value, Output out) {
    Sizes.write(value == null ? Sizes.NULL : value.length, out);
    if (value != null) {
      out.writeRaw(value);
    }
  }

  static void note(Object array, int length, Codec<?> codec, Output out) {
    if (out.sharing() instanceof SharedWriting sharing) {
      if (length == 0) {
        sharing.pass(1);
      } else {
        sharing.note(array, codec);
      }
    }
  }

  private static void put(ByteBuffer bytes, boolean[] array) {
    for (boolean value : array) {
      bytes.put((byte) (value ? 1 : 0));
    }
  }

  private static void get(ByteBuffer bytes, boolean[] array) {
    for (int i = 0; i < array.length; i++) {
      array[i] = bytes.get() != 0;
    }
  }

  private static ByteBuffer window(byte[] bytes, int start, int length) {
    return ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private record Bytes() implements CompoundCodec<byte[]> {
    @Override
    public Shape shape() {
      return new Shape.ArrayOf(Primitive.BYTE);
    }

    @Override
    public void write(byte @Nullable [] value, Output out, int depth) {
      if (value != null) {
        note(value, value.length, this, out);
      }
      writeBytes(value, out);
    }

    @Override
    public byte @Nullable [] readInto(byte @Nullable [] unused, Input in, int depth) {
      int size = Sizes.read(in);
      return size == Sizes.NULL ? null : in.readRaw(size);
    }

    @Override
    public byte[] absent() {
      return new byte[0];
    }
  }

  private record Packed<A>(
      Primitive element,
      IntFunction<A> allocator,
      BiConsumer<ByteBuffer, A> writer,
      BiConsumer<ByteBuffer, A> reader)
      implements CompoundCodec<A> {
    @Override
    public Shape shape() {
      return new Shape.ArrayOf(element);
    }

    @Override
    public void write(@Nullable A array, Output out, int depth) {
      if (array == null) {
        Sizes.write(Sizes.NULL, out);
        return;
      }
      int count = Array.getLength(array);
      note(array, count, this, out);
      Sizes.write(count, out);
      int length = lengthBytes(count, element);
      int start = out.extend(length);
      writer.accept(window(out.array(), start, length), array);
    }

    @Override
    public @Nullable A readInto(@Nullable A unused, Input in, int depth) {
      int count = Sizes.read(in);
      if (count == Sizes.NULL) {
        return null;
      }
      int length = lengthBytes(count, element);
      int start = in.skip(length);
      A array = allocator.apply(count);
      reader.accept(window(in.array(), start, length), array);
      return array;
    }

    @Override
    public A absent() {
      return allocator.apply(0);
    }
  }
}
