package dev.tern.codegen;

import static java.util.stream.Collectors.toSet;

import com.sun.source.tree.ArrayAccessTree;
import com.sun.source.tree.AssignmentTree;
import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompoundAssignmentTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ParameterizedTypeTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.Name;
import javax.lang.model.element.VariableElement;
import javax.lang.model.util.ElementFilter;
import org.jspecify.annotations.Nullable;

/**
 * Finds mistakes in an actor's method bodies and initializers. Bodies have no types yet, so it goes
 * by names, and reports only what is plainly wrong: passing it proves nothing.
 */
final class SourceChecks {
  private static final String SUPPRESSION = "\"nondeterminism\"";
  private static final String USE_TIME = "Take a Context as the first parameter, and use its now()";
  private static final String USE_RANDOM =
      "Take a Context as the first parameter, and use its random()";

  /** Remedies by what is called, with the number of its arguments. */
  private static final Map<String, String> NONDETERMINISTIC = nondeterministic();

  private static final Set<String> UNORDERED = Set.of("HashMap", "HashSet");
  private static final Set<String> MUTATORS =
      Set.of(
          ("add addAll addFirst addLast put putAll putIfAbsent remove removeAll removeIf removeFirst"
                  + " removeLast retainAll clear set sort merge compute computeIfAbsent replace"
                  + " computeIfPresent replaceAll push pop poll pollFirst pollLast offer")
              .split(" "));

  private final Trees trees;
  private final CompileErrors mistakes;
  private final TreePath actor;
  private final Map<String, ValueType> state = new HashMap<>();
  private final Set<String> statics = new HashSet<>();
  private final Set<Tree> reported = new HashSet<>();

  SourceChecks(Trees trees, StructModel actor, CompileErrors mistakes) {
    this.trees = trees;
    this.mistakes = mistakes;
    this.actor = trees.getPath(actor.element());
    actor.members().forEach(member -> state.put(member.name(), member.type()));
    ElementFilter.fieldsIn(actor.element().getEnclosedElements()).stream()
        .filter(field -> field.getModifiers().contains(Modifier.STATIC))
        .forEach(field -> statics.add(field.getSimpleName().toString()));
  }

  static List<MethodTree> methodsOf(ClassTree type) {
    return type.getMembers().stream()
        .filter(MethodTree.class::isInstance)
        .map(MethodTree.class::cast)
        .toList();
  }

  /** A type as the source spells it, without its type arguments. */
  static String typeName(Tree type) {
    return (type instanceof ParameterizedTypeTree generic ? generic.getType() : type).toString();
  }

  void checkUpdate(ExecutableElement update) {
    for (MethodTree method : withHelpers(trees.getTree(update))) {
      if (!method.getModifiers().toString().contains(SUPPRESSION)) {
        checkDeterministic(method);
        checkLeavesStaticsAlone(method);
      }
    }
  }

  /** A public method that nothing marks or calls has surely lost its annotation. */
  void checkReachable(ExecutableElement method) {
    Name name = method.getSimpleName();
    if (method.getModifiers().contains(Modifier.PUBLIC)
        && !method.getModifiers().contains(Modifier.STATIC)
        && trees.getTree(method).getModifiers().getAnnotations().isEmpty()
        && nodesOf(actor.getLeaf()).stream().noneMatch(node -> mentions(node, name))) {
      mistakes.report(
          method,
          "No caller can reach " + name,
          "Mark it @Update if it changes state and @Query if it only reads, or remove public");
    }
  }

  private static boolean mentions(Tree node, Name method) {
    return switch (node) {
      case MethodInvocationTree call -> method.contentEquals(simpleName(call.getMethodSelect()));
      case MemberReferenceTree reference -> method.contentEquals(reference.getName());
      default -> false;
    };
  }

  private void checkLeavesStaticsAlone(MethodTree method) {
    List<Tree> nodes = nodesOf(method);
    Set<String> locals = declaredIn(nodes);
    for (Tree node : nodes) {
      if (assignedBy(node) instanceof IdentifierTree field
          && statics.contains(field.toString())
          && !locals.contains(field.toString())) {
        report(
            node,
            field + " is static, so it is never saved and differs from node to node",
            "Remove static; what all keys share belongs in an actor of its own");
      }
    }
  }

  void checkQuery(ExecutableElement query) {
    checkReadOnly(query, "The query ", "Make it an @Update, or work on a copy");
  }

  void checkOnLoad(ExecutableElement hook) {
    checkReadOnly(hook, "The hook ", "Set only transient fields in it, and the rest in @OnCreate");
  }

  private void checkReadOnly(ExecutableElement reader, String label, String remedy) {
    for (MethodTree method : withHelpers(trees.getTree(reader))) {
      List<Tree> nodes = nodesOf(method);
      Set<String> locals = declaredIn(nodes);
      for (Tree node : nodes) {
        String field = fieldChangedBy(node, locals);
        if (field != null) {
          report(
              node,
              label + reader.getSimpleName() + " changes " + field + ", which is never saved",
              remedy);
        }
      }
    }
  }

  /** Each copy of an actor, and each load of it, runs the initializers and constructor afresh. */
  void checkInitializers(StructModel struct) {
    for (VariableElement field : ElementFilter.fieldsIn(struct.element().getEnclosedElements())) {
      for (StructModel.Member member : struct.members()) {
        if (field.getSimpleName().contentEquals(member.name())
            && trees.getTree(field) instanceof VariableTree declaration) {
          checkInitializer(field, member, declaration.getInitializer());
        }
      }
    }
    if (trees.getTree(struct.element()) == actor.getLeaf()) {
      methodsOf((ClassTree) actor.getLeaf()).stream()
          .filter(method -> method.getReturnType() == null)
          .forEach(this::checkDeterministic);
    }
  }

  private void checkInitializer(
      VariableElement field, StructModel.Member member, @Nullable Tree initializer) {
    for (Tree node : nodesOf(initializer)) {
      if (NONDETERMINISTIC.containsKey(callKey(node))) {
        mistakes.report(
            field,
            member.name() + " would start differently in each region",
            "Set it in an update, from the Context");
      }
    }
    if (member.type() instanceof ValueType.Container container) {
      String readAs = container.family().readAs().getSimpleName();
      // A comparator, or a map in order of access, would not come back from the bytes.
      int mostArguments = container.family().sorted() ? 0 : 1;
      boolean suits =
          initializer instanceof NewClassTree creation
              ? creation.getClassBody() == null
                  && created(creation).equals(readAs)
                  && creation.getArguments().size() <= mostArguments
              : !member.refilled();
      if (!suits && !container.family().ofEnum()) {
        mistakes.report(
            field,
            member.name() + " is restored as " + readAs + ", and must behave the same before that",
            created(initializer).equals("EnumMap")
                ? "Make it final, or declare it as an EnumMap"
                : "Declare it with = new %s<>()%s"
                    .formatted(
                        readAs,
                        container.family().sorted() ? "" : ", or give it a sorted type to sort"));
      }
    }
  }

  private void checkDeterministic(MethodTree method) {
    Set<Tree> scratch = new HashSet<>();
    for (Tree node : nodesOf(method)) {
      if (node instanceof VariableTree local) {
        scratch.add(local.getInitializer());
      }
      String remedy = NONDETERMINISTIC.get(callKey(node));
      if (remedy != null) {
        report(node, node + " differs each time, but every run of an update must agree", remedy);
      } else if (UNORDERED.contains(created(node)) && !scratch.contains(node)) {
        report(
            node,
            "The order of a " + created(node) + " does not survive being saved",
            "Use Linked" + created(node));
      }
    }
  }

  /** A method, and the methods of the actor that it surely calls. */
  private List<MethodTree> withHelpers(MethodTree first) {
    List<MethodTree> reached = new ArrayList<>(List.of(first));
    List<MethodTree> all = methodsOf((ClassTree) actor.getLeaf());
    for (int i = 0; i < reached.size(); i++) {
      for (Tree node : nodesOf(reached.get(i))) {
        if (node instanceof MethodInvocationTree call) {
          String name = call.getMethodSelect().toString().replaceFirst("^this\\.", "");
          List<MethodTree> named =
              all.stream().filter(method -> method.getName().contentEquals(name)).toList();
          if (named.size() == 1 && !reached.contains(named.getFirst())) {
            reached.add(named.getFirst());
          }
        }
      }
    }
    return reached;
  }

  private @Nullable String fieldChangedBy(Tree node, Set<String> locals) {
    if (node instanceof MethodInvocationTree call
        && call.getMethodSelect() instanceof MemberSelectTree select
        && MUTATORS.contains(select.getIdentifier().toString())) {
      String field = fieldUnder(select.getExpression(), locals);
      return state.get(field) instanceof ValueType.Container ? field : null;
    }
    return assignedBy(node) instanceof Tree place ? fieldUnder(place, locals) : null;
  }

  private static @Nullable Tree assignedBy(Tree node) {
    return switch (node) {
      case AssignmentTree assignment -> assignment.getVariable();
      case CompoundAssignmentTree assignment -> assignment.getVariable();
      case UnaryTree step when step.getKind().name().endsWith("CREMENT") -> step.getExpression();
      default -> null;
    };
  }

  private static Set<String> declaredIn(List<Tree> nodes) {
    return nodes.stream()
        .filter(VariableTree.class::isInstance)
        .map(node -> ((VariableTree) node).getName().toString())
        .collect(toSet());
  }

  /** The stored field that an expression such as {@code this.slots[3]} is part of. */
  private @Nullable String fieldUnder(Tree place, Set<String> locals) {
    String name =
        switch (place) {
          case IdentifierTree _ when !locals.contains(place.toString()) -> place.toString();
          case MemberSelectTree select when select.getExpression().toString().equals("this") ->
              select.getIdentifier().toString();
          case MemberSelectTree select -> fieldUnder(select.getExpression(), locals);
          case ArrayAccessTree element -> fieldUnder(element.getExpression(), locals);
          default -> null;
        };
    return state.containsKey(name) ? name : null;
  }

  private void report(Tree where, String problem, String remedy) {
    if (reported.add(where)) {
      mistakes.report(trees, new TreePath(actor, where), problem, remedy);
    }
  }

  /** Such as {@code Instant.now/0} or {@code new Random/0}; empty for other nodes. */
  private static String callKey(Tree node) {
    return switch (node) {
      case MethodInvocationTree call
          when call.getMethodSelect() instanceof MemberSelectTree select ->
          "%s.%s/%d"
              .formatted(
                  simpleName(select.getExpression()),
                  select.getIdentifier(),
                  call.getArguments().size());
      case NewClassTree creation -> "new " + created(node) + "/" + creation.getArguments().size();
      default -> "";
    };
  }

  /** The simple name of the class that a node instantiates; empty if it does not. */
  private static String created(@Nullable Tree node) {
    return switch (node) {
      case NewClassTree creation -> simpleName(creation.getIdentifier());
      case MemberReferenceTree reference
          when reference.getMode() == MemberReferenceTree.ReferenceMode.NEW ->
          simpleName(reference.getQualifierExpression());
      case null, default -> "";
    };
  }

  static String simpleName(Tree type) {
    String name = typeName(type);
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** A tree and all within it, each node before its children. */
  static List<Tree> nodesOf(@Nullable Tree root) {
    List<Tree> nodes = new ArrayList<>();
    new TreeScanner<Void, Void>() {
      @Override
      public Void scan(@Nullable Tree node, Void unused) {
        if (node != null) {
          nodes.add(node);
        }
        return super.scan(node, null);
      }
    }.scan(root, null);
    return nodes;
  }

  private static Map<String, String> nondeterministic() {
    Map<String, String> remedies = new HashMap<>();
    List.of("System.currentTimeMillis/0", "System.nanoTime/0", "Clock.systemUTC/0", "new Date/0")
        .forEach(call -> remedies.put(call, USE_TIME));
    List.of("Instant", "LocalDate", "LocalTime", "LocalDateTime", "ZonedDateTime", "OffsetDateTime")
        .forEach(type -> remedies.put(type + ".now/0", USE_TIME));
    List.of(
            "new Random/0",
            "new SecureRandom/0",
            "new SplittableRandom/0",
            "Math.random/0",
            "ThreadLocalRandom.current/0",
            "RandomGenerator.getDefault/0",
            "UUID.randomUUID/0",
            "Collections.shuffle/1")
        .forEach(call -> remedies.put(call, USE_RANDOM));
    return Map.copyOf(remedies);
  }
}
