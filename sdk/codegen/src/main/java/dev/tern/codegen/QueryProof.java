package dev.tern.codegen;

import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import dev.tern.api.spi.ActorMethod;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a query changes nothing that is stored, so that it may share its object with the
 * next. Bodies have no types yet. But a query that keeps to its arguments and to {@link
 * KnownFields} meets only the JDK's values and the classes that Tern encodes, so a name says
 * enough: every method of that name in those classes must pass {@link ReadingBody}.
 */
final class QueryProof {
  /** What the JDK calls by itself. */
  private static final List<String> CALLBACKS =
      List.of("equals", "hashCode", "toString", "compareTo", "compare", "iterator");

  /** Of these it calls no others. */
  private static final Set<String> ROOTS =
      Set.of("java.lang.Object", "java.lang.Record", "java.lang.Enum");

  /**
   * Queries, by their names.
   *
   * @param onlyReading those for which this proof holds, or a {@link ValuesOnlyProof} does
   * @param timeless those of which it has read all the code, and found no clock and no chance
   */
  record Proved(Set<String> onlyReading, Set<String> timeless) {}

  private final Trees trees;
  private final Elements elements;
  private final Set<TypeElement> classes = new LinkedHashSet<>();
  private final Set<String> stored = new HashSet<>();

  /** The actor's fields that may hold an object of any class. */
  private final Set<String> unknown;

  /** Whether the query at hand may give another result on the same state. */
  private boolean mayVary;

  private QueryProof(Trees trees, Elements elements, Set<String> unknown) {
    this.unknown = unknown;
    this.trees = trees;
    this.elements = elements;
  }

  /**
   * Tries each query.
   *
   * @param unproved is told each that may change the state, and the place that stands in its way
   */
  static Proved proved(
      Trees trees,
      Elements elements,
      TypeElement actor,
      List<StructModel> structs,
      List<ActorModel.Method> methods,
      BiConsumer<String, TreePath> unproved) {
    QueryProof proof =
        new QueryProof(trees, elements, new KnownFields(trees, elements, structs).unknownOf(actor));
    for (StructModel struct : structs) {
      proof.classes.add(struct.element());
      for (StructModel.Member member : struct.members()) {
        proof.stored.add(member.owner().canonicalName() + "." + member.name());
        proof.addEnums(member.type());
      }
    }
    methods.forEach(method -> method.parameters().forEach(it -> proof.addEnums(it.type())));
    Mutability types = new Mutability(structs);
    Set<String> values =
        structs.getFirst().members().stream()
            .filter(it -> !types.isMutable(it.type()) && !types.runsAdapter(it.type()))
            .map(it -> it.owner().canonicalName() + "." + it.name())
            .collect(Collectors.toSet());
    Set<String> proved = new HashSet<>();
    Set<String> timeless = new HashSet<>();
    for (ActorModel.Method method : methods) {
      if (method.kind() == ActorMethod.Kind.QUERY) {
        proof.mayVary = false;
        TreePath obstacle = proof.obstacleTo(method, actor, types);
        if (obstacle == null && !proof.mayVary) {
          timeless.add(method.name());
        }
        if (obstacle == null
            || ValuesOnlyProof.holds(
                trees, proof.membersOf(actor).toList(), values, method.name())) {
          proved.add(method.name());
        } else {
          unproved.accept(method.name(), obstacle);
        }
      }
    }
    return new Proved(proved, timeless);
  }

  private void addEnums(ValueType type) {
    if (type.bare() instanceof ValueType.Enumeration it) {
      classes.add(elements.getTypeElement(it.type().canonicalName()));
    }
    type.contents().forEach(this::addEnums);
  }

  private @Nullable TreePath obstacleTo(
      ActorModel.Method query, TypeElement actor, Mutability types) {
    Element opaque = classes.stream().filter(this::hidesCode).findFirst().orElse(null);
    if (opaque != null
        || query.parameters().stream().anyMatch(it -> types.runsAdapter(it.type()))) {
      return Stream.concat(Stream.ofNullable(opaque), methodsNamed(query.name()))
          .map(trees::getPath)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(trees.getPath(actor));
    }
    Deque<String> called = new ArrayDeque<>(CALLBACKS);
    called.add(query.name());
    classes.stream().filter(it -> !isOfJdk(it)).flatMap(this::callbacksOf).forEach(called::add);
    // Encoding the result calls these.
    for (ExecutableElement accessor : classes.stream().flatMap(this::accessorsOf).toList()) {
      if (obstacleIn(accessor, actor, called) instanceof TreePath obstacle) {
        return obstacle;
      }
    }
    Set<String> seen = new HashSet<>();
    while (!called.isEmpty()) {
      String name = called.remove();
      mayVary |= name.equals("now") || name.equals("random") || name.equals("restoreEra");
      for (ExecutableElement method :
          seen.add(name) ? methodsNamed(name).toList() : List.<ExecutableElement>of()) {
        if (obstacleIn(method, actor, called) instanceof TreePath obstacle) {
          return obstacle;
        }
      }
    }
    return null;
  }

  private Stream<ExecutableElement> accessorsOf(TypeElement type) {
    return type.getRecordComponents().stream()
        .flatMap(it -> methodsNamed(it.getSimpleName().toString()))
        .filter(it -> it.getEnclosingElement().equals(type));
  }

  /** A library's class has no source, and the bodies of an enum's constants are no members. */
  private boolean hidesCode(TypeElement type) {
    return !isOfJdk(type)
        && (trees.getTree(type) == null || type.getModifiers().contains(Modifier.SEALED));
  }

  /**
   * The JDK may call whatever its own types declare, as a stream does a stored predicate's test.
   */
  private Stream<String> callbacksOf(TypeElement type) {
    Stream<String> own =
        isOfJdk(type) && !ROOTS.contains(type.getQualifiedName().toString())
            ? ElementFilter.methodsIn(type.getEnclosedElements()).stream()
                .map(it -> it.getSimpleName().toString())
            : Stream.of();
    return Stream.concat(
        own,
        Stream.concat(Stream.of(type.getSuperclass()), type.getInterfaces().stream())
            .filter(it -> it.getKind() == TypeKind.DECLARED)
            .flatMap(it -> callbacksOf((TypeElement) ((DeclaredType) it).asElement())));
  }

  private @Nullable TreePath obstacleIn(
      ExecutableElement method, TypeElement actor, Deque<String> called) {
    if (trees.getTree(method) instanceof MethodTree tree) {
      Tree obstacle =
          new ReadingBody(this, new PureHelpers(trees, elements, method), method, tree, called::add)
              .obstacle();
      return obstacle == null ? null : TreePath.getPath(trees.getPath(method), obstacle);
    }
    // What the compiler gives a record or an enum.
    return trees.getTree(method.getEnclosingElement()) != null ? null : trees.getPath(actor);
  }

  /** Says that the query calls code which sees no state, but may read a clock. */
  void callsUnreadCode() {
    mayVary = true;
  }

  /** Whether the actor as a whole may be handed to the JDK, or to a codec. */
  boolean knowsAllFields() {
    return unknown.isEmpty();
  }

  boolean declaresMethod(String name) {
    return methodsNamed(name).findAny().isPresent();
  }

  /**
   * Whether a bare name means methods that the proof reads. The nearest class that has one of that
   * name decides, and with none it is imported.
   */
  boolean knowsCallee(Element caller, String name) {
    if (!(caller.getEnclosingElement() instanceof TypeElement around)) {
      return false;
    }
    List<ExecutableElement> meant =
        ElementFilter.methodsIn(elements.getAllMembers(around)).stream()
            .filter(it -> it.getSimpleName().contentEquals(name))
            .toList();
    return meant.isEmpty()
        ? knowsCallee(around, name)
        : methodsNamed(name).toList().containsAll(meant);
  }

  boolean declaresField(String name) {
    return !fieldsNamed(name).isEmpty();
  }

  /** Whether all fields of this name are constant, or stored and hold no unknown object. */
  boolean isPlainField(String name) {
    return declaresField(name)
        && !unknown.contains(name)
        && ElementFilter.fieldsIn(fieldsNamed(name)).stream()
            .allMatch(
                it ->
                    it.getConstantValue() != null
                        || stored.contains(it.getEnclosingElement() + "." + name));
  }

  boolean isEncoded(String simpleName) {
    return classes.stream().anyMatch(it -> it.getSimpleName().contentEquals(simpleName));
  }

  /** Whether to make one runs none of the application's code. */
  boolean isPlainRecord(String simpleName) {
    return isEncoded(simpleName)
        && classes.stream()
            .filter(it -> it.getSimpleName().contentEquals(simpleName))
            .allMatch(
                type ->
                    !type.getRecordComponents().isEmpty()
                        && ElementFilter.constructorsIn(type.getEnclosedElements()).stream()
                            .allMatch(it -> elements.getOrigin(it) == Elements.Origin.MANDATED));
  }

  private Stream<ExecutableElement> methodsNamed(String name) {
    return ElementFilter.methodsIn(membersNamed(name).toList()).stream();
  }

  private List<? extends Element> fieldsNamed(String name) {
    return ElementFilter.fieldsIn(membersNamed(name).toList());
  }

  private Stream<? extends Element> membersNamed(String name) {
    return classes.stream()
        .flatMap(this::membersOf)
        .filter(it -> it.getSimpleName().contentEquals(name) && !isOfJdk(it));
  }

  /** With those of its superclasses that are private or overridden, which their code can reach. */
  private Stream<? extends Element> membersOf(TypeElement type) {
    return Stream.concat(
        elements.getAllMembers(type).stream(),
        type.getSuperclass() instanceof DeclaredType parent
            ? membersOf((TypeElement) parent.asElement())
            : Stream.empty());
  }

  /** Tern's own classes count as the JDK's. */
  private boolean isOfJdk(Element element) {
    return elements.getPackageOf(element).getQualifiedName().toString().startsWith("java.")
        || StructModel.isOfTern(element);
  }
}
