package dev.tern.api.spi.codec;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks, as a generated type loads, that the classes which it stores are still those that it was
 * generated for. One from a library can be replaced by itself, and the schema would not show that.
 */
public final class Declarations {
  private Declarations() {}

  /** Returns the codec, or throws a {@link LinkageError} if the stored fields are others. */
  public static <T> Codec<T> requireFields(Class<T> struct, List<String> compiled, Codec<T> codec) {
    List<String> found = new ArrayList<>();
    for (Class<?> owner = struct; owner != null; owner = owner.getSuperclass()) {
      Stream.of(owner.getDeclaredFields())
          .filter(it -> (it.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
          .filter(it -> !it.isSynthetic())
          .forEach(it -> found.add(it.getName()));
    }
    requireSame(struct.getName(), sorted(found), sorted(compiled));
    // Components of one type could change places, and the constructor would still link.
    if (struct.isRecord()) {
      requireSame(
          struct.getName(),
          Stream.of(struct.getRecordComponents()).map(it -> it.getName()).toList(),
          compiled);
    }
    return codec;
  }

  static void requireConstants(String name, Enum<?>[] constants, List<String> compiled) {
    requireSame(name, Arrays.stream(constants).map(Enum::name).toList(), compiled);
  }

  private static List<String> sorted(List<String> names) {
    return names.stream().sorted().toList();
  }

  private static void requireSame(String name, List<String> found, List<String> compiled) {
    if (!found.equals(compiled)) {
      throw new LinkageError(
          "%s has %s, but had %s when the actors that use it were compiled; compile them again"
              .formatted(name, found, compiled));
    }
  }
}
