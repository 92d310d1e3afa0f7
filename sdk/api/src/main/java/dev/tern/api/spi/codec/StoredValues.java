package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.OmittedFields.Name;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The values in a state that are not zero, null or empty, each counted under the field that holds
 * it most directly. It also notes each field that would be read as something else if it were left
 * out, such as a false where there could be none. It goes by shapes alone.
 */
public final class StoredValues {
  private static final long[] NONE = {};

  /** No value has this hash. */
  private static final long PRESENT = 0;

  /** The hashes of one field's values, in every record that has the field. */
  private static final class Tally {
    final Field field;
    long[] hashes = NONE;
    int count;

    /** How often it is present, whatever it holds. */
    int set;

    /** How often it is zero in a class, where its initial value may be another. */
    int unset;

    Tally(Field field) {
      this.field = field;
    }

    void add(long hash) {
      if (count == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * count + 1);
      }
      hashes[count++] = hash;
    }
  }

  private final Map<Name, Tally> tallies = new LinkedHashMap<>();

  public StoredValues(Shape.Struct shape, byte[] state) {
    addFields(shape, new Input(state), 0);
    tallies.values().forEach(it -> Arrays.sort(it.hashes, 0, it.count));
  }

  public int count(Field field) {
    return tallies.get(Name.of(field)) instanceof Tally it ? it.count : 0;
  }

  /** The fields of which a later state lacks some value. */
  public List<Field> missingFrom(StoredValues later) {
    return tallies.values().stream().filter(it -> !later.hasAll(it)).map(it -> it.field).toList();
  }

  private boolean hasAll(Tally wanted) {
    Tally own = tallies.getOrDefault(Name.of(wanted.field), new Tally(wanted.field));
    int found = 0;
    for (int i = 0; i < own.count && found < wanted.count; i++) {
      found += own.hashes[i] == wanted.hashes[found] ? 1 : 0;
    }
    return found == wanted.count && own.set >= wanted.set && own.unset >= wanted.unset;
  }

  private void addFields(Shape.Struct struct, Input in, int depth) {
    List<Field> unseen = new ArrayList<>(struct.fields().get());
    for (int left = Structs.begin(in, depth); left > 0; left--) {
      int tag = in.readInt();
      if (OmittedFields.take(tag, unseen) instanceof Field field) {
        Tally tally = tallies.computeIfAbsent(Name.of(field), _ -> new Tally(field));
        Input value = field.open(tag, in);
        if (!OmittedFields.isZero(field.shape(), value)) {
          tally.set++;
        } else if (struct.isClass() && depth > 0) {
          tally.unset++;
        }
        add(field.shape(), value, depth + 1, tally);
      } else {
        Field.skip(tag, in);
      }
    }
  }

  private void add(Shape shape, Input in, int depth, Tally tally) {
    switch (shape.bare()) {
      case Shape.Struct struct -> addFields(struct, in, depth);
      case Shape.Primitive it -> addBytes(in, it.widthBytes(), tally);
      case Shape.Boxed _, Shape.Scalar _, Shape.EnumOf _ ->
          addBytes(in, Math.max(0, Sizes.read(in)), tally);
      case Shape collection -> {
        List<Shape> entry = collection.arguments();
        for (int left = Sizes.read(in); left > 0; left--) {
          entry.forEach(part -> addItem(part, in, depth, tally));
        }
      }
    }
  }

  /** An item has no field that could say whether it is present, so a false or a zero counts. */
  private void addItem(Shape shape, Input in, int depth, Tally tally) {
    if (!(shape.bare() instanceof Shape.Struct) && !OmittedFields.isZero(shape, in)) {
      tally.add(PRESENT);
    }
    add(shape, in, depth, tally);
  }

  private static void addBytes(Input in, int length, Tally tally) {
    long hash = 0;
    for (int left = length; left > 0; left--) {
      hash = (hash + (in.readByte() & 0xFF)) * 0x9E3779B97F4A7C15L;
    }
    if (hash != 0) {
      tally.add(hash);
    }
  }

  /** Writes a value that counts, and is so small that an actor's own checks may let it pass. */
  static void writeSample(Shape shape, Output out) {
    writeSample(shape, out, new ArrayList<>());
  }

  private static void writeSample(Shape shape, Output out, List<String> within) {
    switch (shape.bare()) {
      case Shape.Primitive.FLOAT -> out.writeInt(Float.floatToIntBits(1));
      case Shape.Primitive.DOUBLE -> out.writeLong(Double.doubleToLongBits(1));
      case Shape.Primitive it -> out.writeRaw(one(it.widthBytes()));
      case Shape.Boxed(Shape.Primitive it) -> {
        Sizes.write(it.widthBytes(), out);
        writeSample(it, out);
      }
      case Shape.Scalar.STRING -> writeSized(new byte[] {'a'}, out);
      case Shape.Scalar.UUID -> writeSized(one(2 * Long.BYTES), out);
      case Shape.Scalar _ -> writeSized(one(Long.BYTES + Integer.BYTES), out);
      case Shape.EnumOf it when it.storedNames().isEmpty() -> Sizes.write(Sizes.NULL, out);
      case Shape.EnumOf it ->
          writeSized(it.storedNames().getLast().getBytes(StandardCharsets.UTF_8), out);
      case Shape.Struct it when within.contains(it.name()) -> Sizes.write(Sizes.NULL, out);
      case Shape.Struct it -> {
        within.add(it.name());
        Sizes.write(it.fields().get().size(), out);
        for (Field field : it.fields().get()) {
          field.writeHeader(out);
          writeSample(field.shape(), out, within);
        }
        within.removeLast();
      }
      case Shape collection -> {
        Sizes.write(1, out);
        collection.arguments().forEach(part -> writeSample(part, out, within));
      }
    }
  }

  private static void writeSized(byte[] value, Output out) {
    Sizes.write(value.length, out);
    out.writeRaw(value);
  }

  private static byte[] one(int widthBytes) {
    return Arrays.copyOf(new byte[] {1}, widthBytes);
  }
}
