package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.Structs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates, from a state's bytes, the heap that its objects take. For many small collections that
 * is twenty times the bytes or more.
 */
final class ObjectWeight {
  private static final int OBJECT_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final int SCALAR_BYTES = 44;
  private static final int LIST_BYTES = 48;
  private static final int TABLE_BYTES = 128;
  private static final int ENTRY_BYTES = 44;

  private final Input in;
  private long totalBytes;

  private ObjectWeight(Input in) {
    this.in = in;
  }

  static long of(Shape.Struct shape, byte[] state) {
    ObjectWeight weight = new ObjectWeight(new Input(state));
    try {
      weight.add(shape, 0);
      return weight.totalBytes;
    } catch (Malformed e) {
      // Such bytes become no objects.
      return 0;
    }
  }

  private void add(Shape shape, int depth) {
    if (shape.bare() instanceof Shape.Primitive it) {
      addRaw(it.widthBytes());
      return;
    }
    totalBytes += REFERENCE_BYTES;
    int size = Structs.begin(in, shape.bare() instanceof Shape.Struct ? depth : 0);
    if (size == Sizes.NULL) {
      return;
    }
    switch (shape.bare()) {
      case Shape.Struct it -> addFields(it.fields().get(), size, depth);
      case Shape.SetOf _, Shape.MapOf _ ->
          addEntries(shape, size, TABLE_BYTES + (long) ENTRY_BYTES * size, depth);
      case Shape.ListOf _ -> addEntries(shape, size, LIST_BYTES, depth);
      case Shape.OptionalOf _ -> addEntries(shape, size, OBJECT_BYTES, depth);
      case Shape.ArrayOf(Shape.Primitive element) -> {
        totalBytes += OBJECT_BYTES;
        addRaw(size * element.widthBytes());
      }
      case Shape.EnumOf _ -> in.skip(size);
      default -> {
        totalBytes += shape.bare() instanceof Shape.Boxed ? OBJECT_BYTES : SCALAR_BYTES;
        addRaw(size);
      }
    }
  }

  private void addRaw(int bytes) {
    in.skip(bytes);
    totalBytes += bytes;
  }

  private void addEntries(Shape collection, int count, long ownBytes, int depth) {
    totalBytes += ownBytes;
    List<Shape> parts = collection.arguments();
    for (int i = 0; i < count; i++) {
      for (Shape part : parts) {
        add(part, depth);
      }
    }
  }

  private void addFields(List<Field> fields, int count, int depth) {
    totalBytes += OBJECT_BYTES;
    for (int i = 0; i < count; i++) {
      int tag = in.readInt();
      Field field = tagged(fields, tag);
      if (field == null) {
        Field.skip(tag, in);
      } else if (field.open(tag, in).equals(in)) {
        add(field.shape(), depth + 1);
      }
    }
  }

  private static @Nullable Field tagged(List<Field> fields, int tag) {
    for (Field field : fields) {
      if (field.tag() == tag) {
        return field;
      }
    }
    return null;
  }
}
