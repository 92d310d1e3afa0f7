package dev.tern.codegen;

import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompoundAssignmentTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.ParenthesizedTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.Modifier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a query takes nothing from its actor but values that cannot change. It may then call
 * whatever it likes. Bodies have no types yet, so any use of a member's name counts as that member.
 */
final class ValuesOnlyProof extends TreeScanner<Void, Void> {
  private final Trees trees;
  private final List<? extends Element> members;
  private final Set<String> values;
  private final Set<Element> scanned = new HashSet<>();
  private boolean failed;

  private ValuesOnlyProof(Trees trees, List<? extends Element> members, Set<String> values) {
    this.trees = trees;
    this.members =
        members.stream().filter(it -> !it.getModifiers().contains(Modifier.STATIC)).toList();
    this.values = values;
  }

  /**
   * @param members those of the actor and of its superclasses
   * @param values the stored fields of immutable types, each named after its class
   */
  static boolean holds(
      Trees trees, List<? extends Element> members, Set<String> values, String query) {
    ValuesOnlyProof proof = new ValuesOnlyProof(trees, members, values);
    proof.use(query);
    return !proof.failed;
  }

  @Override
  public Void scan(@Nullable Tree node, Void unused) {
    switch (node) {
      case IdentifierTree it -> use(it.toString());
      case MemberSelectTree it when it.getExpression().toString().equals("this") -> {
        use(it.getIdentifier().toString());
        return null;
      }
      case MemberSelectTree it -> failed |= leadsToActor(it.getIdentifier().toString());
      case AssignmentTree it -> assign(it.getVariable());
      case CompoundAssignmentTree it -> assign(it.getVariable());
      case UnaryTree it when it.getKind().name().endsWith("CREMENT") -> assign(it.getExpression());
      case ClassTree _ -> failed = true;
      case null, default -> {}
    }
    return super.scan(node, null);
  }

  private void use(String name) {
    failed |= leadsToActor(name);
    for (Element member : named(name).toList()) {
      if (member.getKind().isField()) {
        failed |= !values.contains(member.getEnclosingElement() + "." + name);
      } else if (!(trees.getTree(member) instanceof MethodTree method)) {
        failed = true;
      } else if (scanned.add(member)) {
        // It may call its interface's private methods, which are no members of the actor.
        failed |= member.getModifiers().contains(Modifier.DEFAULT);
        scan(method.getBody(), null);
      }
    }
  }

  /** An object of an inner class holds the actor. */
  private boolean leadsToActor(String name) {
    return name.equals("this")
        || name.equals("super")
        || named(name).anyMatch(it -> it.getKind().isClass());
  }

  private void assign(Tree place) {
    switch (place) {
      case ParenthesizedTree it -> assign(it.getExpression());
      case MemberSelectTree it -> failed |= isField(it.getIdentifier().toString());
      default -> failed |= isField(place.toString());
    }
  }

  private boolean isField(String name) {
    return named(name).anyMatch(it -> it.getKind().isField());
  }

  private Stream<? extends Element> named(String name) {
    return members.stream().filter(it -> it.getSimpleName().contentEquals(name));
  }
}
