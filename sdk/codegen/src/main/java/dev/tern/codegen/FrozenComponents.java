package dev.tern.codegen;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.ExpressionStatementTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.Trees;
import java.util.List;
import java.util.regex.Pattern;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/** Finds the components that a record's constructor always copies, as by {@code List.copyOf}. */
final class FrozenComponents {
  private FrozenComponents() {}

  /** False also where the source cannot be seen. */
  static boolean includes(Element member, Trees trees, Elements elements) {
    if (member.getKind() != ElementKind.RECORD_COMPONENT) {
      return false;
    }
    return ElementFilter.constructorsIn(member.getEnclosingElement().getEnclosedElements()).stream()
        .filter(elements::isCanonicalConstructor)
        .map(trees::getTree)
        .anyMatch(it -> it != null && freezes(it, member.getSimpleName().toString()));
  }

  private static boolean freezes(MethodTree constructor, String name) {
    List<Tree> assignments =
        SourceChecks.nodesOf(constructor).stream()
            .filter(
                it ->
                    it instanceof AssignmentTree assignment
                        && List.of(name, "this." + name)
                            .contains(assignment.getVariable().toString()))
            .toList();
    return assignments.size() == 1
        && constructor.getBody().getStatements().stream()
            .anyMatch(
                it ->
                    it instanceof ExpressionStatementTree statement
                        && statement.getExpression() instanceof AssignmentTree assignment
                        && assignments.contains(assignment)
                        && assignment.getExpression().toString().matches(copyOf(name)));
  }

  /** A pattern of the expressions that copy a variable into an unmodifiable collection. */
  private static String copyOf(String name) {
    String argument = "\\(" + Pattern.quote(name) + "\\)";
    String wrapped = "new (ArrayList|LinkedHashSet|LinkedHashMap)<>" + argument;
    return "(java\\.util\\.)?((List|Set|Map)\\.copyOf%s|Collections\\.unmodifiable\\w+\\(%s\\))"
        .formatted(argument, wrapped);
  }
}
