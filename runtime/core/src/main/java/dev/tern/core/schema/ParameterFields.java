package dev.tern.core.schema;

import static dev.tern.core.schema.SchemaComparison.drops;
import static dev.tern.core.schema.SchemaComparison.named;

import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.UnmovedValues;
import dev.tern.core.schema.SchemaComparison.Conflict;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the fields that a build adds to, or takes from, the records and classes among parameters.
 * An older call has no value for a new one, and one that is made up could erase a real one.
 */
final class ParameterFields {
  private final Consumer<Conflict> conflicts;
  private final List<Conflict> grown = new ArrayList<>();
  private final List<Conflict> uncountable = new ArrayList<>();
  private final List<String> shrunk = new ArrayList<>();
  private final Set<List<StructKey>> compared = new HashSet<>();

  ParameterFields(Consumer<Conflict> conflicts) {
    this.conflicts = conflicts;
  }

  List<Conflict> grown() {
    return grown;
  }

  List<Conflict> uncountable() {
    return uncountable;
  }

  List<String> shrunk() {
    return shrunk;
  }

  /** {@code kind} is "an update" or "a task". */
  void compare(String path, String kind, Shape old, Shape now) {
    if (old instanceof Shape.Struct from
        && now instanceof Shape.Struct to
        && compared.add(List.of(new StructKey(from), new StructKey(to)))) {
      compareStructs(path, kind, from, to);
    } else if (old.sameKind(now)) {
      for (int i = 0; i < old.arguments().size(); i++) {
        compare(path, kind, old.arguments().get(i), now.arguments().get(i));
      }
    }
  }

  private void compareStructs(String path, String kind, Shape.Struct from, Shape.Struct to) {
    List<String> kept = sentFieldsOf(to);
    sentFieldsOf(from).stream()
        .filter(it -> !to.isUnion() && !kept.contains(it))
        .forEach(it -> shrunk.add(to.name() + "." + it));
    for (String name : UnmovedValues.droppedAsEmptyBy(to)) {
      if (sentFieldsOf(from).contains(name)) {
        uncountable.add(
            new Conflict(
                "%s loses the field %s.%s, in which old callers and stored calls may hold a value"
                    .formatted(path, to.name(), name),
                "Give this parameter a copy of %1$s as it was, under any name, and let the method say what becomes of %2$s. To give such values up, mark %1$s @Dropped(discarded = \"%2$s\")"
                    .formatted(to.name(), name),
                false,
                false));
      }
    }
    for (Field field : to.fields().get()) {
      if (named(from.fields().get(), Field::name, field.name()).orElse(null) instanceof Field was) {
        compare(path + "." + field.name(), kind, was.shape(), field.shape());
      } else if (!to.isUnion() && !drops(from.dropped(), field.name())) {
        grown.add(
            new Conflict(
                "%s gains the field %s.%s, for which old callers and stored calls have no value"
                    .formatted(path, to.name(), field.name()),
                "Give this parameter a copy of %s as it was, under any name, and let the method say what becomes of %s. Add %s of another name for callers that know of it"
                    .formatted(to.name(), field.name(), kind),
                false,
                false));
        conflicts.accept(grown.getLast());
      }
    }
  }

  private static List<String> sentFieldsOf(Shape.Struct struct) {
    return struct.fields().get().stream().filter(it -> !it.isMigrated()).map(Field::name).toList();
  }
}
