package dev.tern.codegen;

import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import dev.tern.api.TaskContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.ExecutableType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.type.WildcardType;

/** The types of the results of one source file's blocking work, by the lines that pass it on. */
final class WorkTypes extends TreePathScanner<Void, Void> {
  static final String UNKNOWN = "Ljava/lang/Object;";

  private final ProcessingEnvironment environment;
  private final Trees trees;
  private final Map<Integer, Set<String>> byLine = new HashMap<>();

  WorkTypes(ProcessingEnvironment environment) {
    this.environment = environment;
    this.trees = Trees.instance(environment);
  }

  /**
   * Whether a method is {@link TaskContext#blocking}, or has the form of a helper that calls it.
   */
  static boolean takesWork(String owner, List<String> parameters, String result) {
    String context = TaskContext.class.getName();
    return result.equals(CompletableFuture.class.getName())
        && !parameters.isEmpty()
        && parameters.getLast().equals(Callable.class.getName())
        && (owner.equals(context) || parameters.contains(context));
  }

  /** Their signatures. For a line that has no work, as when classes have no lines, the file's. */
  Set<String> at(int line) {
    return byLine.getOrDefault(
        line, byLine.values().stream().flatMap(Set::stream).collect(Collectors.toSet()));
  }

  @Override
  public Void visitMethodInvocation(MethodInvocationTree call, Void unused) {
    if (trees.getElement(getCurrentPath()) instanceof ExecutableElement callee
        && takesWork(
            callee.getEnclosingElement().toString(),
            callee.getParameters().stream().map(it -> erased(it.asType())).toList(),
            erased(callee.getReturnType()))
        && trees.getTypeMirror(new TreePath(getCurrentPath(), call.getMethodSelect()))
            instanceof ExecutableType called
        && called.getParameterTypes().getLast() instanceof DeclaredType work) {
      CompilationUnitTree file = getCurrentPath().getCompilationUnit();
      long position = trees.getSourcePositions().getEndPosition(file, call.getMethodSelect());
      byLine
          .computeIfAbsent((int) file.getLineMap().getLineNumber(position), _ -> new TreeSet<>())
          .add(work.getTypeArguments().stream().map(this::signature).findAny().orElse(UNKNOWN));
    }
    return super.visitMethodInvocation(call, null);
  }

  private String erased(TypeMirror type) {
    return environment.getTypeUtils().erasure(type) instanceof DeclaredType it
        ? it.asElement().toString()
        : "";
  }

  private String signature(TypeMirror type) {
    return switch (type.getKind()) {
      case DECLARED -> signatureOfClass((DeclaredType) type);
      case ARRAY -> "[" + signature(((ArrayType) type).getComponentType());
      case WILDCARD ->
          ((WildcardType) type).getExtendsBound() instanceof TypeMirror bound
              ? signature(bound)
              : UNKNOWN;
      case BOOLEAN -> "Z";
      case LONG -> "J";
      case BYTE, SHORT, INT, CHAR, FLOAT, DOUBLE -> type.getKind().name().substring(0, 1);
      default -> UNKNOWN;
    };
  }

  private String signatureOfClass(DeclaredType type) {
    String name =
        environment.getElementUtils().getBinaryName((TypeElement) type.asElement()).toString();
    String arguments =
        type.getTypeArguments().stream().map(this::signature).collect(Collectors.joining());
    return "L%s%s;"
        .formatted(name.replace('.', '/'), arguments.isEmpty() ? "" : "<" + arguments + ">");
  }
}
