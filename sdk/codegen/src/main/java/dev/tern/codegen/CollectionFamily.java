package dev.tern.codegen;

import com.palantir.javapoet.CodeBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  SORTED_MAP;

  static @Nullable CollectionFamily of(String qualifiedName) {
    return switch (qualifiedName) {
      case "java.util.List", "java.util.ArrayList" -> LIST;
      case "java.util.Deque", "java.util.ArrayDeque" -> DEQUE;
      case "java.util.Set", "java.util.SequencedSet", "java.util.LinkedHashSet" -> SET;
      case "java.util.SortedSet", "java.util.NavigableSet", "java.util.TreeSet" -> SORTED_SET;
      case "java.util.Map", "java.util.SequencedMap", "java.util.LinkedHashMap" -> MAP;
      case "java.util.SortedMap", "java.util.NavigableMap", "java.util.TreeMap" -> SORTED_MAP;
      default -> null;
    };
  }

  boolean sorted() {
    return this == SORTED_SET || this == SORTED_MAP;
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
    };
  }

  /** A function from a capacity to an empty collection. */
  CodeBlock factory() {
    return switch (this) {
      case LIST, DEQUE -> CodeBlock.of("$T::new", readAs());
      case SET, MAP -> CodeBlock.of("$T::new$L", readAs(), readAs().getSimpleName());
      case SORTED_SET, SORTED_MAP -> CodeBlock.of("capacity -> new $T<>()", readAs());
    };
  }
}
