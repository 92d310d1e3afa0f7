package dev.tern.codegen;

import com.sun.source.util.Trees;
import java.util.List;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import org.jspecify.annotations.Nullable;

/** The static methods that {@code caller} can name, and that no part of an actor can pass into. */
record PureHelpers(Trees trees, Elements elements, ExecutableElement caller) {
  /**
   * Whether a class of the caller's package has such a method, and no other by that name. It takes
   * only primitives, and gives a primitive or an array of them, which has no code to call.
   */
  boolean seesNoState(String type, String method) {
    List<ExecutableElement> overloads = overloads(type, method);
    return !overloads.isEmpty() && overloads.stream().allMatch(PureHelpers::isOnPrimitives);
  }

  /** Whether such a method gives an array that it has made, and so none that a state holds. */
  boolean makesItsResult(String type, String method) {
    return seesNoState(type, method) && new FreshArrays(trees).areGivenBy(overloads(type, method));
  }

  /** Whether the application has no class by this name that the caller may mean. */
  boolean isOfJdk(String type) {
    return !isMember(type)
        && imports().noneMatch(it -> !it.startsWith("java.") && brings(it, type))
        && (ofPackage(type) == null || isImported(type));
  }

  private List<ExecutableElement> overloads(String type, String method) {
    if (!(ofPackage(type) instanceof TypeElement helper) || isMember(type) || isImported(type)) {
      return List.of();
    }
    return ElementFilter.methodsIn(elements.getAllMembers(helper)).stream()
        .filter(it -> it.getSimpleName().contentEquals(method))
        .toList();
  }

  private @Nullable TypeElement ofPackage(String type) {
    return elements.getTypeElement(elements.getPackageOf(caller).getQualifiedName() + "." + type);
  }

  private boolean isMember(String type) {
    for (Element outer = caller.getEnclosingElement();
        outer instanceof TypeElement around;
        outer = outer.getEnclosingElement()) {
      if (elements.getAllMembers(around).stream()
          .anyMatch(it -> it.getSimpleName().contentEquals(type))) {
        return true;
      }
    }
    return false;
  }

  private boolean isImported(String type) {
    return imports().anyMatch(it -> it.endsWith("." + type));
  }

  private boolean brings(String imported, String type) {
    return imported.endsWith(".*")
        ? elements.getTypeElement(imported.replace("*", type)) != null
        : imported.endsWith("." + type);
  }

  private Stream<String> imports() {
    return trees.getPath(caller).getCompilationUnit().getImports().stream()
        .map(it -> it.getQualifiedIdentifier().toString());
  }

  private static boolean isOnPrimitives(ExecutableElement method) {
    TypeMirror result = method.getReturnType();
    return method.getModifiers().contains(Modifier.STATIC)
        && method.getParameters().stream().allMatch(it -> it.asType().getKind().isPrimitive())
        && (result instanceof ArrayType it ? it.getComponentType() : result)
            .getKind()
            .isPrimitive();
  }
}
