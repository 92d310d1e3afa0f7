package dev.tern.codegen;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.BlockTree;
import com.sun.source.tree.ConditionalExpressionTree;
import com.sun.source.tree.ExpressionStatementTree;
import com.sun.source.tree.IfTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ParenthesizedTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.Trees;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import org.jspecify.annotations.Nullable;

/** Finds the components that a record's constructor always copies, as by {@code List.copyOf}. */
final class FrozenComponents {
  /** The methods that give a collection which nothing can change. */
  static final String FREEZERS = "(java\\.util\\.)?(List|Set|Map)\\.(copyOf|of)";

  /** These do so only if they are given a new one of the {@link #COPIES}. */
  static final String WRAPPERS = "(java\\.util\\.)?Collections\\.unmodifiable\\w+";

  static final String COPIES = "(java\\.util\\.)?(ArrayList|LinkedHashSet|LinkedHashMap)";

  /** What the constructor assigns the component's value to. */
  private final String variable;

  private FrozenComponents(String variable) {
    this.variable = variable;
  }

  /** False also where the constructor cannot be seen, or is too intricate. */
  static boolean includes(Element member, Trees trees, Elements elements) {
    if (member.getKind() != ElementKind.RECORD_COMPONENT) {
      return false;
    }
    Element record = member.getEnclosingElement();
    if (trees.getTree(record) == null) {
      return CompiledConstructor.freezes(member, elements);
    }
    for (ExecutableElement it : ElementFilter.constructorsIn(record.getEnclosedElements())) {
      if (elements.isCanonicalConstructor(it) && trees.getTree(it) instanceof MethodTree source) {
        String owner = elements.isCompactConstructor(it) ? "" : "this.";
        return new FrozenComponents(owner + member.getSimpleName())
            .isFrozenAfter(source.getBody(), false);
      }
    }
    return false;
  }

  private boolean isFrozenAfter(@Nullable Tree statement, boolean before) {
    if (!assignsIn(statement)) {
      return before;
    }
    return switch (statement) {
      case BlockTree block -> {
        boolean frozen = before;
        for (Tree each : block.getStatements()) {
          frozen = isFrozenAfter(each, frozen);
        }
        yield frozen;
      }
      case IfTree it ->
          !assignsIn(it.getCondition())
              && isFrozenAfter(it.getThenStatement(), before)
              && isFrozenAfter(it.getElseStatement(), before);
      case ExpressionStatementTree it when assigns(it.getExpression()) ->
          isFrozen(((AssignmentTree) it.getExpression()).getExpression());
      case null, default -> false;
    };
  }

  private boolean assignsIn(@Nullable Tree tree) {
    return SourceChecks.nodesOf(tree).stream().anyMatch(this::assigns);
  }

  private boolean assigns(Tree node) {
    return node instanceof AssignmentTree it && it.getVariable().toString().equals(variable);
  }

  private static boolean isFrozen(Tree value) {
    return switch (value) {
      case ParenthesizedTree it -> isFrozen(it.getExpression());
      case ConditionalExpressionTree it ->
          isFrozen(it.getTrueExpression()) && isFrozen(it.getFalseExpression());
      case MethodInvocationTree call when call.getMethodSelect().toString().matches(WRAPPERS) ->
          call.getArguments().size() == 1
              && call.getArguments().getFirst() instanceof NewClassTree copy
              && copy.getClassBody() == null
              && SourceChecks.typeName(copy.getIdentifier()).matches(COPIES);
      case MethodInvocationTree call ->
          call.getMethodSelect().toString().matches(FREEZERS + "|(?s).*\\.stream\\(\\).*\\.toList");
      default -> value.getKind() == Tree.Kind.NULL_LITERAL;
    };
  }
}
