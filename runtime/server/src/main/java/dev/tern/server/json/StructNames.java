package dev.tern.server.json;

import dev.tern.api.spi.codec.Shape;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Names the structs that a description mentions. Actors that share a class share its name, and two
 * classes with one simple name are told apart by a number.
 */
final class StructNames {
  private record Outline(String name, List<String> fields) {}

  private final Map<Outline, String> names = new HashMap<>();
  private final Queue<Shape.Struct> undefined = new ArrayDeque<>();

  String of(Shape.Struct struct) {
    List<String> fields =
        struct.fields().get().stream().map(it -> it.shape().describe() + " " + it.name()).toList();
    Outline outline = new Outline(struct.name(), fields);
    String name = names.get(outline);
    if (name == null) {
      name = struct.name();
      for (int number = 2; names.containsValue(name); number++) {
        name = struct.name() + number;
      }
      names.put(outline, name);
      undefined.add(struct);
    }
    return name;
  }

  /** Has each named struct defined once, those that the definitions themselves name included. */
  void defineAll(BiConsumer<String, Shape.Struct> define) {
    while (!undefined.isEmpty()) {
      Shape.Struct struct = undefined.remove();
      define.accept(of(struct), struct);
    }
  }
}
