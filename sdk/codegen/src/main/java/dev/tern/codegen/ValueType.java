package dev.tern.codegen;

import com.palantir.javapoet.ArrayTypeName;
import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import java.util.List;
import java.util.Optional;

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
      case Struct(ClassName type) -> type;
      case OrNull(ValueType value) -> value.java();
      case Maybe(ValueType value) ->
          ParameterizedTypeName.get(ClassName.get(Optional.class), value.java());
      case Container(ClassName type, _, List<ValueType> arguments) ->
          ParameterizedTypeName.get(
              type, arguments.stream().map(ValueType::java).toArray(TypeName[]::new));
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

  /** What a collection or an {@code Optional} holds. */
  default List<ValueType> contents() {
    return switch (bare()) {
      case Container container -> container.arguments();
      case Maybe(ValueType value) -> List.of(value);
      default -> List.of();
    };
  }

  /** Fields are stored by rising rank, so that those which grow shift as few others as can be. */
  default int rank() {
    return switch (this) {
      case Primitive _ -> 0;
      case PackedArray _ -> 1;
      case Boxed _, Scalar _, Enumeration _ -> 2;
      case Struct _, Maybe _ -> 3;
      case Container _ -> 4;
      case OrNull(ValueType value) -> value.rank();
    };
  }

  /** A primitive, or void. */
  record Primitive(TypeName type) implements ValueType {}

  record Boxed(TypeName primitive) implements ValueType {}

  record PackedArray(TypeName element) implements ValueType {}

  /** A class with a ready codec of the given name. */
  record Scalar(ClassName type, String codec) implements ValueType {}

  record Enumeration(
      ClassName type, List<String> spelled, List<String> storedNames, List<String> dropped)
      implements ValueType {}

  /** A record or plain class, whose fields are in a {@link StructModel}. */
  record Struct(ClassName type) implements ValueType {}

  record Maybe(ValueType value) implements ValueType {}

  record OrNull(ValueType value) implements ValueType {}

  record Container(ClassName type, CollectionFamily family, List<ValueType> arguments)
      implements ValueType {}
}
