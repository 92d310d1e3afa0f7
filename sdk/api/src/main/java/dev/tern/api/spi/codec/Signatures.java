package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.util.List;

/** A shape as it is stored beside a field: a byte for the type, then its type arguments. */
final class Signatures {
  private static final int BOXED = 13;
  private static final int ARRAY = 14;
  private static final int ENUM = 15;
  private static final int STRUCT = 16;
  private static final int LIST = 17;
  private static final int SET = 18;
  private static final int MAP = 19;
  private static final int OPTIONAL = 20;

  /** Of a field that has no value any more; see {@link Migrations}. */
  static final int MIGRATED = 63;

  /** It leaves a bit for a flag beside it. */
  private static final int MOST_MARK = (1 << 30) - 1;

  private static final int MAX_TYPE_DEPTH = 16;

  private Signatures() {}

  static Output write(Shape shape, Output out) {
    return switch (shape) {
      case Primitive primitive -> out.writeByte(primitive.code);
      case Scalar scalar -> out.writeByte(scalar.code);
      case Shape.Boxed(Primitive primitive) -> write(primitive, out.writeByte(BOXED));
      case Shape.ArrayOf(Primitive element) -> write(element, out.writeByte(ARRAY));
      case Shape.EnumOf _ -> out.writeByte(ENUM);
      case Shape.Struct _ -> out.writeByte(STRUCT);
      case Shape.ListOf(Shape element, _) -> write(element, out.writeByte(LIST));
      case Shape.SetOf(Shape element, _) -> write(element, out.writeByte(SET));
      case Shape.MapOf(Shape key, Shape value, _) -> write(value, write(key, out.writeByte(MAP)));
      case Shape.OptionalOf(Shape value) -> write(value, out.writeByte(OPTIONAL));
      case Shape.OrNull(Shape value) -> write(value, out);
    };
  }

  /** See {@link Shape#mark}. */
  static int markOf(Shape shape) {
    int mark = 0;
    for (byte code : write(shape, new Output(8)).toBytes()) {
      mark = 67 * mark + code;
    }
    return mark & MOST_MARK;
  }

  /** Reads the rest of a signature that starts with {@code code}. */
  static Shape read(int code, Input in, int depth) {
    if (depth > MAX_TYPE_DEPTH) {
      throw new Malformed("type arguments nest more than " + MAX_TYPE_DEPTH + " deep");
    }
    return switch (code) {
      case BOXED -> new Shape.Boxed(primitive(in.readByte()));
      case ARRAY -> new Shape.ArrayOf(primitive(in.readByte()));
      case ENUM -> new Shape.EnumOf("an enum", List.of(), List.of(), List.of());
      case STRUCT -> new Shape.Struct("a record or class", List::of);
      case LIST -> new Shape.ListOf(argument(in, depth), false);
      case SET -> new Shape.SetOf(argument(in, depth), false);
      case MAP -> new Shape.MapOf(argument(in, depth), argument(in, depth), false);
      case OPTIONAL -> new Shape.OptionalOf(argument(in, depth));
      default -> code == MIGRATED && depth == 0 ? Primitive.VOID : leaf(code);
    };
  }

  /** Passes over one value, and returns how many {@linkplain Links places} it takes. */
  static int skip(Shape declared, Input in, int depth) {
    Shape shape = declared.bare();
    if (shape instanceof Primitive primitive) {
      in.skip(primitive.widthBytes);
      return 0;
    }
    int size = shape instanceof Shape.Struct ? Structs.begin(in, depth) : Sizes.read(in);
    if (size == Sizes.NULL) {
      return 0;
    }
    return switch (shape) {
      case Shape.ArrayOf(Primitive element) -> {
        in.skip(ArrayCodecs.lengthBytes(size, element));
        yield 1;
      }
      case Shape.ListOf _, Shape.SetOf _, Shape.MapOf _ ->
          1 + skipEach(size, shape.arguments(), in, depth);
      case Shape.OptionalOf _ -> skipEach(size, shape.arguments(), in, depth);
      case Shape.Struct _ -> {
        int places = 1;
        for (int left = size; left > 0; left--) {
          places += skip(read(in.readInt() & 0xFF, in, 0), in, depth + 1);
        }
        yield places;
      }
      default -> {
        in.skip(size);
        yield 0;
      }
    };
  }

  private static int skipEach(int count, List<Shape> entry, Input in, int depth) {
    int places = 0;
    for (int left = count; left > 0; left--) {
      for (Shape part : entry) {
        places += skip(part, in, depth);
      }
    }
    return places;
  }

  private static Shape argument(Input in, int depth) {
    return read(in.readByte(), in, depth + 1);
  }

  private static Shape leaf(int code) {
    for (Scalar scalar : Scalar.values()) {
      if (scalar.code == code) {
        return scalar;
      }
    }
    return primitive(code);
  }

  private static Primitive primitive(int code) {
    for (Primitive primitive : Primitive.values()) {
      if (primitive.code == code && primitive != Primitive.VOID) {
        return primitive;
      }
    }
    throw new Malformed("no type is numbered " + code);
  }
}
