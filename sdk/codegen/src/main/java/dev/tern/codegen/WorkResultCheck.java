package dev.tern.codegen;

import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.codec.Shape;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.type.WildcardType;

/**
 * Refuses {@linkplain TaskContext#blocking blocking work} whose result a task's log cannot hold,
 * since no later run could go on from it. It looks at every class that is compiled.
 */
final class WorkResultCheck extends TreePathScanner<Void, Void> {
  private static final String REMEDY =
      "Return what the task needs of it: a number, a String, a java.time value, a UUID, an enum, or a record, sealed interface, array, List, Set, Map or Optional of these";

  /** These hold only what their type arguments say. A log gives each back as one of them. */
  private static final Set<String> CONTAINERS =
      Set.of(
          "java.util.List",
          "java.util.ArrayList",
          "java.util.Set",
          "java.util.HashSet",
          "java.util.LinkedHashSet",
          "java.util.SortedSet",
          "java.util.NavigableSet",
          "java.util.TreeSet",
          "java.util.SortedMap",
          "java.util.NavigableMap",
          "java.util.TreeMap",
          "java.util.Map",
          "java.util.HashMap",
          "java.util.LinkedHashMap",
          "java.util.Optional");

  /** An {@code Object} is what work that returns null or only throws is taken to return. */
  private static final Set<String> VALUES =
      Stream.concat(
              Stream.of(Shape.Scalar.values()).map(Shape.Scalar::javaClass),
              Stream.of(
                  Object.class,
                  Void.class,
                  Boolean.class,
                  Byte.class,
                  Short.class,
                  Character.class,
                  Integer.class,
                  Long.class,
                  Float.class,
                  Double.class))
          .map(Class::getName)
          .collect(Collectors.toSet());

  private final ProcessingEnvironment environment;
  private final Trees trees;

  WorkResultCheck(ProcessingEnvironment environment) {
    this.environment = environment;
    this.trees = Trees.instance(environment);
  }

  @Override
  public Void visitMethodInvocation(MethodInvocationTree call, Void unused) {
    if (trees.getElement(getCurrentPath()) instanceof ExecutableElement callee
        && callee.getSimpleName().contentEquals("blocking")
        && callee.getEnclosingElement().toString().equals(TaskContext.class.getName())
        && trees.getTypeMirror(getCurrentPath()) instanceof DeclaredType future) {
      future.getTypeArguments().forEach(result -> check(result, getCurrentPath()));
    }
    return super.visitMethodInvocation(call, null);
  }

  private void check(TypeMirror result, TreePath call) {
    flawIn(result, new HashSet<>())
        .ifPresent(
            flaw ->
                new CompileErrors(environment.getMessager())
                    .report(
                        trees,
                        call,
                        "A task's log cannot hold the %s that this work returns, so a crash would leave the task stuck"
                            .formatted(flaw),
                        REMEDY));
  }

  /** A type that the log cannot hold. A type variable is known only when the work has run. */
  private Optional<TypeMirror> flawIn(TypeMirror type, Set<TypeElement> seen) {
    return switch (type.getKind()) {
      case ARRAY -> flawIn(((ArrayType) type).getComponentType(), seen);
      case WILDCARD ->
          Optional.ofNullable(((WildcardType) type).getExtendsBound())
              .flatMap(bound -> flawIn(bound, seen));
      case DECLARED -> flawInClass((DeclaredType) type, seen);
      default -> Optional.empty();
    };
  }

  private Optional<TypeMirror> flawInClass(DeclaredType type, Set<TypeElement> seen) {
    TypeElement element = (TypeElement) type.asElement();
    String name = element.getQualifiedName().toString();
    List<? extends TypeMirror> parts;
    if (VALUES.contains(name) || element.getKind() == ElementKind.ENUM) {
      return Optional.empty();
    } else if (CONTAINERS.contains(name)) {
      parts = List.of();
    } else if (element.getKind() == ElementKind.RECORD) {
      parts = element.getRecordComponents().stream().map(it -> it.asType()).toList();
    } else if (element.getKind() == ElementKind.INTERFACE
        && element.getModifiers().contains(Modifier.SEALED)) {
      parts = element.getPermittedSubclasses();
    } else {
      return Optional.of(type);
    }
    return Stream.<TypeMirror>concat(
            type.getTypeArguments().stream(), seen.add(element) ? parts.stream() : Stream.empty())
        .flatMap(it -> flawIn(it, seen).stream())
        .findFirst();
  }
}
