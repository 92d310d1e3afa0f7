package dev.tern.codegen;

import static java.util.stream.Collectors.joining;

import com.palantir.javapoet.TypeName;
import com.sun.source.tree.ArrayAccessTree;
import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.BlockTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompoundAssignmentTree;
import com.sun.source.tree.ExpressionStatementTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewArrayTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ParameterizedTypeTree;
import com.sun.source.tree.ParenthesizedTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import dev.tern.api.spi.codec.Field;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import org.jspecify.annotations.Nullable;

/**
 * Spells the initial value of a class's field, so that two builds can be compared. A constant is
 * spelled by its value, and all else by the code that computes it, without the names of types. It
 * follows no code into another file, whose source one compilation may have and the next may not.
 */
final class InitialValues {
  private static final String ITSELF = "itself";
  private static final Set<String> ZEROS = Set.of("0", "false");
  private static final Set<String> EMPTIES =
      Set.of("new()", "of()", "empty()", "emptyList()", "emptySet()", "emptyMap()");

  private final Trees trees;
  private final SourceNames names;
  private final Element field;

  /** The members that have been spelled, or are being spelled. */
  private final Map<Element, String> followed = new HashMap<>();

  private InitialValues(Trees trees, SourceNames names, Element field) {
    this.trees = trees;
    this.names = names;
    this.field = field;
    followed.put(field, ITSELF);
  }

  /**
   * A digest of the spelling, since clients see the schema. It is empty where there is no source.
   */
  static String of(Element field, ValueType type, ProcessingEnvironment environment) {
    if (field.getKind() != ElementKind.FIELD) {
      return ofAbsentComponent(type);
    }
    if (!(treesOf(environment) instanceof Trees trees)
        || !(trees.getTree(field) instanceof VariableTree declaration)) {
      return "";
    }
    SourceNames names = new SourceNames(trees, environment.getElementUtils());
    String spelled = new InitialValues(trees, names, field).spell(declaration, type);
    if (spelled.equals(Field.NULL) || spelled.equals(Field.EMPTY)) {
      return spelled;
    }
    return UUID.nameUUIDFromBytes(spelled.getBytes(StandardCharsets.UTF_8))
        .toString()
        .substring(0, 18);
  }

  /** A record's component has only one zero, unless it is of a type that can be empty. */
  private static String ofAbsentComponent(ValueType type) {
    return switch (type) {
      case ValueType.OrNull _ -> Field.NULL;
      case ValueType.Container _, ValueType.Maybe _, ValueType.PackedArray _ -> Field.EMPTY;
      default -> "";
    };
  }

  private static @Nullable Trees treesOf(ProcessingEnvironment environment) {
    try {
      return Trees.instance(environment);
    } catch (IllegalArgumentException notJavac) {
      return null;
    }
  }

  private String spell(VariableTree declaration, ValueType type) {
    Tree initializer = declaration.getInitializer();
    String spelled = initializer == null ? zero(type) : spell(initializer, type);
    for (Tree step : stepsOfConstruction()) {
      spelled =
          step instanceof AssignmentTree it
                  && isField(it.getVariable())
                  && spelled.equals(zero(type))
              ? spell(it.getExpression(), type)
              : spelled + ";" + spell(step, field);
    }
    return spelled;
  }

  private static String zero(ValueType type) {
    if (type instanceof ValueType.Primitive(TypeName primitive)) {
      return primitive.equals(TypeName.BOOLEAN) ? "false" : "0";
    }
    return Field.NULL;
  }

  /** A collection's capacity is no part of its value. */
  private String spell(Tree value, ValueType type) {
    String spelled = spell(value, field);
    ValueType bare = type instanceof ValueType.OrNull(ValueType held) ? held : type;
    boolean holder = bare instanceof ValueType.Container || bare instanceof ValueType.Maybe;
    return holder && (EMPTIES.contains(spelled) || spelled.matches("new\\(\\d+\\)"))
        ? Field.EMPTY
        : spelled;
  }

  /** What the class's blocks, and the constructor that loading uses, do to the field. */
  private List<Tree> stepsOfConstruction() {
    ClassTree owner = (ClassTree) trees.getTree(field.getEnclosingElement());
    List<MethodTree> all =
        SourceChecks.methodsOf(owner).stream().filter(it -> it.getReturnType() == null).toList();
    List<Tree> bodies = new ArrayList<>();
    owner.getMembers().stream().filter(BlockTree.class::isInstance).forEach(bodies::add);
    all.stream().filter(it -> all.size() == 1 || it.getParameters().isEmpty()).forEach(bodies::add);
    List<Tree> steps = new ArrayList<>();
    for (Tree body : bodies) {
      for (Tree node : SourceChecks.nodesOf(body)) {
        if (node instanceof ExpressionStatementTree it && actsOnField(it.getExpression())) {
          steps.add(it.getExpression());
        }
      }
    }
    return steps;
  }

  private boolean actsOnField(Tree step) {
    return switch (step) {
      case AssignmentTree it -> actsOnField(it.getVariable());
      case CompoundAssignmentTree it -> actsOnField(it.getVariable());
      case UnaryTree it -> actsOnField(it.getExpression());
      case ArrayAccessTree it -> actsOnField(it.getExpression());
      case MethodInvocationTree it ->
          it.getMethodSelect() instanceof MemberSelectTree on && actsOnField(on.getExpression());
      case MemberSelectTree it -> isField(it) || actsOnField(it.getExpression());
      default -> isField(step);
    };
  }

  private boolean isField(Tree name) {
    return field.equals(names.find(name, field));
  }

  private String spell(Tree value, Element within) {
    return switch (value) {
      case LiteralTree it -> spellConstant(it.getValue());
      case ParenthesizedTree it -> spell(it.getExpression(), within);
      case UnaryTree it when it.getKind() == Tree.Kind.UNARY_MINUS ->
          "-" + spell(it.getExpression(), within);
      case IdentifierTree _, MemberSelectTree _ -> spellName(value, within);
      case MethodInvocationTree it -> spellCall(it, within);
      case NewClassTree it -> spellCreation(it, within);
      case NewArrayTree it ->
          "array" + spell(it.getDimensions(), within) + spell(it.getInitializers(), within);
      default -> value.getKind() + spell(childrenOf(value), within);
    };
  }

  private String spell(@Nullable List<? extends Tree> values, Element within) {
    return values == null
        ? "()"
        : values.stream().map(it -> spell(it, within)).collect(joining(",", "(", ")"));
  }

  private String spellName(Tree name, Element within) {
    if (!(names.find(name, within) instanceof VariableElement variable)) {
      return receiver(name, within) + SourceChecks.simpleName(name);
    }
    if (variable.getKind() == ElementKind.ENUM_CONSTANT) {
      return StoredNames.of(variable);
    }
    if (variable.getConstantValue() != null) {
      return spellConstant(variable.getConstantValue());
    }
    return inSameFile(variable) ? follow(variable) : variable.getSimpleName().toString();
  }

  private String spellCall(MethodInvocationTree call, Element within) {
    Tree called = call.getMethodSelect();
    String code =
        names.methods(called, within).stream()
            .filter(this::inSameFile)
            .map(this::follow)
            .sorted()
            .collect(joining());
    return receiver(called, within)
        + (code.isEmpty() ? SourceChecks.simpleName(called) : code)
        + spell(call.getArguments(), within);
  }

  /** A record may gain components, which are zero in what was stored before. */
  private String spellCreation(NewClassTree creation, Element within) {
    List<Tree> arguments = new ArrayList<>(creation.getArguments());
    Tree named =
        creation.getIdentifier() instanceof ParameterizedTypeTree it
            ? it.getType()
            : creation.getIdentifier();
    if (names.find(named, within) instanceof TypeElement type
        && type.getRecordComponents().size() == arguments.size()) {
      for (Element component : type.getRecordComponents().reversed()) {
        Set<String> zeros = component.asType().getKind().isPrimitive() ? ZEROS : Set.of(Field.NULL);
        if (!zeros.contains(spell(arguments.getLast(), within))) {
          break;
        }
        arguments.removeLast();
      }
    }
    return "new" + spell(arguments, within);
  }

  /** What stands before a name's dot, if that is a value. */
  private String receiver(Tree name, Element within) {
    if (!(name instanceof MemberSelectTree select)) {
      return "";
    }
    Tree before = select.getExpression();
    boolean isName = before instanceof IdentifierTree || before instanceof MemberSelectTree;
    return isName && !(names.find(before, within) instanceof VariableElement)
        ? receiver(before, within)
        : spell(before, within) + ".";
  }

  private boolean inSameFile(Element member) {
    return trees.getPath(member) != null
        && trees
            .getPath(member)
            .getCompilationUnit()
            .equals(trees.getPath(field).getCompilationUnit());
  }

  private String follow(Element member) {
    if (followed.putIfAbsent(member, ITSELF) instanceof String known) {
      return known;
    }
    Tree code =
        switch (trees.getTree(member)) {
          case VariableTree it -> it.getInitializer();
          case MethodTree it -> it.getBody();
          default -> null;
        };
    String spelled = code == null ? "unset" : spell(code, member);
    followed.put(member, spelled);
    return spelled;
  }

  /** A number is spelled the same in any width. */
  private static String spellConstant(@Nullable Object constant) {
    return switch (constant) {
      case null -> Field.NULL;
      case String text -> '"' + text + '"';
      case Character letter -> Integer.toString(letter);
      case Float narrow -> spellConstant(narrow.doubleValue());
      case Double number when Double.isFinite(number) ->
          BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
      default -> constant.toString();
    };
  }

  private static List<Tree> childrenOf(Tree parent) {
    List<Tree> children = new ArrayList<>();
    parent.accept(
        new TreeScanner<Void, Void>() {
          @Override
          public Void scan(@Nullable Tree child, Void unused) {
            if (child != null) {
              children.add(child);
            }
            return null;
          }
        },
        null);
    return children;
  }
}
