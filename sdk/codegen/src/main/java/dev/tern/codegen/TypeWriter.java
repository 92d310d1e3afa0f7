package dev.tern.codegen;

import static javax.lang.model.element.Modifier.FINAL;
import static javax.lang.model.element.Modifier.PUBLIC;
import static javax.lang.model.element.Modifier.STATIC;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.FieldSpec;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Presence;
import dev.tern.api.TaskContext;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.AddedArguments;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TypedMethod;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Structs;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.codegen.ActorModel.Method;
import dev.tern.codegen.ActorModel.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Writes an actor's {@link ActorType}: its methods, their dispatch, and its codecs. */
final class TypeWriter {
  private final ActorModel model;
  private final Constants constants;
  private final Mutability mutability;

  TypeWriter(ActorModel model) {
    this.model = model;
    this.constants = new Constants(model);
    this.mutability = new Mutability(model.structs());
  }

  static MethodSpec.Builder override(String name, TypeName result) {
    return MethodSpec.methodBuilder(name)
        .addAnnotation(Override.class)
        .addModifiers(PUBLIC)
        .returns(result);
  }

  static TypeName generic(Class<?> raw, TypeName argument) {
    return ParameterizedTypeName.get(ClassName.get(raw), argument);
  }

  /** The name of the generated method that encodes the arguments of {@code method}. */
  static String encoderOf(Method method) {
    return method.name() + "Arguments";
  }

  TypeSpec.Builder write() {
    TypeSpec.Builder type =
        TypeSpec.classBuilder(model.type())
            .addJavadoc("How {@link $T} is hosted, and its results decoded.\n", model.actor())
            .addModifiers(PUBLIC, FINAL)
            .addSuperinterface(generic(ActorType.class, model.actor()))
            .addMethods(identity())
            .addMethods(methodTable())
            .addMethod(writeState())
            .addMethod(
                override("alwaysReadsBack", TypeName.BOOLEAN)
                    .addStatement("return $L", model.alwaysReadsBack())
                    .build())
            .addMethod(trueOf("onlyReads", it -> model.queries().onlyReading().contains(it.name())))
            .addMethod(trueOf("isTimeless", it -> model.queries().timeless().contains(it.name())))
            .addMethod(trueOf("hasEffects", this::mayHaveEffects))
            .addMethod(trueOf("isInternal", Method::isInternal))
            .addMethod(trueOf("survivesRegion", Method::survivesRegion))
            .addMethod(presenceOf())
            .addMethod(invoke())
            .addMethod(checkArguments())
            .addMethod(start());
    new LifecycleWriter(model, constants).addTo(type);
    model.methods().forEach(method -> type.addMethod(encoder(method)));
    for (StructModel struct : model.structs()) {
      boolean injected =
          struct.element().equals(model.element()) && !model.lifecycle().services().isEmpty();
      type.addType(new StructWriter(struct, constants, mutability, injected).write());
    }
    List<FieldSpec> methods = model.methods().stream().map(this::constant).toList();
    return type.addFields(constants.fields())
        .addField(
            FieldSpec.builder(model.type(), "INSTANCE", PUBLIC, STATIC, FINAL)
                .initializer("new $T()", model.type())
                .build())
        .addFields(methods);
  }

  private FieldSpec constant(Method method) {
    CodeBlock parameters =
        method.parameters().stream()
            .map(
                each ->
                    CodeBlock.of(
                        "new $T($S, $L.shape(), $L)",
                        ActorMethod.Parameter.class,
                        each.name(),
                        constants.codec(each.type()),
                        each.added()))
            .collect(CodeBlock.joining(",$W"));
    TypeName type = generic(TypedMethod.class, method.result().boxed());
    return FieldSpec.builder(type, method.constant(), PUBLIC, STATIC, FINAL)
        .initializer(
            "new $T<>(INSTANCE, $S, $S, $L, $T.$L,$W$T.of($L),$W$L)",
            TypedMethod.class,
            method.name(),
            method.storedName(),
            method.id(),
            ActorMethod.Kind.class,
            method.kind(),
            List.class,
            parameters,
            constants.codec(method.result()))
        .build();
  }

  /** A service loader makes instances of its own, so all instances are equal. */
  private List<MethodSpec> identity() {
    String name = model.actor().simpleName();
    String storedName = StoredNames.of(model.element());
    TypeName string = TypeName.get(String.class);
    return List.of(
        override("name", string).addStatement("return $S", name).build(),
        override("storedName", string).addStatement("return $S", storedName).build(),
        override("id", TypeName.INT).addStatement("return $L", Names.hash(storedName)).build(),
        override("state", TypeName.get(Shape.Struct.class))
            .addStatement(
                "return ($T) $L.shape()",
                Shape.Struct.class,
                constants.codec(new ValueType.Struct(model.actor())))
            .build(),
        override("instances", TypeName.get(Instances.class))
            .addStatement("return $T.$L", Instances.class, model.instances())
            .build(),
        override("equals", TypeName.BOOLEAN)
            .addParameter(Object.class, "other")
            .addStatement("return other instanceof $T", model.type())
            .build(),
        override("hashCode", TypeName.INT).addStatement("return id()").build(),
        override("toString", string).addStatement("return name()").build());
  }

  private List<MethodSpec> methodTable() {
    TypeName methodType = TypeName.get(ActorMethod.class);
    MethodSpec.Builder byId =
        override("method", methodType)
            .addParameter(int.class, "id")
            .beginControlFlow("switch (id)");
    List<CodeBlock> all = new ArrayList<>();
    for (Method method : model.methods()) {
      byId.addStatement("case $L: return $L", method.id(), method.constant());
      all.add(CodeBlock.of("$L", method.constant()));
    }
    return List.of(
        override("methods", generic(List.class, methodType))
            .addStatement("return $T.of($L)", List.class, CodeBlock.join(all, ",$W"))
            .build(),
        byId.addStatement("default: return null").endControlFlow().build());
  }

  private MethodSpec writeState() {
    return override("writeState", TypeName.VOID)
        .addParameter(model.actor(), "actor")
        .addParameter(Output.class, "out")
        .addStatement(
            "$T.$L($L, actor, out, alwaysReadsBack())",
            Structs.class,
            mutability.mayShare(model.actor()) ? "writeSharingState" : "writeState",
            constants.codec(new ValueType.Struct(model.actor())))
        .build();
  }

  private MethodSpec trueOf(String name, Predicate<ActorModel.Method> which) {
    CodeBlock any =
        model.methods().stream()
            .filter(which)
            .map(it -> CodeBlock.of("methodId == $L", it.id()))
            .collect(CodeBlock.joining("$W|| "));
    return override(name, TypeName.BOOLEAN)
        .addParameter(int.class, "methodId")
        .addStatement("return $L", any.isEmpty() ? CodeBlock.of("false") : any)
        .build();
  }

  private MethodSpec presenceOf() {
    MethodSpec.Builder lookup =
        override("presenceOf", TypeName.get(ActorType.PresenceHooks.class))
            .addParameter(int.class, "queryId");
    for (Method query : model.methods()) {
      if (query.presence() instanceof Presence hooks) {
        lookup.addStatement(
            "if (queryId == $L) return new $T($L, $L$L)",
            query.id(),
            ActorType.PresenceHooks.class,
            idOf(hooks.joined()),
            idOf(hooks.left()),
            hooks.subject().isEmpty() ? "" : CodeBlock.of(", $S", hooks.subject()));
      }
    }
    return lookup.addStatement("return null").build();
  }

  private int idOf(String method) {
    return model.methods().stream()
        .filter(it -> it.name().equals(method))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private boolean mayHaveEffects(ActorModel.Method method) {
    return method.hasEffects()
        || (method.kind() == ActorMethod.Kind.UPDATE && model.lifecycle().creationHasEffects());
  }

  private MethodSpec invoke() {
    MethodSpec.Builder invoke =
        override("invoke", TypeName.VOID)
            .addParameter(model.actor(), "actor")
            .addParameter(int.class, "methodId")
            .addParameter(Input.class, "arguments")
            .addParameter(Context.class, "context")
            .addParameter(Output.class, "result")
            .beginControlFlow("switch (methodId)");
    for (Method method : model.methods()) {
      if (method.kind() != ActorMethod.Kind.TASK) {
        CodeBlock call = CodeBlock.of("actor.$L($L)", method.name(), beginCase(method, invoke));
        if (method.result().equals(TypeReader.VOID)) {
          invoke.addStatement(call);
        } else {
          invoke.addStatement("$L.write($L, result, 0)", constants.codec(method.result()), call);
        }
        invoke.endControlFlow();
      }
    }
    return endSwitch(invoke, "update or query");
  }

  private MethodSpec checkArguments() {
    MethodSpec.Builder check =
        override("checkArguments", TypeName.VOID)
            .addParameter(int.class, "methodId")
            .addParameter(Input.class, "arguments")
            .addParameter(Context.class, "context")
            .beginControlFlow("switch (methodId)");
    for (Method method : model.methods()) {
      if (method.kind() == ActorMethod.Kind.UPDATE) {
        beginCase(method, check);
        check.endControlFlow();
      }
    }
    return endSwitch(check, "update");
  }

  private MethodSpec start() {
    MethodSpec.Builder start =
        override("start", generic(CompletableFuture.class, TypeName.get(byte[].class)))
            .addParameter(int.class, "methodId")
            .addParameter(Input.class, "arguments")
            .addParameter(TaskContext.class, "context")
            .beginControlFlow("switch (methodId)");
    for (Method method : model.methods()) {
      if (method.kind() == ActorMethod.Kind.TASK) {
        CodeBlock arguments = beginCase(method, start);
        start
            .addStatement(
                "return $L.encodeWhenDone($T.$L($L))",
                method.constant(),
                model.actor(),
                method.name(),
                arguments)
            .endControlFlow();
      }
    }
    return endSwitch(start, "task");
  }

  /** Decodes every argument before anything runs, and returns the list to call the method with. */
  private CodeBlock beginCase(Method method, MethodSpec.Builder dispatch) {
    dispatch.beginControlFlow("case $L ->", method.id());
    List<CodeBlock> arguments = new ArrayList<>();
    if (method.takesContext()) {
      arguments.add(
          method.hasEffects()
              ? CodeBlock.of("($T) context", UpdateContext.class)
              : CodeBlock.of("context"));
    }
    for (Parameter each : method.parameters()) {
      CodeBlock local = CodeBlock.of("$LArgument", each.name());
      CodeBlock read = CodeBlock.of("$L.read(arguments, 0)", constants.codec(each.type()));
      dispatch.addStatement(
          "$T $L = $L",
          each.type().java(),
          local,
          each.added()
              ? CodeBlock.of(
                  "$T.follows(arguments) ? $L : $T.empty()",
                  AddedArguments.class,
                  read,
                  Optional.class)
              : read);
      arguments.add(local);
    }
    dispatch.addStatement("$T.expectEnd(arguments)", AddedArguments.class);
    if (method.kind() != ActorMethod.Kind.QUERY && !method.parameters().isEmpty()) {
      dispatch.addStatement("$T.requireSameFields(arguments)", UnknownFields.class);
    }
    return CodeBlock.join(arguments, ", ");
  }

  private MethodSpec endSwitch(MethodSpec.Builder dispatch, String what) {
    String problem = model.actor().simpleName() + " has no " + what + " with the id ";
    return dispatch
        .addStatement("default -> throw new $T($S + methodId)", Malformed.class, problem)
        .endControlFlow()
        .build();
  }

  private MethodSpec encoder(Method method) {
    MethodSpec.Builder encoder =
        MethodSpec.methodBuilder(encoderOf(method)).addModifiers(STATIC).returns(byte[].class);
    if (method.parameters().isEmpty()) {
      return encoder.addStatement("return new byte[0]").build();
    }
    encoder.addStatement("$T out = new $T()", Output.class, Output.class);
    List<Parameter> all = method.parameters();
    for (Parameter each : all) {
      String name = each.name() + "Argument";
      if (each.added()) {
        CodeBlock restAreEmpty =
            all.subList(all.indexOf(each), all.size()).stream()
                .map(it -> CodeBlock.of("$T.empty().equals($LArgument)", Optional.class, it.name()))
                .collect(CodeBlock.joining("$W&& "));
        encoder
            .addStatement("if ($L) return out.toBytes()", restAreEmpty)
            .addStatement("$T.begin(out)", AddedArguments.class);
      }
      encoder
          .addParameter(each.type().java(), name)
          .addStatement("$L.write($L, out, 0)", constants.codec(each.type()), name);
    }
    return encoder.addStatement("return out.toBytes()").build();
  }
}
