package dev.tern.codegen;

import static javax.lang.model.element.Modifier.FINAL;
import static javax.lang.model.element.Modifier.PRIVATE;
import static javax.lang.model.element.Modifier.STATIC;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Dropped;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.AddedValues;
import dev.tern.api.spi.codec.CollectionCheck;
import dev.tern.api.spi.codec.CompoundCodec;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.StructMigration;
import dev.tern.api.spi.codec.Structs;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.codegen.StructModel.Member;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.lang.model.SourceVersion;

/** Writes the codec of one record or class. */
final class StructWriter {
  private final StructModel struct;
  private final Constants constants;
  private final Mutability mutability;
  private final TypeName name;
  private final boolean injected;
  private final Map<Member, CodeBlock> fields = new HashMap<>();
  private final Map<Member, CodeBlock> handles = new HashMap<>();

  /** An {@code injected} class cannot be made here, and is read into an object that is given. */
  StructWriter(StructModel struct, Constants constants, Mutability mutability, boolean injected) {
    this.mutability = mutability;
    this.injected = injected;
    this.struct = struct;
    this.constants = constants;
    this.name = struct.name();
    struct.members().forEach(this::declareConstants);
    struct
        .migrated()
        .forEach(old -> declareField(old, CodeBlock.of(".migratingTo($S)", targetsOf(old))));
  }

  TypeSpec write() {
    return TypeSpec.classBuilder(constants.codecClass(name))
        .addModifiers(PRIVATE, STATIC, FINAL)
        .addSuperinterface(ParameterizedTypeName.get(ClassName.get(CompoundCodec.class), name))
        .addMethod(
            TypeWriter.override("revision", TypeName.INT)
                .addStatement("return $L", CompoundCodec.REVISION)
                .build())
        .addMethod(shapeMethod())
        .addMethod(writeMethod())
        .addMethod(readMethod())
        .addMethods(checkMethods())
        .addMethods(struct.migrations().isEmpty() ? List.of() : List.of(migratedMethod()))
        .build();
  }

  private void declareField(Member member, CodeBlock suffix) {
    CodeBlock field =
        CodeBlock.of(
            "$T.of($S, $S, $S, $L.shape())$L",
            Field.class,
            struct.rawName().simpleName(),
            member.name(),
            member.storedName(),
            codec(member),
            suffix);
    fields.put(member, constants.declare(ClassName.get(Field.class), label(member), field));
  }

  private void declareConstants(Member member) {
    declareField(member, CodeBlock.of(""));
    CodeBlock handle =
        CodeBlock.of(
            "$T.handle($T.lookup(), $T.class, $S, $T.class)",
            Structs.class,
            MethodHandles.class,
            member.owner(),
            member.name(),
            member.erased());
    handles.put(
        member,
        constants.declare(ClassName.get(VarHandle.class), label(member) + "_handle", handle));
  }

  private String label(Member member) {
    return ValueType.wordFor(name) + "_" + member.name();
  }

  private String targetsOf(Member old) {
    return struct.migrations().stream()
        .filter(it -> it.sources().contains(old))
        .map(it -> it.target().storedName())
        .sorted()
        .collect(Collectors.joining(","));
  }

  private MethodSpec migratedMethod() {
    return TypeWriter.override("migrated", ParameterizedTypeName.get(List.class, Field.class))
        .addStatement(
            "return $T.of($L)",
            List.class,
            struct.migrated().stream().map(fields::get).collect(CodeBlock.joining(",$W")))
        .build();
  }

  private MethodSpec shapeMethod() {
    return TypeWriter.override("shape", TypeName.get(Shape.class))
        .addStatement(
            "return new $T($S, () -> $T.of($L),$W$L, $L, this)",
            Shape.Struct.class,
            ValueType.wordFor(name),
            List.class,
            struct.members().stream().map(fields::get).collect(CodeBlock.joining(",$W")),
            StoredNames.literal(StoredNames.droppedBy(struct.element())),
            !struct.isRecord())
        .build();
  }

  private MethodSpec writeMethod() {
    MethodSpec.Builder method =
        TypeWriter.override("write", TypeName.VOID)
            .addParameter(name, "value")
            .addParameter(Output.class, "out")
            .addParameter(int.class, "depth")
            .addStatement(
                "$T.place(value, this, $L, out)",
                Structs.class,
                mutability.isMutable(new ValueType.Struct(name)))
            .beginControlFlow(
                "if ($T.begin(value, $T.class, $L, out, depth$L))",
                Structs.class,
                struct.rawName(),
                struct.members().size() + struct.migrated().size(),
                idsOfDropped());
    for (Member old : struct.migrated()) {
      method.addStatement("$T.writeMark($L, out)", Migrations.class, fields.get(old));
    }
    for (Member member : struct.storedOrder()) {
      method
          .addStatement("$L.writeHeader(out)", fields.get(member))
          .addStatement(
              "$L.$L($L, out, depth + 1)",
              codec(member),
              struct.keepsClassOf(member) ? "writeForRefill" : "write",
              get(member));
    }
    return method.endControlFlow().build();
  }

  private String idsOfDropped() {
    return StoredNames.droppedBy(struct.element()).stream()
        .filter(SourceVersion::isIdentifier)
        .filter(it -> struct.migrated().stream().noneMatch(old -> old.storedName().equals(it)))
        .map(it -> ", " + Field.idOf(it))
        .distinct()
        .collect(Collectors.joining());
  }

  private List<MethodSpec> checkMethods() {
    List<CodeBlock> checks =
        struct.storedOrder().stream()
            .filter(member -> mutability.needsCheck(member, struct))
            .map(this::check)
            .toList();
    if (checks.isEmpty()) {
      return List.of();
    }
    return List.of(
        TypeWriter.override("isAsLoaded", TypeName.BOOLEAN)
            .addParameter(name, "value")
            .addParameter(CollectionCheck.class, "check")
            .addParameter(int.class, "depth")
            .addStatement(
                "return value == null$W|| (check.visit(depth)$W&& $L)",
                CodeBlock.join(checks, "$W&& "))
            .build(),
        TypeWriter.override("isAlwaysAsLoaded", TypeName.BOOLEAN)
            .addStatement("return false")
            .build());
  }

  private CodeBlock check(Member member) {
    boolean classComesBack = struct.keepsClassOf(member) || member.frozen();
    CodeBlock classes =
        CodeBlock.of(
            "$L.$L($L, check, depth + 1)",
            classComesBack ? constants.codec(member.type().bare()) : codec(member),
            classComesBack ? "holdsAsLoaded" : "isAsLoaded",
            field(member));
    return mutability.hasChangeableKeys(member.type())
        ? CodeBlock.of("$L$W&& $T.findsKeys($L)", classes, CollectionCheck.class, field(member))
        : classes;
  }

  private MethodSpec readMethod() {
    MethodSpec.Builder method =
        TypeWriter.override("readInto", name)
            .addParameter(name, "target")
            .addParameter(Input.class, "in")
            .addParameter(int.class, "depth");
    method
        .addStatement("int left = $T.begin(in, depth)", Structs.class)
        .beginControlFlow("if (left == $T.NULL)", Sizes.class)
        .addStatement("return null")
        .endControlFlow();
    if (struct.isRecord()) {
      for (Member member : struct.members()) {
        method.addStatement("$T $L = $L", member.type().java(), local(member), absent(member));
      }
    } else if (injected) {
      method.addStatement("$T value = $T.requireNonNull(target)", name, Objects.class);
    } else {
      method.addStatement("$T value = target != null ? target : new $T()", name, name);
    }
    if (!struct.migrations().isEmpty()) {
      method.addStatement("$1T migration = new $1T(in, depth + 1)", StructMigration.class);
    }
    struct
        .migrations()
        .forEach(it -> method.addStatement("boolean $LKept = false", it.target().name()));
    method
        .addStatement("$T unknown = null", UnknownFields.Remainder.class)
        .addStatement("int start = in.position(), stored = left, known = left")
        .addStatement("$T fields = in", Input.class)
        .beginControlFlow("while (fields != null)")
        .beginControlFlow("for (; left > 0; left--)")
        .addStatement("int tag = fields.readInt()")
        .beginControlFlow("switch ($T.idIn(tag))", Field.class);
    for (Member member : struct.storedOrder()) {
      method
          .beginControlFlow("case $L ->", Field.idOf(member.storedName()))
          .addStatement("$T from = $L.open(tag, fields)", Input.class, fields.get(member))
          .addStatement(set(member));
      if (struct.migrations().stream().anyMatch(it -> it.target().equals(member))) {
        method.addStatement("$LKept |= fields == in", member.name());
      }
      method.endControlFlow();
    }
    struct.migrated().forEach(old -> readOld(old, method));
    method
        .beginControlFlow("default ->")
        .addStatement(
            "unknown = $T.skip(tag, $L, fields, unknown)", UnknownFields.class, tagIsDropped())
        .addStatement("known--")
        .endControlFlow()
        .endControlFlow()
        .endControlFlow()
        .addStatement(
            "fields = fields != in ? $1T.again(fields)$W: known < $2L ? $1T.lackingFrom(this, in, start, stored) : null",
            AddedValues.class,
            struct.members().size())
        .addStatement("left = fields == null ? 0 : $T.read(fields)", Sizes.class)
        .endControlFlow();
    struct.migrations().forEach(it -> migrate(it, method));
    if (!struct.isRecord()) {
      return method
          .addStatement("return $T.attach(value, unknown, in)", UnknownFields.class)
          .build();
    }
    return method
        .beginControlFlow("try")
        .addStatement(
            "return $T.attach(new $T($L), unknown, in)",
            UnknownFields.class,
            name,
            struct.members().stream().map(StructWriter::local).collect(CodeBlock.joining(",$W")))
        .nextControlFlow("catch ($T objection)", RuntimeException.class)
        .addStatement(
            "throw $T.declined($S, objection)", Structs.class, struct.rawName().simpleName())
        .endControlFlow()
        .build();
  }

  private void readOld(Member old, MethodSpec.Builder method) {
    method
        .beginControlFlow("case $L ->", Field.idOf(old.storedName()))
        .addStatement("known--")
        .addStatement("migration.read($L, $L, tag, fields)", fields.get(old), codec(old))
        .endControlFlow();
  }

  private void migrate(StructModel.Migration migration, MethodSpec.Builder method) {
    Member target = migration.target();
    method.beginControlFlow(
        "if (!$LKept && migration.begin($L) instanceof $T run)",
        target.name(),
        migration.sources().stream().distinct().map(fields::get).collect(CodeBlock.joining(", ")),
        StructMigration.MethodRun.class);
    for (Member old : migration.sources().stream().distinct().toList()) {
      method
          .addStatement("$T $LOld = $L", old.type().java(), old.name(), absent(old))
          .addStatement("$1LOld = run.argument($2L, $1LOld)", old.name(), fields.get(old));
    }
    CodeBlock computed =
        CodeBlock.of(
            "$L, $L, $T.$L($L)",
            fields.get(target),
            codec(target),
            migration.owner(),
            target.name(),
            migration.sources().stream()
                .map(it -> it.name() + "Old")
                .collect(Collectors.joining(", ")));
    method
        .addStatement(
            target.refilled()
                ? CodeBlock.of("run.finishInto($L, $L)", get(target), computed)
                : assign(target, CodeBlock.of("run.finish($L)", computed)))
        .endControlFlow();
  }

  private CodeBlock tagIsDropped() {
    List<String> dropped = StoredNames.droppedBy(struct.element());
    if (dropped.isEmpty() || dropped.contains(Dropped.EVERYTHING)) {
      return CodeBlock.of("$L", !dropped.isEmpty());
    }
    return dropped.stream()
        .distinct()
        .map(each -> CodeBlock.of("$T.idIn(tag) == $L", Field.class, Field.idOf(each)))
        .collect(CodeBlock.joining("$W|| "));
  }

  /** A record is sent as its accessors show it, but stored as it is. */
  private CodeBlock get(Member member) {
    return struct.isRecord()
        ? CodeBlock.of("out.takesFields() ? $L : value.$L()", field(member), member.name())
        : field(member);
  }

  private CodeBlock field(Member member) {
    return CodeBlock.of("($T) $L.get(value)", member.type().java(), handles.get(member));
  }

  private CodeBlock set(Member member) {
    return member.refilled()
        ? CodeBlock.of("$L.refill($L, from, depth + 1)", codec(member), get(member))
        : assign(member, CodeBlock.of("$L.read(from, depth + 1)", codec(member)));
  }

  private CodeBlock assign(Member member, CodeBlock value) {
    // Without the cast a handle would be given a box, and take its slow way of converting it.
    return struct.isRecord()
        ? CodeBlock.of("$L = $L", local(member), value)
        : CodeBlock.of("$L.set(value, ($T) $L)", handles.get(member), member.type().java(), value);
  }

  private CodeBlock absent(Member member) {
    if (member.type() instanceof ValueType.Primitive(TypeName primitive)) {
      return CodeBlock.of(primitive.equals(TypeName.BOOLEAN) ? "false" : "0");
    }
    return CodeBlock.of("$L.absent()", codec(member));
  }

  private CodeBlock codec(Member member) {
    return constants.codec(member.type());
  }

  private static CodeBlock local(Member member) {
    return CodeBlock.of("$LRead", member.name());
  }
}
