package dev.tern.codegen;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.ImportTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/**
 * All the application code that an actor's state and arguments can lead to.
 *
 * <p>A processor sees method bodies before they have types. But while every value is either the
 * JDK's or of a type in this world, a call by some name can only reach the JDK or the methods of
 * that name here, and that is enough to reason with. Names that let other values in are foreign.
 */
final class ClosedWorld {
  /** A method, and the class that declares it. */
  record Body(MethodTree method, ClassTree owner) {}

  private static final Set<String> CALLED_UNSEEN = Set.of("equals", "hashCode", "toString");
  private static final Set<String> ROOTS = Set.of("java.lang.Object", "java.lang.Record");
  private static final Set<String> TRUSTED_CLASSES =
      Set.of(
          ("Rejected IllegalArgumentException IllegalStateException Math System Objects Arrays"
                  + " String Boolean Byte Short Character Integer Long Float Double Optional"
                  + " Instant Duration List Set Map Comparator ArrayList ArrayDeque LinkedHashSet"
                  + " LinkedHashMap TreeSet TreeMap")
              .split(" "));

  private final Trees trees;
  private final Elements elements;
  private final Collection<TypeElement> types;
  private final Map<String, List<Body>> methods = new HashMap<>();
  private final Set<String> fields = new HashSet<>();
  private final Set<String> typeNames = new HashSet<>();
  private final Set<String> plainRecords = new HashSet<>();
  private final Set<String> foreign = new HashSet<>();

  private ClosedWorld(Trees trees, Elements elements, Collection<TypeElement> types) {
    this.trees = trees;
    this.elements = elements;
    this.types = types;
  }

  /** The world of these types, unless the JDK could run code of theirs that no call names. */
  static Optional<ClosedWorld> of(Trees trees, Elements elements, Collection<TypeElement> types) {
    ClosedWorld world = new ClosedWorld(trees, elements, types);
    return types.stream().allMatch(world::admit) ? Optional.of(world) : Optional.empty();
  }

  List<Body> methodsNamed(String name) {
    return methods.getOrDefault(name, List.of());
  }

  boolean isField(String name) {
    return fields.contains(name);
  }

  boolean isForeign(String name) {
    return foreign.contains(name);
  }

  boolean isType(String name) {
    return !isForeign(name) && (typeNames.contains(name) || TRUSTED_CLASSES.contains(name));
  }

  /** Whether {@code new name(...)} runs none of the application's code. */
  boolean constructsQuietly(String name) {
    return isType(name) && (plainRecords.contains(name) || !typeNames.contains(name));
  }

  private boolean admit(TypeElement type) {
    TreePath path = trees.getPath(type);
    boolean isEnum = type.getKind() == ElementKind.ENUM;
    if (path == null
        || !type.getInterfaces().isEmpty()
        || !(isEnum || ROOTS.contains(type.getSuperclass().toString()))
        || type.getModifiers()
            .contains(Modifier.SEALED) // As is an enum whose constants have bodies.
        || !typeNames.add(type.getSimpleName().toString())) {
      return false;
    }
    for (Element at = type; at instanceof TypeElement scope; at = at.getEnclosingElement()) {
      elements.getAllMembers(scope).forEach(this::noteName);
    }
    elements.getPackageOf(type).getEnclosedElements().forEach(this::noteName);
    return path.getCompilationUnit().getImports().stream().allMatch(this::admitImport)
        && admitMethods(type, (ClassTree) path.getLeaf());
  }

  private boolean admitMethods(TypeElement type, ClassTree tree) {
    Set<String> calledUnseen = new HashSet<>(CALLED_UNSEEN);
    type.getRecordComponents().forEach(part -> calledUnseen.add(part.getSimpleName().toString()));
    for (MethodTree method : SourceChecks.methodsOf(tree)) {
      String name = method.getName().toString();
      if (calledUnseen.contains(name)) {
        return false;
      }
      methods.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Body(method, tree));
    }
    if (type.getKind() == ElementKind.RECORD
        && ElementFilter.constructorsIn(type.getEnclosedElements()).stream()
            .allMatch(this::isImplicit)) {
      plainRecords.add(type.getSimpleName().toString());
    }
    return true;
  }

  private boolean isImplicit(ExecutableElement constructor) {
    return elements.getOrigin(constructor) == Elements.Origin.MANDATED;
  }

  private boolean admitImport(ImportTree line) {
    String imported = line.getQualifiedIdentifier().toString();
    if (imported.startsWith("java.") || imported.startsWith("dev.tern.api.")) {
      return true;
    }
    TypeElement type = line.isStatic() ? null : elements.getTypeElement(imported);
    if (type != null) {
      noteName(type);
    } else {
      foreign.add(imported.substring(imported.lastIndexOf('.') + 1));
    }
    return !imported.endsWith("*");
  }

  private void noteName(Element element) {
    String name = element.getSimpleName().toString();
    if (element instanceof VariableElement field) {
      fields.add(name);
      if (!holdsKnownValues(field)) {
        foreign.add(name);
      }
    } else if (element instanceof TypeElement type && !types.contains(type)) {
      foreign.add(name);
    }
  }

  private boolean holdsKnownValues(VariableElement field) {
    TypeMirror type = field.asType();
    TypeMirror content = type instanceof ArrayType array ? array.getComponentType() : type;
    if (content.getKind().isPrimitive() || content.toString().equals("java.lang.String")) {
      return true;
    }
    Element owner = field.getEnclosingElement();
    boolean stored =
        owner.getKind() != ElementKind.ENUM
            && !field.getModifiers().contains(Modifier.STATIC)
            && !field.getModifiers().contains(Modifier.TRANSIENT);
    return types.contains(owner) && (stored || field.getKind() == ElementKind.ENUM_CONSTANT);
  }
}
