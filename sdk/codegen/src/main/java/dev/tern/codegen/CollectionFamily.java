package dev.tern.codegen;

import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The collection types that are read back as one class, which always has a definite order. */
enum CollectionFamily {
  LIST,
  DEQUE,
  SET,
  SORTED_SET,
  MAP,
  SORTED_MAP,
  ENUM_SET,
  ENUM_MAP;

  static @Nullable CollectionFamily of(String qualifiedName) {
    return switch (qualifiedName) {
      case "java.util.List", "java.util.ArrayList" -> LIST;
      case "java.util.Deque", "java.util.ArrayDeque" -> DEQUE;
      case "java.util.Set", "java.util.SequencedSet", "java.util.LinkedHashSet" -> SET;
      case "java.util.SortedSet", "java.util.NavigableSet", "java.util.TreeSet" -> SORTED_SET;
      case "java.util.Map", "java.util.SequencedMap", "java.util.LinkedHashMap" -> MAP;
      case "java.util.SortedMap", "java.util.NavigableMap", "java.util.TreeMap" -> SORTED_MAP;
      case "java.util.EnumSet" -> ENUM_SET;
      case "java.util.EnumMap" -> ENUM_MAP;
      default -> null;
    };
  }

  /** The family of a collection of this declared one that the expression makes. */
  CollectionFamily madeBy(String source) {
    if (this == MAP && source.matches("new (java\\.util\\.)?EnumMap<.*\\)")) {
      return ENUM_MAP;
    }
    return this == SET && source.matches("(java\\.util\\.)?EnumSet\\.\\w+\\([^()]*\\)")
        ? ENUM_SET
        : this;
  }

  boolean sorted() {
    return this == SORTED_SET || this == SORTED_MAP;
  }

  boolean ofEnum() {
    return this == ENUM_SET || this == ENUM_MAP;
  }

  boolean keyed() {
    return this != LIST && this != DEQUE;
  }

  /** The class that values are read back as. */
  Class<?> readAs() {
    return switch (this) {
      case LIST -> ArrayList.class;
      case DEQUE -> ArrayDeque.class;
      case SET -> LinkedHashSet.class;
      case SORTED_SET -> TreeSet.class;
      case MAP -> LinkedHashMap.class;
      case SORTED_MAP -> TreeMap.class;
      case ENUM_SET -> EnumSet.class;
      case ENUM_MAP -> EnumMap.class;
    };
  }

  /** A function from a capacity to an empty collection. */
  CodeBlock factory(TypeName key) {
    return switch (this) {
      case ENUM_SET -> CodeBlock.of("capacity -> $T.noneOf($T.class)", readAs(), key);
      case ENUM_MAP -> CodeBlock.of("capacity -> new $T<>($T.class)", readAs(), key);
      case LIST, DEQUE -> CodeBlock.of("$T::new", readAs());
      case SET, MAP -> CodeBlock.of("$T::new$L", readAs(), readAs().getSimpleName());
      case SORTED_SET, SORTED_MAP -> CodeBlock.of("capacity -> new $T<>()", readAs());
    };
  }
}
