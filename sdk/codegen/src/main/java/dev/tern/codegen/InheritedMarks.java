package dev.tern.codegen;

import java.lang.annotation.Annotation;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.ElementFilter;

/** Finds the marks that protect an actor, which neither extending nor overriding takes off. */
record InheritedMarks(ProcessingEnvironment environment, TypeElement actor) {
  boolean onClass(Class<? extends Annotation> mark) {
    return withSupertypes(actor).anyMatch(it -> it.getAnnotation(mark) != null);
  }

  boolean on(ExecutableElement method, Class<? extends Annotation> mark) {
    return withSupertypes(actor)
        .flatMap(it -> ElementFilter.methodsIn(it.getEnclosedElements()).stream())
        .filter(it -> it.getAnnotation(mark) != null)
        .anyMatch(
            it -> it.equals(method) || environment.getElementUtils().overrides(method, it, actor));
  }

  private Stream<TypeElement> withSupertypes(TypeElement type) {
    var types = environment.getTypeUtils();
    return Stream.concat(
        Stream.of(type),
        types.directSupertypes(type.asType()).stream()
            .flatMap(it -> withSupertypes((TypeElement) types.asElement(it))));
  }
}
