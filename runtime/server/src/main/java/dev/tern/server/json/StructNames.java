package dev.tern.server.json;

import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Names the structs that a description mentions. Actors that share a class share its name, and two
 * classes with one simple name are told apart by a number, if they differ at any depth.
 */
final class StructNames {
  private record Named(String name, Shape.Struct struct) {}

  /** Generated code makes a new {@link Shape.Struct} each time, but always of the same fields. */
  private record Compared(List<Field> one, List<Field> other) {}

  private final Map<String, List<Named>> bySimpleName = new HashMap<>();
  private final Set<String> taken = new HashSet<>();
  private final Queue<Named> undefined = new ArrayDeque<>();

  String of(Shape.Struct struct) {
    List<Named> namesakes = bySimpleName.computeIfAbsent(struct.name(), _ -> new ArrayList<>());
    for (Named known : namesakes) {
      if (lookAlike(known.struct, struct, new HashSet<>())) {
        return known.name;
      }
    }
    String name = struct.name();
    for (int number = 2; !taken.add(name); number++) {
      name = struct.name() + number;
    }
    namesakes.add(new Named(name, struct));
    undefined.add(namesakes.getLast());
    return name;
  }

  /** Whether they are the same at every depth. A pair that is met again adds no difference. */
  private static boolean lookAlike(Shape one, Shape other, Set<Compared> met) {
    if (one.getClass() != other.getClass()) {
      return false;
    }
    return switch (one) {
      case Shape.Struct struct -> haveSameFields(struct, (Shape.Struct) other, met);
      case Shape.OrNull it -> lookAlike(it.bare(), other.bare(), met);
      case Shape.Primitive _, Shape.Scalar _, Shape.EnumOf _ -> one.equals(other);
      default ->
          IntStream.range(0, one.arguments().size())
              .allMatch(i -> lookAlike(one.arguments().get(i), other.arguments().get(i), met));
    };
  }

  private static boolean haveSameFields(Shape.Struct one, Shape.Struct other, Set<Compared> met) {
    List<Field> these = one.fields().get();
    List<Field> those = other.fields().get();
    return one.name().equals(other.name())
        && one.isUnion() == other.isUnion()
        && these.stream().map(Field::name).toList().equals(those.stream().map(Field::name).toList())
        && (!met.add(new Compared(these, those))
            || IntStream.range(0, these.size())
                .allMatch(i -> lookAlike(these.get(i).shape(), those.get(i).shape(), met)));
  }

  /** Has each named struct defined once, those that the definitions themselves name included. */
  void defineAll(BiConsumer<String, Shape.Struct> define) {
    while (!undefined.isEmpty()) {
      Named next = undefined.remove();
      define.accept(next.name, next.struct);
    }
  }
}
