package dev.tern.codegen;

import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import java.util.List;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.tools.Diagnostic;

/** Says why a query of an actor whose state can grow must have that state decoded for each call. */
record SlowQueryWarning(ProcessingEnvironment environment, Trees trees, List<StructModel> structs) {
  /** The compiler's option that turns these off, if it is false. */
  static final String OPTION = "tern.warnUnproved";

  private static final String SUPPRESSED_AS = "unproved";

  void give(String query, TreePath obstacle) {
    if (!"false".equals(environment.getOptions().get(OPTION))
        && canGrow()
        && !isSuppressed(query)) {
      trees.printMessage(
          Diagnostic.Kind.WARNING,
          "Tern cannot prove that this leaves the state as it is, so each call of the query %s may decode the whole actor. Keep to the JDK's readers of final collections and classes, or if the actor stays small, add @SuppressWarnings(\"%s\")."
              .formatted(query, SUPPRESSED_AS),
          obstacle.getLeaf(),
          obstacle.getCompilationUnit());
    }
  }

  private boolean canGrow() {
    return structs.getFirst().members().stream()
        .map(StructModel.Member::type)
        .anyMatch(new Mutability(structs)::isMutable);
  }

  private boolean isSuppressed(String query) {
    Element actor = structs.getFirst().element();
    return Stream.concat(
            Stream.of(actor),
            actor.getEnclosedElements().stream()
                .filter(it -> it.getSimpleName().contentEquals(query)))
        .anyMatch(
            it ->
                it.getAnnotation(SuppressWarnings.class) instanceof SuppressWarnings given
                    && List.of(given.value()).contains(SUPPRESSED_AS));
  }
}
