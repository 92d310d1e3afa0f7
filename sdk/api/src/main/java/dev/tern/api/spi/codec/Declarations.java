package dev.tern.api.spi.codec;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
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
  private static final int NOT_STORED = Modifier.STATIC | Modifier.TRANSIENT;

  private Declarations() {}

  /** Returns the codec, or throws a {@link LinkageError} if the stored fields are others. */
  public static <T> Codec<T> requireFields(
      Class<? super T> struct, List<String> compiled, Codec<T> codec) {
    requireSame(struct.getName(), sorted(storedFields(struct)), sorted(compiled));
    // Components of one type could change places, and the constructor would still link.
    if (struct.isRecord()) {
      requireSame(
          struct.getName(),
          Stream.of(struct.getRecordComponents()).map(it -> it.getName()).toList(),
          compiled);
    }
    return codec;
  }

  private static List<String> storedFields(Class<?> struct) {
    List<String> found = new ArrayList<>();
    for (Class<?> owner = struct; owner != null; owner = owner.getSuperclass()) {
      try {
        Stream.of(owner.getDeclaredFields())
            .filter(it -> (it.getModifiers() & NOT_STORED) == 0 && !it.isSynthetic())
            .forEach(it -> found.add(it.getName()));
      } catch (NoClassDefFoundError missing) {
        found.addAll(storedFieldsInFile(owner, missing));
      }
    }
    return found;
  }

  /** Reflection loads the class of every field, and a client need not have that of a service. */
  private static List<String> storedFieldsInFile(Class<?> owner, NoClassDefFoundError missing) {
    try (InputStream file =
        owner.getResourceAsStream("/" + owner.getName().replace('.', '/') + ".class")) {
      if (file == null) {
        throw missing;
      }
      return ClassFile.of().parse(file.readAllBytes()).fields().stream()
          .filter(it -> (it.flags().flagsMask() & (NOT_STORED | ClassFile.ACC_SYNTHETIC)) == 0)
          .map(it -> it.fieldName().stringValue())
          .toList();
    } catch (IOException e) {
      missing.addSuppressed(e);
      throw missing;
    }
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
