package dev.tern.codegen;

import com.sun.source.util.Trees;
import java.util.List;
import javax.lang.model.element.Element;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/** The static methods that {@code caller} can name, and that no part of an actor can pass into. */
record PureHelpers(Trees trees, Elements elements, ExecutableElement caller) {
  /**
   * Whether a class of the caller's package has such a method, and no other by that name. It takes
   * only primitives, and gives a primitive or an array of them, which has no code to call.
   */
  boolean seesNoState(String type, String method) {
    String name = elements.getPackageOf(caller).getQualifiedName() + "." + type;
    if (!(elements.getTypeElement(name) instanceof TypeElement helper) || isHidden(type)) {
      return false;
    }
    List<ExecutableElement> overloads =
        ElementFilter.methodsIn(elements.getAllMembers(helper)).stream()
            .filter(it -> it.getSimpleName().contentEquals(method))
            .toList();
    return !overloads.isEmpty() && overloads.stream().allMatch(PureHelpers::isOnPrimitives);
  }

  /** Whether the name may stand for something nearer than the package's class. */
  private boolean isHidden(String type) {
    for (Element outer = caller.getEnclosingElement();
        outer instanceof TypeElement around;
        outer = outer.getEnclosingElement()) {
      if (elements.getAllMembers(around).stream()
          .anyMatch(it -> it.getSimpleName().contentEquals(type))) {
        return true;
      }
    }
    return trees.getPath(caller).getCompilationUnit().getImports().stream()
        .anyMatch(it -> it.getQualifiedIdentifier().toString().endsWith("." + type));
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
