package dev.tern.server.json;

import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recorded shape of a later build, made fit for JSON. The record has only stored names and no
 * {@code @Nullable}, so those are taken from this build wherever it has the same thing.
 */
final class LaterShapes {
  private final Map<List<List<Field>>, Shape.Struct> joined = new HashMap<>();

  private LaterShapes() {}

  static Shape.Struct of(Shape.Struct recorded, Shape.Struct own) {
    return new LaterShapes().joinStructs(recorded, own);
  }

  private Shape join(Shape recorded, Shape own) {
    if (own instanceof Shape.OrNull(Shape value)) {
      return new Shape.OrNull(join(recorded, value));
    }
    if (!recorded.sameKind(own)) {
      return recorded;
    }
    List<Shape> parts = own.arguments();
    return switch (recorded) {
      case Shape.Struct it -> joinStructs(it, (Shape.Struct) own);
      case Shape.EnumOf it ->
          new Shape.EnumOf(
              it.name(),
              it.storedNames().stream().map(((Shape.EnumOf) own)::constantOf).toList(),
              it.storedNames(),
              it.dropped());
      case Shape.ListOf it -> new Shape.ListOf(join(it.element(), parts.getFirst()), it.isDeque());
      case Shape.SetOf it -> new Shape.SetOf(join(it.element(), parts.getFirst()), it.isSorted());
      case Shape.MapOf it ->
          new Shape.MapOf(
              join(it.key(), parts.getFirst()), join(it.value(), parts.getLast()), it.isSorted());
      case Shape.OptionalOf it -> new Shape.OptionalOf(join(it.value(), parts.getFirst()));
      default -> recorded;
    };
  }

  private Shape.Struct joinStructs(Shape.Struct recorded, Shape.Struct own) {
    List<List<Field>> pair = List.of(recorded.fields().get(), own.fields().get());
    if (joined.get(pair) instanceof Shape.Struct known && !pair.getFirst().isEmpty()) {
      return known;
    }
    List<Field> fields = new ArrayList<>();
    Shape.Struct struct =
        new Shape.Struct(
            own.name(), () -> fields, recorded.dropped(), own.isClass(), recorded.isUnion(), null);
    // Entered before its fields are, as they may lead back to it.
    joined.put(pair, struct);
    for (Field field : pair.getFirst()) {
      fields.add(
          !field.isMigrated() && named(field.storedName(), pair.getLast()) instanceof Field mine
              ? Field.of(
                  mine.owner(), mine.name(), mine.storedName(), join(field.shape(), mine.shape()))
              : field);
    }
    return struct;
  }

  private static @Nullable Field named(String storedName, List<Field> fields) {
    return fields.stream().filter(it -> it.storedName().equals(storedName)).findAny().orElse(null);
  }
}
