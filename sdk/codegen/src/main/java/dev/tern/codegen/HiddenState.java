package dev.tern.codegen;

import dev.tern.api.StoredWhole;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.MirroredTypesException;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import javax.lang.model.util.Types;
import javax.tools.JavaFileObject;
import org.jspecify.annotations.Nullable;

/**
 * Finds signs that a class keeps state outside the fields that Tern stores. Whoever writes {@code
 * transient} beside an actor means what Tern means by it. A library's author often means that the
 * class serializes that field by itself.
 */
final class HiddenState {
  private static final Set<String> SERIALIZERS = Set.of("writeObject", "writeExternal");

  private final Elements elements;
  private final Types types;
  private final List<Element> storedWhole;

  HiddenState(ProcessingEnvironment environment, TypeElement actor) {
    this.elements = environment.getElementUtils();
    this.types = environment.getTypeUtils();
    this.storedWhole =
        classesIn(actor.getAnnotation(StoredWhole.class), StoredWhole::value).stream()
            .map(types::asElement)
            .toList();
  }

  /** The classes that an annotation lists, which the compiler gives only by throwing. */
  static <A> List<? extends TypeMirror> classesIn(
      @Nullable A annotation, Function<A, Class<?>[]> value) {
    try {
      if (annotation != null) {
        var _ = value.apply(annotation);
      }
      return List.of();
    } catch (MirroredTypesException classes) {
      return classes.getTypeMirrors();
    }
  }

  /** Whether it is known only from a class file, where no error can point. */
  boolean isFromLibrary(Element element) {
    try {
      JavaFileObject file = elements.getFileObjectOf(element);
      return file == null || file.getKind() != JavaFileObject.Kind.SOURCE;
    } catch (UnsupportedOperationException compilerDoesNotSay) {
      return true;
    }
  }

  /** The sign in what this class itself declares, as words that follow its name. */
  Optional<String> signIn(TypeElement type) {
    if (storedWhole.contains(type)
        || (type.getAnnotation(StoredWhole.class) instanceof StoredWhole mark
            && classesIn(mark, StoredWhole::value).isEmpty())) {
      return Optional.empty();
    }
    List<VariableElement> fields = ElementFilter.fieldsIn(type.getEnclosedElements());
    List<ExecutableElement> methods = ElementFilter.methodsIn(type.getEnclosedElements());
    boolean isLibrary = isFromLibrary(type);
    boolean serializesItself =
        methods.stream().anyMatch(it -> SERIALIZERS.contains(it.getSimpleName().toString()));
    Stream<String> transients =
        fields.stream()
            .filter(it -> has(it, Modifier.TRANSIENT) && !has(it, Modifier.STATIC))
            .filter(_ -> isLibrary || serializesItself)
            .map(it -> "has the transient field " + it.getSimpleName());
    Stream<String> natives =
        methods.stream()
            .filter(it -> has(it, Modifier.NATIVE) && (isLibrary || !has(it, Modifier.STATIC)))
            .map(it -> "has the native method " + it.getSimpleName());
    Stream<String> offHeap =
        fields.stream()
            .filter(it -> it.asType().toString().endsWith(".misc.Unsafe"))
            .map(it -> "reaches memory through " + it.getSimpleName());
    Stream<String> resources =
        Stream.of("holds something that must be closed").filter(_ -> isLibrary && closes(type));
    return Stream.of(transients, natives, offHeap, resources)
        .flatMap(it -> it)
        .findFirst()
        .or(
            () ->
                isLibrary && type.getKind() == ElementKind.CLASS
                    ? StaticTables.signIn(type, elements, types)
                    : Optional.empty());
  }

  private boolean closes(TypeElement type) {
    TypeMirror closeable = elements.getTypeElement(AutoCloseable.class.getName()).asType();
    return types.isAssignable(type.asType(), closeable);
  }

  private static boolean has(Element member, Modifier modifier) {
    return member.getModifiers().contains(modifier);
  }
}
