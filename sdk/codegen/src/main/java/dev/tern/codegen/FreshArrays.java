package dev.tern.codegen;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.ConditionalExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewArrayTree;
import com.sun.source.tree.ParenthesizedTree;
import com.sun.source.tree.ReturnTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.util.ElementFilter;
import org.jspecify.annotations.Nullable;

/** Reads from a static method's source that each array which it returns was made in that call. */
final class FreshArrays {
  private static final Set<String> COPIERS = Set.of("Arrays.copyOf", "Arrays.copyOfRange");

  private final Trees trees;
  private final Set<ExecutableElement> begun = new HashSet<>();

  FreshArrays(Trees trees) {
    this.trees = trees;
  }

  boolean areGivenBy(List<ExecutableElement> overloads) {
    return !overloads.isEmpty() && overloads.stream().filter(begun::add).allMatch(this::areGivenBy);
  }

  private boolean areGivenBy(ExecutableElement method) {
    if (!(trees.getTree(method) instanceof MethodTree source) || source.getBody() == null) {
      return false;
    }
    Set<String> assigned = new HashSet<>();
    all(AssignmentTree.class, source)
        .forEach(it -> assigned.add(bare(it.getVariable()).toString()));
    // Only the outermost variables count, each from its declaration on, so none can be a field.
    Set<String> made = new HashSet<>();
    for (Tree statement : source.getBody().getStatements()) {
      if (!all(ReturnTree.class, statement).stream()
          .allMatch(it -> isFresh(it.getExpression(), made, method))) {
        return false;
      }
      if (statement instanceof VariableTree it
          && !assigned.contains(it.getName().toString())
          && it.getInitializer() instanceof Tree value
          && isMadeThere(value)) {
        made.add(it.getName().toString());
      }
    }
    return true;
  }

  private boolean isFresh(@Nullable Tree value, Set<String> made, ExecutableElement within) {
    return switch (value) {
      case null -> false;
      case IdentifierTree it -> made.contains(it.toString());
      case ConditionalExpressionTree it ->
          isFresh(it.getTrueExpression(), made, within)
              && isFresh(it.getFalseExpression(), made, within);
      case MethodInvocationTree it when it.getMethodSelect() instanceof IdentifierTree name ->
          areGivenBy(
              ElementFilter.methodsIn(within.getEnclosingElement().getEnclosedElements()).stream()
                  .filter(each -> each.getSimpleName().contentEquals(name.getName()))
                  .toList());
      default -> isMadeThere(value);
    };
  }

  private static boolean isMadeThere(Tree value) {
    String callee = value instanceof MethodInvocationTree it ? it.getMethodSelect().toString() : "";
    return value instanceof NewArrayTree || COPIERS.contains(callee) || callee.endsWith(".clone");
  }

  private static Tree bare(Tree value) {
    return value instanceof ParenthesizedTree it ? bare(it.getExpression()) : value;
  }

  private static <T extends Tree> List<T> all(Class<T> kind, Tree within) {
    List<T> found = new ArrayList<>();
    new TreeScanner<Void, Void>() {
      @Override
      public Void scan(@Nullable Tree node, Void unused) {
        if (kind.isInstance(node)) {
          found.add(kind.cast(node));
        }
        return super.scan(node, null);
      }
    }.scan(within, null);
    return found;
  }
}
