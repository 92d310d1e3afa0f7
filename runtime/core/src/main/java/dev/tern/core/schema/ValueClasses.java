package dev.tern.core.schema;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** The classes that a build's methods take or return, other than records. */
final class ValueClasses {
  private final Set<String> simpleNames = new HashSet<>();

  ValueClasses(Collection<ActorType<?>> types) {
    Set<StructKey> met = new HashSet<>();
    for (ActorType<?> type : types) {
      for (ActorMethod method : type.methods()) {
        method.parameters().forEach(it -> add(it.shape(), met));
        add(method.result(), met);
      }
    }
  }

  boolean include(Class<?> type) {
    return simpleNames.contains(type.getSimpleName());
  }

  private void add(Shape shape, Set<StructKey> met) {
    if (shape instanceof Shape.Struct struct && met.add(new StructKey(struct))) {
      if (struct.isClass()) {
        // A generic one is named for its arguments, as in BoxOfString.
        simpleNames.add(struct.name());
        simpleNames.add(struct.name().replaceFirst("Of[A-Z].*", ""));
      }
      struct.fields().get().forEach(it -> add(it.shape(), met));
    }
    shape.arguments().forEach(it -> add(it, met));
  }
}
