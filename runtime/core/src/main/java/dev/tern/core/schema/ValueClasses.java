package dev.tern.core.schema;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The classes that a build's methods take or return, as far as their simple names tell. */
public final class ValueClasses {
  private final Set<String> simpleNames = new HashSet<>();

  private final Map<String, String> storedConstants = new HashMap<>();
  private final Map<String, Integer> variantIds = new HashMap<>();

  ValueClasses(Collection<ActorType<?>> types) {
    Set<StructKey> met = new HashSet<>();
    for (ActorType<?> type : types) {
      for (ActorMethod method : type.methods()) {
        method.parameters().forEach(it -> add(it.shape(), met));
        add(method.result(), met);
      }
    }
  }

  /** For a class that is no record. */
  public boolean include(Class<?> type) {
    return simpleNames.contains(type.getSimpleName());
  }

  /** It outlasts a renaming. */
  public String storedNameOf(Enum<?> constant) {
    return storedConstants.getOrDefault(
        constant.getDeclaringClass().getSimpleName() + "." + constant.name(), constant.name());
  }

  /** So does this. */
  public int idOfVariant(Class<?> type) {
    return variantIds.getOrDefault(type.getSimpleName(), Field.idOf(type.getSimpleName()));
  }

  private void add(Shape shape, Set<StructKey> met) {
    if (shape instanceof Shape.Struct struct && met.add(new StructKey(struct))) {
      if (struct.isClass()) {
        // A generic one is named for its arguments, as in BoxOfString.
        simpleNames.add(struct.name());
        simpleNames.add(struct.name().replaceFirst("Of[A-Z].*", ""));
      }
      for (Field field : struct.fields().get()) {
        add(field.shape(), met);
        if (struct.isUnion()) {
          variantIds.put(field.name(), Field.idIn(field.tag()));
        }
      }
    } else if (shape instanceof Shape.EnumOf it) {
      it.storedNames()
          .forEach(name -> storedConstants.put(it.name() + "." + it.constantOf(name), name));
    }
    shape.arguments().forEach(it -> add(it, met));
  }
}
