package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.Trees;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Links;
import dev.tern.api.spi.codec.Shape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.AnnotatedConstruct;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.NestingKind;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import javax.lang.model.util.Types;
import org.jspecify.annotations.Nullable;

/** Decides how each type that one actor uses is encoded, or says why it cannot be. */
final class TypeReader {
  static final ValueType VOID = new ValueType.Primitive(TypeName.VOID);

  /** Stands in for a type that was reported, so that reading can go on to further mistakes. */
  private static final ValueType REPORTED = new ValueType.Boxed(TypeName.INT);

  private static final String SUPPORTED =
      "Use a primitive or its box, String, BigDecimal, BigInteger, a java.time value, UUID, BitSet, an array, an enum, a record, a plain class,"
          + " a sealed type, List, Deque, Set, Map or Optional; or list an Adapter for it in the actor's @Adapters";
  private static final String USE_OWN_TYPES =
      "Keep the data in a List, a Map or a record of your own, or list an Adapter for the class in the actor's @Adapters";
  private static final Map<String, Shape.Scalar> SCALARS =
      Stream.of(Shape.Scalar.values())
          .collect(Collectors.toMap(it -> it.javaClass().getName(), it -> it));

  /** Ends a type that would unfold for ever, through its own arguments or through adapters. */
  private static final int MAX_NESTING = 17;

  private final Elements elements;
  private final Types types;
  private final TypeElement actor;
  private final @Nullable Trees trees;
  private final CompileErrors mistakes;
  private final Map<TypeName, StructModel> structs = new LinkedHashMap<>();
  private final Set<TypeElement> namesChecked = new LinkedHashSet<>();
  private final HiddenState hiddenState;
  private final Subtypes subtypes;
  private final ListedAdapters adapters;
  private int nesting;

  /** The structs whose members are being read, the outermost first. */
  private final List<TypeElement> unfolding = new ArrayList<>();

  private List<ClassName> services = List.of();

  /** The innermost field, parameter or method of the sources that leads to what is being read. */
  private Element holder;

  /** Those of them that have been blamed for a library's class. Its first flaw is enough. */
  private final Set<Element> blamed = new HashSet<>();

  TypeReader(
      ProcessingEnvironment environment,
      @Nullable Trees trees,
      TypeElement actor,
      CompileErrors mistakes) {
    this.trees = trees;
    this.elements = environment.getElementUtils();
    this.types = environment.getTypeUtils();
    this.actor = actor;
    this.mistakes = mistakes;
    this.hiddenState = new HiddenState(environment, actor);
    this.holder = actor;
    this.subtypes = new Subtypes(types);
    this.adapters = new ListedAdapters(environment, actor, this::hasUsableConstructor, mistakes);
  }

  List<StructModel> structs() {
    return List.copyOf(structs.values());
  }

  /** Reads the type of a field or parameter. */
  ValueType read(Element variable) {
    return readAs(variable, variable.asType());
  }

  private ValueType readAs(Element variable, TypeMirror actual) {
    ValueType type = read(actual, variable);
    boolean plain = !(type instanceof ValueType.OrNull || type instanceof ValueType.Primitive);
    return plain && (isNullable(variable) || isNullable(variable.asType()))
        ? new ValueType.OrNull(type)
        : type;
  }

  /** Reads a type, and blames {@code where} if it is not supported. */
  ValueType read(TypeMirror type, Element where) {
    if (type.getKind().isPrimitive()) {
      return new ValueType.Primitive(primitive(type));
    }
    if (nesting == MAX_NESTING) {
      return unsupported(type, where, "It nests too deep, so put a record in between");
    }
    nesting++;
    Element outer = holder;
    holder = hiddenState.isFromLibrary(where) ? outer : where;
    ValueType value =
        switch (type.getKind()) {
          case ARRAY -> array((ArrayType) type, where);
          case DECLARED -> declared((DeclaredType) type, where);
          case WILDCARD, TYPEVAR -> unsupported(type, where, "Name one exact type");
          default -> unsupported(type, where, SUPPORTED);
        };
    holder = outer;
    nesting--;
    return isNullable(type) ? new ValueType.OrNull(value) : value;
  }

  private ValueType array(ArrayType type, Element where) {
    TypeMirror element = type.getComponentType();
    return element.getKind().isPrimitive()
        ? new ValueType.PackedArray(primitive(element))
        : new ValueType.ObjectArray(read(element, where));
  }

  private ValueType declared(DeclaredType type, Element where) {
    TypeElement element = (TypeElement) type.asElement();
    ClassName name = ClassName.get(element);
    String qualified = name.canonicalName();
    CollectionFamily family = CollectionFamily.of(qualified);
    if (adapters.choose(type).orElse(null) instanceof ListedAdapters.Choice choice) {
      return adapted(type, choice, where);
    } else if (name.isBoxedPrimitive()) {
      return new ValueType.Boxed(name.unbox());
    } else if (SCALARS.containsKey(qualified)) {
      return new ValueType.Scalar(name, SCALARS.get(qualified));
    } else if (family != null || qualified.equals("java.util.Optional")) {
      List<ValueType> arguments =
          type.getTypeArguments().stream().map(argument -> read(argument, where)).toList();
      if (arguments.isEmpty()) {
        return unsupported(type, where, "Give it type arguments");
      } else if (family == null) {
        return new ValueType.Maybe(arguments.getFirst());
      }
      checkKey(family, type.getTypeArguments().getFirst(), where);
      return new ValueType.Container(name, family, arguments);
    } else if (Set.of("java.util.HashMap", "java.util.HashSet").contains(qualified)) {
      return unsupported(
          type, where, "Its order differs between machines, so use Linked" + name.simpleName());
    } else if (!isVisible(element)) {
      return unsupported(
          type, where, "Make it public, or package-private in the actor's own package");
    } else if (element.getKind() == ElementKind.ENUM) {
      return enumeration(element);
    } else if (isFromJdk(element)) {
      return unsupported(type, where, remedyFor(qualified));
    }
    for (TypeMirror argument : type.getTypeArguments()) {
      if (argument.getKind() == TypeKind.WILDCARD) {
        return unsupported(type, where, "Name one exact type");
      } else if (isNullable(argument)) {
        return unsupported(
            type,
            where,
            "Put @Nullable on the fields of "
                + name.simpleName()
                + ", and not on its type argument");
      }
    }
    return Subtypes.isUnion(element) ? union(type, where) : struct(type, where);
  }

  private static String remedyFor(String jdkClass) {
    return switch (jdkClass) {
      case "java.util.Collection", "java.lang.Iterable" -> "Declare it as a List or a Set";
      case "java.util.Queue", "java.util.LinkedList", "java.util.Stack" ->
          "Declare it as a Deque, and make it an ArrayDeque";
      case "java.util.PriorityQueue" -> "Use a TreeSet or a TreeMap";
      case "java.util.Date", "java.util.Calendar" -> "Use an Instant or a ZonedDateTime";
      default -> SUPPORTED;
    };
  }

  private ValueType adapted(DeclaredType type, ListedAdapters.Choice choice, Element where) {
    var adapted =
        new ValueType.Adapted(
            TypeName.get(type),
            TypeName.get(choice.adapter()),
            read(choice.stored(), where).bare(),
            choice.isValue(),
            choice.adapter().getTypeArguments().stream().map(it -> read(it, where)).toList());
    return adapted.isValue() || adapted.canBeShared() || mistakes.any()
        ? adapted
        : unsupported(
            type,
            where,
            "If it never changes, let its adapter implement ValueAdapter. Otherwise have that store a record, an array or a collection");
  }

  private ValueType union(DeclaredType type, Element where) {
    TypeElement element = (TypeElement) type.asElement();
    boolean isFirstUse = namesChecked.add(element);
    Map<String, ValueType> variants = new LinkedHashMap<>();
    Set<Integer> ids = new HashSet<>();
    for (DeclaredType variant : subtypes.variantsOf(type)) {
      String name = StoredNames.of(variant.asElement());
      if (isFirstUse) {
        StoredNames.checkNotDropped(name, element, mistakes);
        if (!ids.add(Field.idOf(name))) {
          report(
              element,
              "Two variants of " + element.getSimpleName() + " would be stored as " + name,
              "Rename the newer one");
        }
      }
      variants.put(name, read(variant, where));
    }
    return new ValueType.Union(TypeName.get(type), variants, StoredNames.droppedBy(element));
  }

  private ValueType enumeration(TypeElement element) {
    List<? extends Element> declared =
        element.getEnclosedElements().stream()
            .filter(it -> it.getKind() == ElementKind.ENUM_CONSTANT)
            .toList();
    List<String> constants = declared.stream().map(StoredNames::of).toList();
    if (namesChecked.add(element)) {
      constants.forEach(it -> StoredNames.checkNotDropped(it, element, mistakes));
      if (Set.copyOf(constants).size() < constants.size()) {
        report(
            element,
            "Two constants of " + element.getSimpleName() + " would be stored under one name",
            "Rename the newer one");
      }
    }
    return new ValueType.Enumeration(
        ClassName.get(element),
        declared.stream().map(it -> it.getSimpleName().toString()).toList(),
        constants,
        StoredNames.droppedBy(element));
  }

  /** Reads the actor's own class, whose constructor takes these services. */
  void readActor(List<ClassName> injected) {
    services = injected;
    struct(types.getDeclaredType(actor), actor);
  }

  /** Reads a record or class, and all that its fields reach. */
  private ValueType struct(DeclaredType type, Element where) {
    TypeElement element = (TypeElement) type.asElement();
    TypeName name = TypeName.get(type);
    Set<Modifier> modifiers = element.getModifiers();
    boolean isRecord = element.getKind() == ElementKind.RECORD;
    if (modifiers.contains(Modifier.ABSTRACT) || element.getKind().isInterface()) {
      return unsupported(
          element.asType(), where, "Make it sealed, or use a concrete record or class");
    } else if (element.getTypeParameters().size() != type.getTypeArguments().size()) {
      return unsupported(
          element.asType(),
          where,
          element.equals(actor) ? "Remove its type parameters" : "Give it type arguments");
    } else if (Collections.frequency(unfolding, element) > MAX_NESTING
        || (mistakes.any() && unfolding.contains(element) && !structs.containsKey(name))) {
      return mistakes.any()
          ? REPORTED
          : unsupported(
              element.asType(), where, "Let it hold itself only with the same type arguments");
    } else if (element.getNestingKind() == NestingKind.MEMBER
        && !modifiers.contains(Modifier.STATIC)) {
      return unsupported(element.asType(), where, "Make the nested class static");
    } else if (!isRecord
        && !hasUsableConstructor(element)
        && !(where.equals(actor) && !services.isEmpty())) {
      report(
          where,
          element.getSimpleName() + " has no constructor without parameters that Tern can call",
          "Add one that is not private and throws nothing, and give fields their defaults there"
              + (where.equals(actor) ? "; or have only one, which takes only services" : ""));
      return REPORTED;
    }
    if (!structs.containsKey(name)) {
      // Entered before its members are read, as they may lead back to it.
      List<StructModel.Member> members = new ArrayList<>();
      StructModel model = new StructModel(element, name, members, new ArrayList<>());
      structs.put(name, model);
      int outerNesting = nesting;
      nesting = 0;
      unfolding.add(element);
      checkStoredWhole(element);
      if (isRecord) {
        element.getRecordComponents().forEach(part -> members.add(member(part, element, type)));
      } else {
        addFields(element, type, where, members);
      }
      new MigrationReader(this, model, mistakes).readAll();
      members.forEach(it -> StoredNames.checkNotDropped(it.storedName(), element, mistakes));
      checkIds(Stream.concat(members.stream(), model.migrated().stream()).toList(), element);
      unfolding.removeLast();
      nesting = outerNesting;
    }
    return new ValueType.Struct(name);
  }

  private void checkStoredWhole(TypeElement struct) {
    for (TypeElement owner = struct;
        owner != null && !isFromJdk(owner);
        owner = (TypeElement) types.asElement(owner.getSuperclass())) {
      if (hiddenState.signIn(owner).orElse(null) instanceof String sign) {
        blameHolder(
            "%s %s, so some of its state may not come back".formatted(owner, sign),
            "%s. If its plain fields hold all of its state, mark it @StoredWhole, or %s @StoredWhole(%s.class)"
                .formatted(USE_OWN_TYPES, actor.getSimpleName(), owner.getSimpleName()));
      }
    }
  }

  private void addFields(
      TypeElement owner, DeclaredType struct, Element where, List<StructModel.Member> members) {
    TypeElement parent = (TypeElement) types.asElement(owner.getSuperclass());
    if (parent.getSuperclass().getKind() != TypeKind.NONE) {
      if (isFromJdk(parent) || !isVisible(parent)) {
        report(
            where,
            "Tern cannot store what %s inherits from %s, used by %s"
                .formatted(owner.getSimpleName(), parent, where.getSimpleName()),
            "Keep it in a field instead of extending it");
      } else {
        addFields(parent, struct, where, members);
      }
    }
    for (VariableElement field : ElementFilter.fieldsIn(owner.getEnclosedElements())) {
      Set<Modifier> modifiers = field.getModifiers();
      if (!modifiers.contains(Modifier.STATIC) && !modifiers.contains(Modifier.TRANSIENT)) {
        members.add(member(field, owner, struct));
      }
    }
  }

  private StructModel.Member member(Element field, TypeElement owner, DeclaredType struct) {
    boolean isService = owner.equals(actor) && services.contains(TypeName.get(field.asType()));
    if (isService) {
      report(
          field,
          "The service " + field.getSimpleName() + " would be saved as state",
          "Make it transient");
    }
    ValueType type = isService ? REPORTED : readAs(field, subtypes.typeOf(field, struct));
    boolean isFinal =
        field.getKind() == ElementKind.FIELD && field.getModifiers().contains(Modifier.FINAL);
    if (isFinal && !(type instanceof ValueType.Container) && !type.equals(REPORTED)) {
      report(
          field,
          "Tern cannot restore the final field " + field.getSimpleName(),
          "Remove final, which suits only the JDK's collections, or make it static if it is a constant");
    }
    return new StructModel.Member(
        field.getSimpleName().toString(),
        StoredNames.of(field),
        isFinal ? asInitialized(type, field) : type,
        ClassName.get(owner),
        TypeName.get(types.erasure(field.asType())),
        isFinal,
        trees != null
            && type.bare() instanceof ValueType.Container
            && FrozenComponents.includes(field, trees, elements),
        trees != null && trees.getTree(field) != null,
        isFinal && !startsAsNew(field));
  }

  private boolean startsAsNew(Element field) {
    return StructModel.isOfTern(field)
        || (trees != null
            && trees.getTree(field) instanceof VariableTree declaration
            && (declaration.getInitializer() instanceof NewClassTree
                || CollectionFamily.SET
                    .madeBy(String.valueOf(declaration.getInitializer()))
                    .ofEnum()));
  }

  /**
   * A final {@code Map} or {@code Set} that starts as an {@code EnumMap} or {@code EnumSet} is one.
   */
  private ValueType asInitialized(ValueType type, Element field) {
    if (type instanceof ValueType.Container it
        && it.arguments().getFirst() instanceof ValueType.Enumeration
        && trees != null
        && trees.getTree(field) instanceof VariableTree declaration) {
      return new ValueType.Container(
          it.type(),
          it.family().madeBy(String.valueOf(declaration.getInitializer())),
          it.arguments());
    }
    return type;
  }

  private void checkIds(List<StructModel.Member> members, TypeElement struct) {
    Map<Integer, String> byId = new HashMap<>();
    byId.put(Field.idIn(Links.FIELD.tag()), Links.FIELD.name());
    byId.put(Field.idOf(Shape.Struct.VARIANT_KEY), "(the name of a variant)");
    byId.put(Field.idIn(Field.LEFT_OUT.tag()), Field.LEFT_OUT.name());
    for (StructModel.Member member : members) {
      String other = byId.put(Field.idOf(member.storedName()), member.name());
      if (other != null) {
        report(
            struct,
            "The fields " + other + " and " + member.name() + " would be stored under one id",
            "Rename the newer one");
      }
    }
  }

  private void checkKey(CollectionFamily family, TypeMirror key, Element where) {
    TypeMirror comparable = types.erasure(elements.getTypeElement("java.lang.Comparable").asType());
    if (family.sorted() && !types.isAssignable(key, comparable)) {
      report(
          where,
          "A sorted collection is restored in natural order, which " + key + " lacks",
          "Make it implement Comparable");
    }
  }

  private boolean hasUsableConstructor(TypeElement element) {
    return ElementFilter.constructorsIn(element.getEnclosedElements()).stream()
        .anyMatch(
            each ->
                each.getParameters().isEmpty()
                    && each.getThrownTypes().isEmpty()
                    && isVisible(each));
  }

  /** Whether generated code, which lives in the actor's package, may name the element. */
  boolean isVisible(Element element) {
    boolean samePackage = elements.getPackageOf(element).equals(elements.getPackageOf(actor));
    for (Element at = element; at.getKind() != ElementKind.PACKAGE; at = at.getEnclosingElement()) {
      Set<Modifier> modifiers = at.getModifiers();
      if (samePackage
          ? modifiers.contains(Modifier.PRIVATE)
          : !modifiers.contains(Modifier.PUBLIC)) {
        return false;
      }
    }
    return true;
  }

  static boolean isFromJdk(TypeElement element) {
    String name = element.getQualifiedName().toString();
    return Stream.of("java.", "javax.", "jdk.").anyMatch(name::startsWith);
  }

  private static boolean isNullable(AnnotatedConstruct annotated) {
    return annotated.getAnnotationMirrors().stream()
        .anyMatch(
            each -> each.getAnnotationType().asElement().getSimpleName().contentEquals("Nullable"));
  }

  private TypeName primitive(TypeMirror type) {
    return TypeName.get(types.getPrimitiveType(type.getKind()));
  }

  private void report(Element where, String problem, String remedy) {
    if (hiddenState.isFromLibrary(where)) {
      Element owner = where instanceof TypeElement ? where : where.getEnclosingElement();
      blameHolder("in %s, %s".formatted(owner, problem), remedy + ". Or else: " + USE_OWN_TYPES);
    } else {
      mistakes.report(where, problem, remedy);
    }
  }

  private void blameHolder(String problem, String remedy) {
    if (blamed.add(holder)) {
      mistakes.report(
          holder,
          "Tern cannot save %s whole: %s".formatted(holder.getSimpleName(), problem),
          remedy);
    }
  }

  private ValueType unsupported(TypeMirror type, Element where, String remedy) {
    report(
        where, "Tern cannot encode %s, used by %s".formatted(type, where.getSimpleName()), remedy);
    return REPORTED;
  }
}
