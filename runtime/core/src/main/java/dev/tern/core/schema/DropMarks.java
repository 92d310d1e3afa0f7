package dev.tern.core.schema;

import dev.tern.api.Dropped;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A number that changes whenever a build drops a field, constant or variant of a type's state. */
public final class DropMarks {
  private DropMarks() {}

  /** It is 0 if the type has dropped nothing of that, or everything. */
  public static int of(Shape.Struct state) {
    List<String> names = new ArrayList<>();
    collect(state, new HashSet<>(), names);
    names.removeIf(it -> it.endsWith("()") || it.equals(Dropped.OUTCOMES));
    Collections.sort(names);
    return names.isEmpty() || names.contains(Dropped.EVERYTHING)
        ? 0
        : Names.hash(String.join(",", names)) | 1;
  }

  private static void collect(Shape shape, Set<Field> met, List<String> names) {
    if (shape.bare() instanceof Shape.Struct struct) {
      List<Field> fields = struct.fields().get();
      if (fields.isEmpty() || met.add(fields.getFirst())) {
        names.addAll(struct.dropped());
        fields.forEach(it -> collect(it.shape(), met, names));
      }
    } else if (shape.bare() instanceof Shape.EnumOf constants) {
      names.addAll(constants.dropped());
    }
    shape.arguments().forEach(it -> collect(it, met, names));
  }
}
