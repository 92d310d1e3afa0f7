package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Shape.Primitive;
import java.util.List;

/**
 * Converts a field that was stored with numbers of another width. It works both ways, so that a
 * build from before a widening can serve beside the one after it, for as long as the values fit.
 */
public final class Widening {
  private static final List<Primitive> WHOLE =
      List.of(Primitive.BYTE, Primitive.SHORT, Primitive.INT, Primitive.LONG);
  private static final List<Primitive> FRACTIONAL = List.of(Primitive.FLOAT, Primitive.DOUBLE);

  private Widening() {}

  /** Whether {@code to} holds every value of {@code from}, and means the same by it. */
  public static boolean widens(Primitive from, Primitive to) {
    return from == to || (alike(from, to) && to.widthBytes > from.widthBytes);
  }

  private static boolean alike(Primitive from, Primitive to) {
    return WHOLE.containsAll(List.of(from, to)) || FRACTIONAL.containsAll(List.of(from, to));
  }

  /** Whether two shapes differ in nothing but the widths of numbers, outside any struct. */
  static boolean convertible(Shape from, Shape to) {
    if (from.bare() instanceof Primitive old && to.bare() instanceof Primitive now) {
      return old == now || alike(old, now);
    }
    boolean same = from.sameKind(to);
    for (int i = 0; same && i < from.arguments().size(); i++) {
      same = convertible(from.arguments().get(i), to.arguments().get(i));
    }
    return same;
  }

  /**
   * Copies one value between {@link #convertible} shapes.
   *
   * @throws ArithmeticException if a number does not fit
   */
  static void convert(Shape from, Shape to, Input in, Output out) {
    switch (from) {
      case Primitive old -> convertNumber(old, (Primitive) to, in, out);
      case Shape.Boxed(Primitive old) -> {
        Primitive now = ((Shape.Boxed) to.bare()).primitive();
        boolean isNull = Sizes.read(in) == Sizes.NULL;
        Sizes.write(isNull ? Sizes.NULL : now.widthBytes, out);
        if (!isNull) {
          convertNumber(old, now, in, out);
        }
      }
      case Shape.ArrayOf(Primitive old) ->
          convertArray(old, ((Shape.ArrayOf) to.bare()).element(), in, out);
      case Shape.ListOf _, Shape.SetOf _, Shape.MapOf _, Shape.OptionalOf _ -> {
        List<Shape> parts = from.arguments();
        for (int left = copySize(in, out); left > 0; left--) {
          for (int i = 0; i < parts.size(); i++) {
            convert(parts.get(i), to.arguments().get(i), in, out);
          }
        }
      }
      default -> {
        int start = in.position();
        Signatures.skip(from, in, 0);
        out.writeRaw(in.array(), start, in.position() - start);
      }
    }
  }

  private static int copySize(Input in, Output out) {
    int size = Sizes.read(in);
    Sizes.write(size, out);
    return size;
  }

  private static void convertArray(Primitive from, Primitive to, Input in, Output out) {
    int count = Math.max(0, copySize(in, out));
    byte[] packed = in.readRaw(ArrayCodecs.lengthBytes(count, from));
    ArrayCodecs.swapByteOrder(packed, 0, packed.length, from);
    Input elements = new Input(packed);
    int start = out.size();
    for (int i = 0; i < count; i++) {
      convertNumber(from, to, elements, out);
    }
    ArrayCodecs.swapByteOrder(out.array(), start, out.size(), to);
  }

  private static void convertNumber(Primitive from, Primitive to, Input in, Output out) {
    if (from == to) {
      out.writeRaw(in.readRaw(from.widthBytes));
    } else if (from == Primitive.FLOAT) {
      Codecs.DOUBLE.write((double) Float.intBitsToFloat(in.readInt()), out, 0);
    } else if (from == Primitive.DOUBLE) {
      double value = Double.longBitsToDouble(in.readLong());
      requireFit(Double.compare((float) value, value) == 0, value);
      Codecs.FLOAT.write((float) value, out, 0);
    } else {
      long value = (byte) in.readByte();
      for (int i = 1; i < from.widthBytes; i++) {
        value = (value << Byte.SIZE) | in.readByte();
      }
      int spareBits = Long.SIZE - Byte.SIZE * to.widthBytes;
      requireFit(((value << spareBits) >> spareBits) == value, value);
      for (int i = to.widthBytes - 1; i >= 0; i--) {
        out.writeByte((int) (value >> (Byte.SIZE * i)));
      }
    }
  }

  private static void requireFit(boolean fits, Number value) {
    if (!fits) {
      throw new ArithmeticException(value + " does not fit");
    }
  }
}
