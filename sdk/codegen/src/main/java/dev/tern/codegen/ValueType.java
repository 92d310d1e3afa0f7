package dev.tern.codegen;

import com.palantir.javapoet.ArrayTypeName;
import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import dev.tern.api.spi.codec.BitSetAdapter;
import dev.tern.api.spi.codec.Shape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A Java type that Tern can encode. Equal types share one generated codec. */
sealed interface ValueType {
  /** The type as generated code declares it. */
  default TypeName java() {
    return switch (this) {
      case Primitive(TypeName type) -> type;
      case Boxed(TypeName primitive) -> primitive.box();
      case PackedArray(TypeName element) -> ArrayTypeName.of(element);
      case Scalar scalar -> scalar.type();
      case Enumeration(ClassName type, _, _, _) -> type;
      case Struct(TypeName type) -> type;
      case ObjectArray(ValueType element) -> ArrayTypeName.of(element.java());
      case Union union -> union.type();
      case Adapted adapted -> adapted.type();
      case OrNull(ValueType value) -> value.java();
      case Maybe(ValueType value) ->
          ParameterizedTypeName.get(ClassName.get(Optional.class), value.java());
      case Container(ClassName type, _, List<ValueType> arguments) ->
          ParameterizedTypeName.get(
              type, arguments.stream().map(ValueType::java).toArray(TypeName[]::new));
    };
  }

  /** The type as a class literal names it. */
  static TypeName erase(TypeName type) {
    return switch (type) {
      case ParameterizedTypeName generic -> generic.rawType();
      case ArrayTypeName array -> ArrayTypeName.of(erase(array.componentType()));
      default -> type;
    };
  }

  /** One word for a type, such as {@code PairOfStringAndLong}. */
  static String wordFor(TypeName type) {
    return switch (type) {
      case ParameterizedTypeName generic ->
          generic.typeArguments().stream()
              .map(ValueType::wordFor)
              .collect(Collectors.joining("And", generic.rawType().simpleName() + "Of", ""));
      case ArrayTypeName array -> wordFor(array.componentType().box()) + "Array";
      case ClassName name -> name.simpleName();
      default -> "Any";
    };
  }

  /** The type as a type argument. */
  default TypeName boxed() {
    return java().equals(TypeName.VOID) ? ClassName.get(Void.class) : java().box();
  }

  /** The same without {@link OrNull}. */
  default ValueType bare() {
    return this instanceof OrNull(ValueType value) ? value.bare() : this;
  }

  /** What it holds or stands for, outside any struct. */
  default List<ValueType> contents() {
    return switch (bare()) {
      case Container container -> container.arguments();
      case Maybe(ValueType value) -> List.of(value);
      case ObjectArray(ValueType element) -> List.of(element);
      case Union union -> List.copyOf(union.variants().values());
      case Adapted adapted -> adapted.arguments();
      default -> List.of();
    };
  }

  /** Fields are stored by rising rank, so that those which grow shift as few others as can be. */
  default int rank() {
    return switch (this) {
      case Primitive _ -> 0;
      case PackedArray _ -> 1;
      case Boxed _, Scalar _, Enumeration _ -> 2;
      case Struct _, Maybe _, Union _ -> 3;
      case Container _, ObjectArray _ -> 4;
      case Adapted adapted -> adapted.stored().rank();
      case OrNull(ValueType value) -> value.rank();
    };
  }

  /** A primitive, or void. */
  record Primitive(TypeName type) implements ValueType {}

  record Boxed(TypeName primitive) implements ValueType {}

  record PackedArray(TypeName element) implements ValueType {}

  /** A class with a ready codec. */
  record Scalar(ClassName type, Shape.Scalar shape) implements ValueType {}

  record Enumeration(
      ClassName type, List<String> spelled, List<String> storedNames, List<String> dropped)
      implements ValueType {}

  /** A record or plain class, whose fields are in a {@link StructModel}. */
  record Struct(TypeName type) implements ValueType {}

  record ObjectArray(ValueType element) implements ValueType {}

  /** A sealed type, with the classes that it permits by their stored names. */
  record Union(TypeName type, Map<String, ValueType> variants, List<String> dropped)
      implements ValueType {}

  /**
   * A class that is stored as another type.
   *
   * @param isValue whether the class itself never changes
   * @param arguments those of a generic adapter, which may change even so
   */
  record Adapted(
      TypeName type, TypeName adapter, ValueType stored, boolean isValue, List<ValueType> arguments)
      implements ValueType {
    /** Whether it runs none of the application's code. */
    boolean isBuiltIn() {
      return adapter.equals(ClassName.get(BitSetAdapter.class));
    }

    /** Whether the stored form has a place that two holders can be linked by. */
    boolean canBeShared() {
      return stored instanceof Struct
          || stored instanceof Container
          || stored instanceof PackedArray
          || stored instanceof ObjectArray;
    }
  }

  record Maybe(ValueType value) implements ValueType {}

  record OrNull(ValueType value) implements ValueType {}

  record Container(ClassName type, CollectionFamily family, List<ValueType> arguments)
      implements ValueType {}
}
