package dev.tern.server.guard;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.reflect.AccessFlag;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells which frames a stop may cut short. Work may be halfway through a change of something that
 * it shares. If the stop runs no handler and leaves no monitor, it gives nothing back, and so
 * others cannot tell it from work that is slow.
 */
final class SafeStops {
  /** The JDK's collections, which a stop would break though no other thread is about. */
  private static final Pattern COLLECTION = Pattern.compile("java\\.util\\.[^.]+");

  /** Their methods that change nothing themselves. */
  private static final Set<String> VISITS = Set.of("forEach", "forEachRemaining", "tryAdvance");

  private static final Set<String> CATCHERS =
      Set.of("java/lang/Throwable", "java/lang/Error", "dev/tern/api/spi/RunStopped");

  private final ClassLoader loader;

  /** By class, the names of the methods that do nothing as a stop passes. */
  private final Map<String, Set<String>> passable = new ConcurrentHashMap<>();

  /** For the classes that this loader finds. No frame of any other may be cut short. */
  SafeStops(ClassLoader loader) {
    this.loader = loader;
  }

  boolean mayCutShort(StackTraceElement frame) {
    String type = frame.getClassName();
    String method = frame.getMethodName();
    return !StopThrower.isShared(frame)
        && !method.equals("<clinit>")
        && (!COLLECTION.matcher(type).matches() || VISITS.contains(method))
        && passable.computeIfAbsent(type, this::passableMethods).contains(method);
  }

  /** A frame does not say which method of its name it is of. */
  private Set<String> passableMethods(String type) {
    try (InputStream file = loader.getResourceAsStream(type.replace('.', '/') + ".class")) {
      if (file == null) {
        return Set.of();
      }
      Map<String, Boolean> byName =
          ClassFile.of().parse(file.readAllBytes()).methods().stream()
              .collect(
                  Collectors.toMap(
                      it -> it.methodName().stringValue(),
                      SafeStops::isPassable,
                      Boolean::logicalAnd));
      return byName.keySet().stream().filter(byName::get).collect(Collectors.toSet());
    } catch (IOException | IllegalArgumentException _) {
      return Set.of();
    }
  }

  private static boolean isPassable(MethodModel method) {
    return !method.flags().has(AccessFlag.SYNCHRONIZED)
        && method.code().stream()
            .flatMap(it -> it.exceptionHandlers().stream())
            .noneMatch(SafeStops::catchesStop);
  }

  /** A finally block, or the end of a synchronized one, names no class. */
  private static boolean catchesStop(ExceptionCatch handler) {
    Optional<String> caught = handler.catchType().map(it -> it.asInternalName());
    return caught.isEmpty() || CATCHERS.contains(caught.get());
  }
}
