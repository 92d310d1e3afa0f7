package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ParameterizedTypeTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.Trees;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.lang.model.element.Element;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/**
 * Tells of which stored fields the class of every object is known, at any depth. Into any other, an
 * update may put something that changes when it is read: a subclass, a collection of its own, or a
 * map in order of access.
 */
final class KnownFields {
  private static final Set<String> PLAIN =
      Set.of(
          "ArrayList",
          "LinkedList",
          "ArrayDeque",
          "LinkedHashSet",
          "TreeSet",
          "LinkedHashMap",
          "TreeMap",
          "EnumMap");

  private final Trees trees;
  private final Elements elements;
  private final Map<TypeName, StructModel> structs;

  KnownFields(Trees trees, Elements elements, List<StructModel> structs) {
    this.trees = trees;
    this.elements = elements;
    this.structs = structs.stream().collect(Collectors.toMap(StructModel::name, it -> it));
  }

  /** The names of an actor's other fields. */
  Set<String> unknownOf(TypeElement actor) {
    return membersOf(ClassName.get(actor)).stream()
        .filter(it -> !isKnown(it, new HashSet<>()))
        .map(StructModel.Member::name)
        .collect(Collectors.toSet());
  }

  private List<StructModel.Member> membersOf(TypeName type) {
    return structs.get(type) instanceof StructModel it ? it.members() : List.of();
  }

  private boolean isKnown(StructModel.Member member, Set<TypeName> seen) {
    return member.type() instanceof ValueType.Container it
        ? (it.family() == CollectionFamily.ENUM_SET || staysPlain(member))
            && it.arguments().stream().allMatch(part -> isKnown(part, seen))
        : isKnown(member.type(), seen);
  }

  private boolean isKnown(ValueType type, Set<TypeName> seen) {
    return switch (type) {
      case ValueType.OrNull(ValueType value) -> isKnown(value, seen);
      case ValueType.Maybe(ValueType value) -> isKnown(value, seen);
      case ValueType.Container _ -> false;
      case ValueType.Adapted it -> it.isBuiltIn();
      case ValueType.Union _, ValueType.ObjectArray _ ->
          type.contents().stream().allMatch(it -> isKnown(it, seen));
      case ValueType.Struct(TypeName name) ->
          !seen.add(name)
              || (isFinal(structs.get(name).element())
                  && membersOf(name).stream().allMatch(it -> isKnown(it, seen)));
      case ValueType.Primitive _,
          ValueType.Boxed _,
          ValueType.PackedArray _,
          ValueType.Scalar _,
          ValueType.Enumeration _ ->
          true;
    };
  }

  private boolean staysPlain(StructModel.Member member) {
    TypeElement owner = elements.getTypeElement(member.owner().canonicalName());
    return StructModel.isOfTern(owner)
        || ElementFilter.fieldsIn(owner.getEnclosedElements()).stream()
            .filter(it -> it.getSimpleName().contentEquals(member.name()))
            .anyMatch(this::staysPlain);
  }

  /** It takes a third argument to make a map that is in order of access. */
  private boolean staysPlain(VariableElement field) {
    return isFinal(field)
        && trees.getTree(field) instanceof VariableTree declared
        && declared.getInitializer() instanceof NewClassTree creation
        && creation.getArguments().size() < 3
        && creation.getClassBody() == null
        && creation.getIdentifier() instanceof ParameterizedTypeTree generic
        && namesPlainClass(generic.getType().toString(), field);
  }

  /** Initializers have no types yet, and the application may have a class of the same name. */
  private boolean namesPlainClass(String name, VariableElement where) {
    if (!PLAIN.contains(name)) {
      return PLAIN.stream().anyMatch(it -> name.equals("java.util." + it));
    }
    for (Element at = where.getEnclosingElement();
        at instanceof TypeElement type;
        at = at.getEnclosingElement()) {
      if (elements.getAllMembers(type).stream()
          .anyMatch(it -> it.getSimpleName().contentEquals(name))) {
        return false;
      }
    }
    List<String> imports =
        trees.getPath(where).getCompilationUnit().getImports().stream()
            .map(it -> it.getQualifiedIdentifier().toString())
            .toList();
    return imports.contains("java.util." + name)
        || (imports.contains("java.util.*")
            && imports.stream().noneMatch(it -> it.endsWith("." + name))
            && elements.getPackageOf(where).getEnclosedElements().stream()
                .noneMatch(it -> it.getSimpleName().contentEquals(name)));
  }

  private static boolean isFinal(Element element) {
    return element.getModifiers().contains(Modifier.FINAL);
  }
}
