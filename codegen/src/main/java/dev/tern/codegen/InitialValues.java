package dev.tern.codegen;

import com.palantir.javapoet.TypeName;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.Trees;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.VariableElement;
import org.jspecify.annotations.Nullable;

/**
 * Spells the initial value of a class's field, so that two builds can be compared. It knows
 * literals, and constants of the enclosing classes and the package. All else is spelled alike.
 */
final class InitialValues {
  private static final String COMPUTED = "a computed value";

  private InitialValues() {}

  /**
   * A digest of the spelling, since clients see the schema. It is empty for a record's component,
   * and where there is no source.
   */
  static String of(Element field, ValueType type, ProcessingEnvironment environment) {
    if (field.getKind() != ElementKind.FIELD
        || !(source(field, environment) instanceof VariableTree declaration)) {
      return "";
    }
    Tree initializer = declaration.getInitializer();
    String spelled = initializer == null ? zero(type) : spell(initializer, field);
    return UUID.nameUUIDFromBytes(spelled.getBytes(StandardCharsets.UTF_8))
        .toString()
        .substring(0, 18);
  }

  private static String zero(ValueType type) {
    if (type instanceof ValueType.Primitive(TypeName primitive)) {
      return primitive.equals(TypeName.BOOLEAN) ? "false" : "0";
    }
    return "null";
  }

  private static @Nullable Tree source(Element field, ProcessingEnvironment environment) {
    try {
      return Trees.instance(environment).getTree(field);
    } catch (IllegalArgumentException notJavac) {
      return null;
    }
  }

  private static String spell(Tree value, Element field) {
    if (value instanceof LiteralTree literal) {
      return spell(literal.getValue());
    }
    if (value instanceof UnaryTree minus
        && minus.getKind() == Tree.Kind.UNARY_MINUS
        && minus.getExpression() instanceof LiteralTree literal) {
      return "-" + spell(literal.getValue());
    }
    if (named(value, field) instanceof VariableElement constant) {
      if (constant.getKind() == ElementKind.ENUM_CONSTANT) {
        return StoredNames.of(constant);
      }
      if (constant.getConstantValue() != null) {
        return spell(constant.getConstantValue());
      }
    }
    return COMPUTED;
  }

  /** A number is spelled the same in any width. */
  private static String spell(@Nullable Object constant) {
    return switch (constant) {
      case null -> "null";
      case String text -> '"' + text + '"';
      case Character letter -> Integer.toString(letter);
      case Float narrow -> spell((Object) narrow.doubleValue());
      case Double number when Double.isFinite(number) ->
          BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
      default -> constant.toString();
    };
  }

  private static @Nullable Element named(Tree name, Element within) {
    if (name instanceof MemberSelectTree select) {
      Element owner = named(select.getExpression(), within);
      return owner == null ? null : member(owner, select.getIdentifier());
    }
    Element scope = within.getEnclosingElement();
    if (scope == null
        || scope.getKind() == ElementKind.MODULE
        || !(name instanceof IdentifierTree identifier)) {
      return null;
    }
    Element found = member(scope, identifier.getName());
    return found != null ? found : named(name, scope);
  }

  private static @Nullable Element member(Element owner, CharSequence name) {
    return owner.getEnclosedElements().stream()
        .filter(it -> it.getKind() != ElementKind.METHOD && it.getSimpleName().contentEquals(name))
        .findFirst()
        .orElse(null);
  }
}
