package dev.tern.codegen;

import static dev.tern.codegen.TypeWriter.override;
import static javax.lang.model.element.Modifier.PRIVATE;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.TypeName;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Services;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.CompoundCodec;
import dev.tern.api.spi.codec.SharedReading;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Writes the part of an actor's type that makes its objects and calls its hooks. */
final class LifecycleWriter {
  private final ActorModel model;
  private final Lifecycle lifecycle;
  private final ClassName actor;
  private final Constants constants;

  LifecycleWriter(ActorModel model, Constants constants) {
    this.model = model;
    this.lifecycle = model.lifecycle();
    this.actor = model.actor();
    this.constants = constants;
  }

  void addTo(TypeSpec.Builder type) {
    CodeBlock construction = CodeBlock.of("new $T($L)", actor, inject(type));
    MethodSpec.Builder create =
        override("create", actor).addStatement("$T actor = $L", actor, construction);
    type.addMethod(loaded(create)).addMethod(loaded(readState(construction)));
    lifecycle.onCreate().ifPresent(hook -> type.addMethod(call("onCreate", hook)));
    lifecycle.onDelete().ifPresent(hook -> type.addMethod(call("onDelete", hook)));
    if (lifecycle.hasEffects()
        || model.methods().stream().anyMatch(ActorModel.Method::hasEffects)) {
      type.addMethod(override("hasEffects", TypeName.BOOLEAN).addStatement("return true").build());
    }
    if (lifecycle.expiryMs() > 0) {
      type.addMethod(
          override("expiryMs", TypeName.LONG)
              .addStatement("return $LL", lifecycle.expiryMs())
              .build());
    }
  }

  /** Gives the type a field for each service, and returns the constructor's arguments. */
  private CodeBlock inject(TypeSpec.Builder type) {
    MethodSpec.Builder with =
        override("with", model.type())
            .addParameter(Services.class, "services")
            .addStatement("$T served = new $T()", model.type(), model.type());
    List<CodeBlock> arguments = new ArrayList<>();
    for (ClassName service : lifecycle.services()) {
      String field = "service" + arguments.size();
      String advice = actor.simpleName() + " takes services; give its type some, through with()";
      type.addField(service, field, PRIVATE);
      with.addStatement("served.$L = services.get($T.class)", field, service);
      arguments.add(CodeBlock.of("$T.requireNonNull($L, $S)", Objects.class, field, advice));
    }
    if (!arguments.isEmpty()) {
      type.addMethod(with.addStatement("return served").build());
    }
    return CodeBlock.join(arguments, ",$W");
  }

  private MethodSpec.Builder readState(CodeBlock construction) {
    CodeBlock read =
        CodeBlock.of(
            "$T.readState(($T) $L, $L, in)",
            SharedReading.class,
            TypeWriter.generic(CompoundCodec.class, actor),
            constants.codec(new ValueType.Struct(actor)),
            lifecycle.services().isEmpty() ? "null" : construction);
    return override("readState", actor)
        .addParameter(Input.class, "in")
        .beginControlFlow("if (in.remaining() == 0)")
        .addStatement("return create()")
        .endControlFlow()
        .addStatement("$T actor = $L", actor, read)
        .addStatement("in.expectEnd()")
        .beginControlFlow("if (actor == null)")
        .addStatement("throw new $T($S)", Malformed.class, "the state is null")
        .endControlFlow();
  }

  private MethodSpec loaded(MethodSpec.Builder making) {
    lifecycle.onLoad().ifPresent(hook -> making.addStatement("actor.$L()", hook.name()));
    return making.addStatement("return actor").build();
  }

  private MethodSpec call(String name, Lifecycle.Hook hook) {
    return override(name, TypeName.VOID)
        .addParameter(actor, "actor")
        .addParameter(UpdateContext.class, "context")
        .addStatement("actor.$L($L)", hook.name(), hook.takesContext() ? "context" : "")
        .build();
  }
}
