package dev.tern.codegen;

import static dev.tern.codegen.TypeWriter.generic;
import static javax.lang.model.element.Modifier.FINAL;
import static javax.lang.model.element.Modifier.PRIVATE;
import static javax.lang.model.element.Modifier.PUBLIC;
import static javax.lang.model.element.Modifier.STATIC;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.MethodSpec;
import com.palantir.javapoet.NameAllocator;
import com.palantir.javapoet.TypeName;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Confirmed;
import dev.tern.api.Instances;
import dev.tern.api.Letter;
import dev.tern.api.Reading;
import dev.tern.api.Tentative;
import dev.tern.api.Tern;
import dev.tern.api.UpdateContext;
import dev.tern.api.View;
import dev.tern.api.Watch;
import dev.tern.api.spi.ActorMethod.Kind;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Target;
import dev.tern.codegen.ActorModel.Method;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writes an actor's typed reference. It offers only the options that suit the kind of actor. */
final class RefWriter {
  private final ActorModel model;
  private final ClassName ref;
  private final boolean multi;

  RefWriter(ActorModel model) {
    this.model = model;
    this.ref = model.ref();
    this.multi = model.instances() == Instances.MULTI;
  }

  TypeSpec.Builder write() {
    TypeSpec.Builder type =
        holderOfTarget(ref)
            .addJavadoc(
                "A way to call one {@link $T}. It is immutable and cheap. Futures complete on an\n"
                    + "event loop, so what is chained to them must not block.\n",
                model.actor())
            .addMethod(
                MethodSpec.methodBuilder("of")
                    .addModifiers(PUBLIC, STATIC)
                    .returns(ref)
                    .addParameter(Tern.class, "tern")
                    .addParameter(String.class, "key")
                    .addStatement("return new $T($T.of(tern, key))", ref, Target.class)
                    .build())
            .addMethods(options());
    for (Method method : model.methods()) {
      type.addMethod(call(method, "result", method.result().boxed()));
    }
    addVersioned(type);
    addWatching(type);
    if (multi) {
      addTentatively(type);
    }
    addLetters(type);
    return type.addType(requests());
  }

  private List<MethodSpec> options() {
    return List.of(
        option("withIdempotencyKey", "Names the call, so that repeating it applies it once.")
            .addParameter(String.class, "name")
            .addStatement("return new $T(target.withIdempotencyKey(name))", ref)
            .build(),
        option("ifVersion", "Has an update rejected unless the actor is at this version.")
            .addParameter(long.class, "version")
            .addStatement("return new $T(target.withIfVersion(version))", ref)
            .build(),
        multi
            ? option("withView", "Chooses the state that queries read; tentative unless told.")
                .addParameter(View.class, "view")
                .addStatement("return new $T(target.withView(view))", ref)
                .build()
            : option("moveHere", "Asks that the actor first move to the caller's region.")
                .addStatement("return new $T(target.withMoveHere())", ref)
                .build());
  }

  private MethodSpec.Builder option(String name, String javadoc) {
    return MethodSpec.methodBuilder(name)
        .addJavadoc("$L\n", javadoc)
        .addModifiers(PUBLIC)
        .returns(ref);
  }

  private void addVersioned(TypeSpec.Builder type) {
    List<MethodSpec> calls =
        model.methods().stream()
            .filter(method -> method.kind() != Kind.TASK)
            .map(
                method ->
                    wrappedCall(
                        method,
                        multi && method.kind() == Kind.QUERY ? Reading.class : Confirmed.class))
            .toList();
    addFace(type, "withVersion", "WithVersion", "Calls whose results carry their version.", calls);
  }

  private void addTentatively(TypeSpec.Builder type) {
    List<MethodSpec> calls =
        model.methods().stream()
            .filter(method -> method.kind() == Kind.UPDATE)
            .map(method -> wrappedCall(method, Tentative.class))
            .toList();
    addFace(type, "tentatively", "Tentatively", "Updates that this region answers at once.", calls);
  }

  private void addWatching(TypeSpec.Builder type) {
    List<MethodSpec> watches =
        model.methods().stream()
            .filter(method -> method.kind() == Kind.QUERY)
            .map(this::watch)
            .toList();
    addFace(type, "watching", "Watching", "Queries whose changes are pushed.", watches);
    ClassName face = ref.nestedClass("Watching");
    type.addMethod(
        option("watching", "The same, with at most one value in each such time.")
            .returns(face)
            .addParameter(Duration.class, "every")
            .addStatement("return new $T(target.withWatchEvery(every))", face)
            .build());
  }

  private MethodSpec watch(Method method) {
    NameAllocator names = new NameAllocator();
    MethodSpec.Builder watch =
        MethodSpec.methodBuilder(method.name()).addModifiers(PUBLIC).returns(Watch.class);
    for (ActorModel.Parameter each : method.parameters()) {
      watch.addParameter(each.type().java(), names.newName(each.name()));
    }
    String listener = names.newName("listener");
    return watch
        .addParameter(
            generic(Consumer.class, generic(Reading.class, method.result().boxed())), listener)
        .addStatement(
            "return this.target.watch($L, $L, $L)", constant(method), encoded(method), listener)
        .build();
  }

  /** Adds another face of the reference: the same calls, with other results. */
  private void addFace(
      TypeSpec.Builder type, String method, String name, String javadoc, List<MethodSpec> calls) {
    ClassName face = ref.nestedClass(name);
    type.addMethod(
            option(method, javadoc)
                .returns(face)
                .addStatement("return new $T(target)", face)
                .build())
        .addType(
            holderOfTarget(face)
                .addJavadoc("$L\n", javadoc)
                .addModifiers(STATIC)
                .addMethods(calls)
                .build());
  }

  private void addLetters(TypeSpec.Builder type) {
    ClassName face = ref.nestedClass("Letters");
    TypeSpec.Builder letters =
        TypeSpec.classBuilder(face)
            .addJavadoc("Updates and tasks as letters, for an {@link $T}.\n", UpdateContext.class)
            .addModifiers(PUBLIC, STATIC, FINAL)
            .addField(String.class, "key", PRIVATE, FINAL)
            .addMethod(
                MethodSpec.constructorBuilder()
                    .addModifiers(PRIVATE)
                    .addParameter(String.class, "key")
                    .addStatement("this.key = key")
                    .build());
    for (Method method : model.methods()) {
      if (method.kind() != Kind.QUERY) {
        MethodSpec.Builder letter =
            MethodSpec.methodBuilder(method.name())
                .addModifiers(PUBLIC)
                .returns(Letter.class)
                .addStatement(
                    "return new $T($L, this.key, $L, null)",
                    Letter.class,
                    constant(method),
                    encoded(method));
        method.parameters().forEach(each -> letter.addParameter(each.type().java(), each.name()));
        letters.addMethod(letter.build());
      }
    }
    type.addType(letters.build())
        .addMethod(
            option("to", "Addresses a letter to the actor with this key.")
                .addModifiers(STATIC)
                .returns(face)
                .addParameter(String.class, "key")
                .addStatement("return new $T($T.requireNonNull(key))", face, Objects.class)
                .build())
        .addMethod(
            option("self", "Addresses a letter to the actor that sends it.")
                .addModifiers(STATIC)
                .returns(face)
                .addStatement("return new $T(null)", face)
                .build());
  }

  private TypeSpec requests() {
    TypeSpec.Builder requests =
        TypeSpec.classBuilder("Requests")
            .addJavadoc(
                "Requests for {@link $T#call}, with no futures. Decode their results with the\n"
                    + "constants of {@link $T}.\n",
                Tern.class,
                model.type())
            .addModifiers(PUBLIC, STATIC, FINAL)
            .addMethod(MethodSpec.constructorBuilder().addModifiers(PRIVATE).build());
    for (Method method : model.methods()) {
      NameAllocator names = new NameAllocator();
      method.parameters().forEach(each -> names.newName(each.name()));
      String key = names.newName("key");
      MethodSpec.Builder request =
          MethodSpec.methodBuilder(method.name())
              .addModifiers(PUBLIC, STATIC)
              .returns(Request.class)
              .addParameter(String.class, key)
              .addStatement(
                  "return $T.of($L, $L, $L)",
                  Request.class,
                  constant(method),
                  key,
                  encoded(method));
      method.parameters().forEach(each -> request.addParameter(each.type().java(), each.name()));
      requests.addMethod(request.build());
    }
    return requests.build();
  }

  /** {@link Target} has a method named after each wrapper of results. */
  private MethodSpec wrappedCall(Method method, Class<?> wrapper) {
    String way = wrapper.getSimpleName().toLowerCase(Locale.ROOT);
    return call(method, way, generic(wrapper, method.result().boxed()));
  }

  private MethodSpec call(Method method, String way, TypeName result) {
    MethodSpec.Builder call =
        MethodSpec.methodBuilder(method.name())
            .addJavadoc("$L", method.javadoc().isEmpty() ? "" : method.javadoc().strip() + "\n")
            .addModifiers(PUBLIC)
            .returns(generic(CompletableFuture.class, result))
            .addStatement("return this.target.$L($L, $L)", way, constant(method), encoded(method));
    method.parameters().forEach(each -> call.addParameter(each.type().java(), each.name()));
    return call.build();
  }

  private CodeBlock constant(Method method) {
    return CodeBlock.of("$T.$L", model.type(), method.constant());
  }

  private CodeBlock encoded(Method method) {
    List<String> names = method.parameters().stream().map(ActorModel.Parameter::name).toList();
    return CodeBlock.of(
        "$T.$L($L)", model.type(), TypeWriter.encoderOf(method), String.join(", ", names));
  }

  private static TypeSpec.Builder holderOfTarget(ClassName name) {
    return TypeSpec.classBuilder(name)
        .addModifiers(PUBLIC, FINAL)
        .addField(Target.class, "target", PRIVATE, FINAL)
        .addMethod(
            MethodSpec.constructorBuilder()
                .addModifiers(PRIVATE)
                .addParameter(Target.class, "target")
                .addStatement("this.target = target")
                .build());
  }
}
