package dev.tern.codegen;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
 * Finds a static table in which the objects of a class without source may keep their state. It
 * reads the bytecode of their methods, and of all that those call outside the JDK. A table counts
 * unless it is seen to be a constant.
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

  private final Elements elements;
  private final Types types;
  private final TypeElement stored;
  private final Map<ClassDesc, Optional<ClassModel>> classes = new HashMap<>();
  private final Set<String> called = new HashSet<>();
  private final List<MethodModel> reached = new ArrayList<>();

  private StaticTables(TypeElement stored, Elements elements, Types types) {
    this.stored = stored;
    this.elements = elements;
    this.types = types;
  }

  /** The first such table, as in {@code Pool.SLOTS}. */
  static Optional<String> usedBy(TypeElement type, Elements elements, Types types) {
    return CompiledConstructor.classOf(type, elements)
        .flatMap(new StaticTables(type, elements, types)::firstTableOf);
  }

  private Optional<String> firstTableOf(ClassModel type) {
    type.methods().stream()
        .filter(it -> !it.flags().has(AccessFlag.STATIC))
        .filter(it -> !it.methodName().equalsString("toString"))
        .forEach(reached::add);
    for (int next = 0; next < reached.size(); next++) {
      codeOf(reached.get(next)).forEach(this::followCalls);
    }
    return reachedCode()
        .filter(it -> it.opcode() == Opcode.GETSTATIC)
        .map(FieldInstruction.class::cast)
        .filter(this::isTable)
        .map(it -> it.owner().asSymbol().displayName() + "." + it.name())
        .findFirst();
  }

  private void followCalls(Instruction instruction) {
    if (instruction instanceof InvokeInstruction it) {
      reach(it.owner().asSymbol(), it.name().stringValue(), it.type().stringValue());
    } else if (instruction instanceof InvokeDynamicInstruction lambda) {
      for (var argument : lambda.bootstrapArgs()) {
        if (argument instanceof DirectMethodHandleDesc it) {
          reach(it.owner(), it.methodName(), it.lookupDescriptor());
        }
      }
    }
  }

  private void reach(ClassDesc owner, String name, String descriptor) {
    if (called.add(owner.descriptorString() + name + descriptor)
        && classOf(owner).orElse(null) instanceof ClassModel type) {
      type.methods().stream()
          .filter(it -> it.methodName().equalsString(name))
          .filter(it -> it.methodType().equalsString(descriptor))
          .findFirst()
          .ifPresentOrElse(
              reached::add,
              () -> type.superclass().ifPresent(it -> reach(it.asSymbol(), name, descriptor)));
    }
  }

  private boolean isTable(FieldInstruction field) {
    ClassDesc type = field.typeSymbol();
    if (type.isPrimitive()
        || !(classOf(field.owner().asSymbol()).orElse(null) instanceof ClassModel owner)) {
      return false;
    }
    if (type.isArray()) {
      return !field.name().stringValue().startsWith("$") && mayChange(type);
    }
    return !isFrozen(field, owner) && elementOf(type).filter(this::mayHoldStates).isPresent();
  }

  /**
   * An array of values is a constant if the code neither stores to one like it, nor gives it out.
   */
  private boolean mayChange(ClassDesc array) {
    ClassDesc element = array.componentType();
    TypeKind kind = TypeKind.from(element).asLoadable();
    return element.isArray()
        ? mayChange(element)
        : elementOf(element).filter(this::mayHoldStates).isPresent()
            || reached.stream().anyMatch(it -> it.methodTypeSymbol().returnType().equals(array))
            || reachedCode()
                .anyMatch(
                    it ->
                        it instanceof ArrayStoreInstruction store
                            && store.typeKind().asLoadable() == kind);
  }

  /** Whether it is final, and set to the result of {@code List.of} or the like. */
  private static boolean isFrozen(FieldInstruction field, ClassModel owner) {
    List<Instruction> code =
        owner.methods().stream()
            .filter(it -> it.methodName().equalsString("<clinit>"))
            .flatMap(StaticTables::codeOf)
            .toList();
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
                            .matches(FrozenComponents.FREEZERS + "|java.util.Map.ofEntries"));
  }

  private boolean mayHoldStates(TypeElement type) {
    return mayHoldStates(type, new HashSet<>(Set.of(stored)));
  }

  /** Whether an object of this class is a table, or may hold one. */
  private boolean mayHoldStates(TypeElement type, Set<TypeElement> met) {
    if (TypeReader.isFromJdk(type)) {
      return TABLES_OF_JDK.stream()
          .map(it -> types.erasure(elements.getTypeElement(it).asType()))
          .anyMatch(it -> types.isAssignable(types.erasure(type.asType()), it));
    }
    if (!met.add(type)
        || Set.of(ElementKind.ENUM, ElementKind.RECORD).contains(type.getKind())
        || type.getSimpleName().toString().matches("Log|.*Logger")) {
      return false;
    }
    return type.getModifiers().contains(Modifier.ABSTRACT)
        || Stream.concat(
                Stream.of(type.getSuperclass()),
                ElementFilter.fieldsIn(type.getEnclosedElements()).stream()
                    .filter(it -> !it.getModifiers().contains(Modifier.STATIC))
                    .map(Element::asType))
            .anyMatch(
                it ->
                    it instanceof ArrayType
                        || (types.asElement(it) instanceof TypeElement part
                            && mayHoldStates(part, met)));
  }

  private Stream<Instruction> reachedCode() {
    return reached.stream().flatMap(StaticTables::codeOf);
  }

  private static Stream<Instruction> codeOf(MethodModel method) {
    return method.code().stream()
        .flatMap(it -> it.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast);
  }

  /** Empty for a class of the JDK, or of Tern's API. */
  private Optional<ClassModel> classOf(ClassDesc type) {
    return classes.computeIfAbsent(
        type,
        _ ->
            elementOf(type)
                .filter(it -> !TypeReader.isFromJdk(it) && !StructModel.isOfTern(it))
                .flatMap(it -> CompiledConstructor.classOf(it, elements)));
  }

  private Optional<TypeElement> elementOf(ClassDesc type) {
    if (!type.isClassOrInterface()) {
      return Optional.empty();
    }
    String prefix = type.packageName().isEmpty() ? "" : type.packageName() + ".";
    return Optional.ofNullable(
        elements.getTypeElement(prefix + type.displayName().replace('$', '.')));
  }
}
