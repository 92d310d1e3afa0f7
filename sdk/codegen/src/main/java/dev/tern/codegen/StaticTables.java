package dev.tern.codegen;

import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import javax.lang.model.util.Types;

/**
 * Finds a static table in which the objects of a class without source may keep their state, in all
 * their {@link ReachedCode}. A table counts unless it is seen to be a constant.
 */
final class StaticTables {
  private static final List<String> TABLES_OF_JDK =
      List.of(
          "java.lang.Iterable",
          "java.lang.ThreadLocal",
          "java.lang.foreign.MemorySegment",
          "java.nio.Buffer",
          "java.util.BitSet",
          "java.util.Map",
          "java.util.concurrent.atomic.AtomicIntegerArray",
          "java.util.concurrent.atomic.AtomicLongArray",
          "java.util.concurrent.atomic.AtomicReference",
          "java.util.concurrent.atomic.AtomicReferenceArray");

  /** Anything may lie behind these. */
  private static final String OPAQUE_OF_JDK =
      "java\\.lang\\.(Object|Runnable|ref\\..*)|java\\.util\\.(Optional|function\\..*|concurrent\\.(Callable|.*Future))";

  private static final Set<ElementKind> VALUES = Set.of(ElementKind.ENUM, ElementKind.RECORD);

  private final Elements elements;
  private final Types types;
  private final TypeElement stored;
  private final ReachedCode code;

  private StaticTables(TypeElement stored, ReachedCode code, Elements elements, Types types) {
    this.stored = stored;
    this.code = code;
    this.elements = elements;
    this.types = types;
  }

  /** The first such table, or place at which one could hide, as words that follow the name. */
  static Optional<String> signIn(TypeElement type, Elements elements, Types types) {
    return CompiledConstructor.classOf(type, elements)
        .map(it -> new ReachedCode(it, elements))
        .flatMap(it -> new StaticTables(type, it, elements, types).firstTable().or(it::firstGap));
  }

  private Optional<String> firstTable() {
    return code.instructions()
        .filter(it -> it.opcode() == Opcode.GETSTATIC)
        .map(FieldInstruction.class::cast)
        .filter(this::isTable)
        .map(it -> "uses the static table " + it.owner().asSymbol().displayName() + "." + it.name())
        .findFirst();
  }

  private boolean isTable(FieldInstruction field) {
    ClassDesc type = field.typeSymbol();
    if (type.isPrimitive()
        || !(code.classOf(field.owner().asSymbol()).orElse(null) instanceof ClassModel owner)) {
      return false;
    }
    if (type.isArray()) {
      return !field.name().stringValue().startsWith("$") && mayChange(type);
    }
    return !isConstant(field, owner)
        && code.elementOf(type)
            .filter(it -> mayHoldStates(it) || isFilledValue(it, type, owner))
            .isPresent();
  }

  /** Whether an enum or a record has an array that may change, or a table that was made for it. */
  private boolean isFilledValue(TypeElement value, ClassDesc type, ClassModel owner) {
    if (!VALUES.contains(value.getKind())) {
      return false;
    }
    boolean makesTable =
        Stream.concat(
                code.madeBy(type, "<init>"), code.madeBy(owner.thisClass().asSymbol(), "<clinit>"))
            .anyMatch(this::mayHoldStates);
    return code.classOf(type).stream()
        .flatMap(it -> it.fields().stream())
        .filter(it -> !it.flags().has(AccessFlag.STATIC))
        .map(FieldModel::fieldTypeSymbol)
        .anyMatch(it -> it.isArray() ? mayChange(it) : makesTable && mayHoldStates(it));
  }

  /**
   * An array of values is a constant if the code neither stores to one like it, nor gives it out.
   */
  private boolean mayChange(ClassDesc array) {
    ClassDesc element = array.componentType();
    TypeKind kind = TypeKind.from(element).asLoadable();
    return element.isArray()
        ? mayChange(element)
        : mayHoldStates(element)
            || code.methods().stream()
                .anyMatch(it -> it.methodTypeSymbol().returnType().equals(array))
            || code.instructions()
                .anyMatch(
                    it ->
                        it instanceof ArrayStoreInstruction store
                            && store.typeKind().asLoadable() == kind);
  }

  /** Whether it is final, and set to a bare lock, or the result of {@code List.of} or the like. */
  private static boolean isConstant(FieldInstruction field, ClassModel owner) {
    List<Instruction> code = ReachedCode.codeOf(owner, "<clinit>").toList();
    return owner.fields().stream()
            .anyMatch(it -> it.fieldName().equals(field.name()) && it.flags().has(AccessFlag.FINAL))
        && IntStream.range(1, code.size())
            .anyMatch(
                at ->
                    code.get(at) instanceof FieldInstruction store
                        && store.opcode() == Opcode.PUTSTATIC
                        && store.name().equals(field.name())
                        && code.get(at - 1) instanceof InvokeInstruction call
                        && CompiledConstructor.nameOf(call)
                            .matches(
                                FrozenComponents.FREEZERS
                                    + "|java.util.Map.ofEntries|java.lang.Object.<init>"));
  }

  private boolean mayHoldStates(ClassDesc type) {
    return code.elementOf(type).filter(this::mayHoldStates).isPresent();
  }

  private boolean mayHoldStates(TypeElement type) {
    return mayHoldStates(type, new HashSet<>(Set.of(stored)));
  }

  /** Whether an object of this class is a table, or may hold one. */
  private boolean mayHoldStates(TypeElement type, Set<TypeElement> met) {
    if (TypeReader.isFromJdk(type)) {
      return type.getQualifiedName().toString().matches(OPAQUE_OF_JDK)
          || TABLES_OF_JDK.stream()
              .map(it -> types.erasure(elements.getTypeElement(it).asType()))
              .anyMatch(it -> types.isAssignable(types.erasure(type.asType()), it));
    }
    if (!met.add(type)
        || VALUES.contains(type.getKind())
        || ReachedCode.isLogger(type.getSimpleName())) {
      return false;
    }
    return type.getModifiers().contains(Modifier.ABSTRACT)
        || Stream.concat(
                Stream.of(type.getSuperclass())
                    .filter(it -> !it.toString().equals("java.lang.Object")),
                ElementFilter.fieldsIn(type.getEnclosedElements()).stream()
                    .filter(it -> !it.getModifiers().contains(Modifier.STATIC))
                    .map(Element::asType))
            .anyMatch(
                it ->
                    it instanceof ArrayType
                        || (types.asElement(it) instanceof TypeElement part
                            && mayHoldStates(part, met)));
  }
}
