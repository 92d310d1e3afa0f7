package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.Structs;
import dev.tern.core.schema.Catalog;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes the {@link CallsDigest} of one run. It leaves out what a build may change: the widths of
 * whole numbers, and the order of fields and within sets and maps. Logs hold these hashes, so they
 * are part of the disk format.
 *
 * <p>Below, a <i>path</i> names a field of a parameter's type, and a <i>place</i> names one value
 * among all the calls.
 */
final class CallsDigester {
  /** Of more, those with the lowest paths are compared. */
  private static final int MOST_FIELDS = 512;

  private final Catalog catalog;
  private final TaskLog log;
  private final TreeMap<Long, Long> fields = new TreeMap<>();
  private long calls;

  CallsDigester(Catalog catalog, TaskLog log, long start) {
    this.log = log;
    this.catalog = catalog;
    this.calls = start;
  }

  CallsDigest digest() {
    return new CallsDigest(calls, fields.isEmpty() ? Map.of() : new TreeMap<>(fields));
  }

  /** A short hash of all that was added, with every field. */
  int mark() {
    long mark = calls;
    for (Map.Entry<Long, Long> field : fields.entrySet()) {
      mark += mix(field.getKey(), field.getValue());
    }
    return (int) mark;
  }

  /** Adds a call, by all that tells it from others but its arguments. */
  void add(Output heading) {
    calls = mix(calls, new Input(heading.array(), 0, heading.size()), heading.size());
  }

  /** Adds the arguments of the last call. */
  void addArguments(ActorMethod method, byte[] arguments) {
    Input in = new Input(arguments);
    try {
      if (method.id() == TradePart.METHOD) {
        in.readList(TradePart::read).forEach(this::addPart);
      }
      long path = mix(method.type().id(), method.id());
      for (ActorMethod.Parameter parameter : method.parameters()) {
        path = mix(path, 0);
        if (parameter.isNextIn(in)) {
          calls = mix(calls, hash(parameter.shape(), in, path, calls, 0));
        }
      }
    } catch (Malformed _) {
      // The request was made by hand, and its receiver will say what is wrong with it.
      in = new Input(arguments);
    }
    calls = mix(calls, in, in.remaining());
  }

  private void addPart(TradePart part) {
    add(new Output().writeInt(part.type()).writeString(part.key()).writeInt(part.method()));
    if (catalog.type(part.type()) instanceof ActorType<?> type
        && type.method(part.method()) instanceof ActorMethod method) {
      addArguments(method, part.arguments());
    } else {
      add(new Output().writeRaw(part.arguments()));
    }
  }

  /** Reads a value, notes its fields, and returns the hash of all else in it. */
  private long hash(Shape declared, Input in, long path, long place, int depth) {
    Shape shape = declared.bare();
    if (shape instanceof Primitive it) {
      return number(it, in, false);
    }
    int size = shape instanceof Shape.Struct ? Structs.begin(in, depth) : Sizes.read(in);
    long hash = mix(0, size);
    if (size == Sizes.NULL) {
      return hash;
    }
    switch (shape) {
      case Shape.Struct struct -> hash = hashStruct(struct, size, in, path, place, depth + 1);
      case Shape.Boxed(Primitive it) -> hash = mix(1, number(it, in, false));
      case Shape.ArrayOf(Primitive element) when log.hashesArraysQuickly() ->
          hash = mix(hash, hashNumbers(element, size, in));
      case Shape.ArrayOf(Primitive element) -> {
        for (int i = 0; i < size; i++) {
          hash = mix(hash, number(element, in, true));
        }
      }
      case Shape.ListOf _, Shape.OptionalOf _ -> {
        Shape element = shape.arguments().getFirst();
        for (int i = 0; i < size; i++) {
          hash = mix(hash, hash(element, in, path, mix(place, i), depth));
        }
      }
      case Shape.SetOf(Shape element, _) -> {
        for (int i = 0; i < size; i++) {
          hash += mix(0, hash(element, in, path, place, depth));
        }
      }
      case Shape.MapOf(Shape keys, Shape values, _) -> {
        for (int i = 0; i < size; i++) {
          long key = hash(keys, in, mix(path, -1), place, depth);
          hash += mix(key, hash(values, in, path, mix(place, key), depth));
        }
      }
      default -> hash = mix(hash, in, size);
    }
    return hash;
  }

  private long hashStruct(
      Shape.Struct struct, int size, Input in, long path, long place, int depth) {
    List<Field> declared = struct.fields().get();
    long variant = 0;
    for (int i = 0; i < size; i++) {
      int tag = in.readInt();
      int id = Field.idIn(tag);
      variant = struct.isUnion() ? id : 0;
      Field field = declared.stream().filter(it -> it.tag() == tag).findAny().orElse(null);
      if (field == null) {
        Field.skip(tag, in);
      } else {
        long inner = mix(path, id);
        long value = hash(field.shape(), field.open(tag, in), inner, place, depth);
        // The same code comes to other values in doubles, so they count as another field.
        fields.merge(hasFloats(field.shape()) ? ~inner : inner, mix(place, value), Long::sum);
        if (fields.size() > MOST_FIELDS) {
          fields.pollLastEntry();
        }
      }
    }
    return variant;
  }

  private static long hashNumbers(Primitive element, int count, Input in) {
    long hash = count;
    if (element.widthBytes() == 1) {
      byte[] bytes = in.array();
      for (int at = in.skip(count), end = at + count; at < end; at++) {
        hash = stir(hash, bytes[at]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        hash = stir(hash, number(element, in, true));
      }
    }
    return hash;
  }

  static long stir(long hash, long value) {
    return ((hash ^ hash >>> 32) + value) * 0x9E3779B97F4A7C15L;
  }

  private static boolean hasFloats(Shape shape) {
    return shape == Primitive.FLOAT
        || shape.arguments().stream().anyMatch(CallsDigester::hasFloats);
  }

  private static long number(Primitive type, Input in, boolean littleEndian) {
    int spareBits = Long.SIZE - Byte.SIZE * type.widthBytes();
    long bits = 0;
    for (int i = 0; i < type.widthBytes(); i++) {
      bits = bits << Byte.SIZE | in.readByte();
    }
    long value = (littleEndian ? Long.reverseBytes(bits) : bits << spareBits) >> spareBits;
    return type == Primitive.FLOAT
        ? Double.doubleToLongBits(Float.intBitsToFloat((int) value))
        : value;
  }

  private static long mix(long hash, Input in, int bytes) {
    long mixed = mix(hash, bytes);
    for (int i = 0; i < bytes / Long.BYTES; i++) {
      mixed = mix(mixed, in.readLong());
    }
    for (int i = 0; i < bytes % Long.BYTES; i++) {
      mixed = mix(mixed, in.readByte());
    }
    return mixed;
  }

  static long mix(long hash, long value) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(hash + 0x9E3779B97F4A7C15L) + value);
  }
}
