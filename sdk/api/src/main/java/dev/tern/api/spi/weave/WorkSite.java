package dev.tern.api.spi.weave;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a piece of blocking work was written, or a lambda that such work calls.
 *
 * @param method the class and method that it stands in, or empty if nothing is known of it
 * @param index its place among the {@code pieces}
 * @param code a hash of what its body calls, and of its constants
 * @param pieces for each of its kind in that method, in order, a hash of its code and its sources
 * @param sources for each value that it captures, as {@link CapturedSources} has it, or none
 * @param loneOperations those of its {@link TaskPieces.Piece} if that is lone, and otherwise 0
 */
public record WorkSite(
    String method,
    int index,
    int code,
    List<Integer> pieces,
    List<Integer> sources,
    int loneOperations) {
  public static final WorkSite UNKNOWN = new WorkSite("", 0, 0, List.of(), List.of(), 0);

  private static final ClassValue<AtomicReference<WorkSite>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<WorkSite> computeValue(Class<?> type) {
          return new AtomicReference<>(type.isHidden() ? UNKNOWN : ofClassFile(type));
        }
      };

  /** For the class of a lambda, or one that is written out. */
  public static WorkSite of(Class<?> type) {
    return BY_CLASS.get(type).get();
  }

  /** Takes what {@link #toText} gave for the lambdas of this class. */
  public static void note(Class<?> type, String text) {
    AtomicReference<WorkSite> site = BY_CLASS.get(type);
    if (!site.get().isKnown()) {
      String[] parts = text.split(";", -1);
      site.set(
          new WorkSite(
              parts[0],
              Integer.parseInt(parts[1]),
              Integer.parseInt(parts[2]),
              numbersIn(parts[3]),
              numbersIn(parts[4]),
              0));
    }
  }

  public boolean isKnown() {
    return !method.isEmpty();
  }

  public boolean isLone() {
    return loneOperations != 0;
  }

  /** The same, as one task has it. */
  public WorkSite as(TaskPieces.Piece piece) {
    return piece.isLone()
        ? new WorkSite(method, index, code, pieces, sources, piece.operations())
        : this;
  }

  String toText() {
    return method + ";" + index + ";" + code + ";" + textOf(pieces) + ";" + textOf(sources);
  }

  static String withoutPackage(String className) {
    return className.substring(
        Math.max(className.lastIndexOf('.'), className.lastIndexOf('/')) + 1);
  }

  private static String textOf(List<Integer> numbers) {
    return numbers.stream().map(String::valueOf).collect(joining(","));
  }

  private static List<Integer> numbersIn(String text) {
    return text.isEmpty() ? List.of() : Stream.of(text.split(",")).map(Integer::valueOf).toList();
  }

  /** The name of an anonymous class shifts with edits, so it is known by its method. */
  private static WorkSite ofClassFile(Class<?> type) {
    List<Class<?>> kin = type.isAnonymousClass() ? anonymousBeside(type) : List.of(type);
    try {
      List<Integer> pieces = kin.stream().map(WorkSite::codeOf).toList();
      int index = kin.indexOf(type);
      return pieces.contains(0) || index < 0
          ? UNKNOWN
          : new WorkSite(placeOf(type), index, pieces.get(index), pieces, List.of(), 0);
    } catch (IllegalArgumentException _) {
      return UNKNOWN;
    }
  }

  private static List<Class<?>> anonymousBeside(Class<?> type) {
    return Stream.of(type.getNestHost().getNestMembers())
        .filter(it -> it.isAnonymousClass() && placeOf(it).equals(placeOf(type)))
        .filter(it -> Arrays.equals(it.getInterfaces(), type.getInterfaces()))
        .sorted(
            Comparator.<Class<?>>comparingInt(it -> it.getName().length())
                .thenComparing(Class::getName))
        .toList();
  }

  private static String placeOf(Class<?> type) {
    if (!type.isAnonymousClass()) {
      return withoutPackage(type.getName());
    }
    String method = type.getEnclosingMethod() instanceof Method it ? it.getName() : "";
    return withoutPackage(type.getEnclosingClass().getName()) + "." + method + " (classes)";
  }

  private static int codeOf(Class<?> type) {
    try (@Nullable InputStream in =
        type.getResourceAsStream(withoutPackage(type.getName()) + ".class")) {
      return in == null ? 0 : new CodeHashes(ClassFile.of().parse(in.readAllBytes())).ofClass();
    } catch (IOException _) {
      return 0;
    }
  }
}
