package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import dev.tern.api.Expires;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.OnLoad;
import dev.tern.api.UpdateContext;
import java.lang.annotation.Annotation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/** Reads an actor's constructor, hooks and expiry, and reports those that cannot work. */
final class LifecycleReader {
  private static final Duration LONGEST_EXPIRY = Duration.ofDays(100 * 365);

  private final Elements elements;
  private final TypeElement actor;
  private final CompileErrors mistakes;

  LifecycleReader(Elements elements, TypeElement actor, CompileErrors mistakes) {
    this.elements = elements;
    this.actor = actor;
    this.mistakes = mistakes;
  }

  Lifecycle read() {
    return new Lifecycle(
        services(), hook(OnCreate.class), hook(OnLoad.class), hook(OnDelete.class), expiryMs());
  }

  /** Empty unless the only constructor takes nothing but what could be services. */
  private List<ClassName> services() {
    List<ExecutableElement> all = ElementFilter.constructorsIn(actor.getEnclosedElements());
    if (all.size() != 1 || !callable(all.getFirst())) {
      return List.of();
    }
    List<TypeName> types =
        all.getFirst().getParameters().stream().map(each -> TypeName.get(each.asType())).toList();
    boolean suitable =
        types.stream()
            .allMatch(
                type -> type instanceof ClassName it && !it.packageName().equals("java.lang"));
    return suitable ? types.stream().map(ClassName.class::cast).toList() : List.of();
  }

  private Optional<Lifecycle.Hook> hook(Class<? extends Annotation> annotation) {
    String label = "@" + annotation.getSimpleName();
    List<ExecutableElement> marked = marked(annotation);
    if (marked.isEmpty()) {
      return Optional.empty();
    }
    ExecutableElement method = marked.getLast();
    String name = method.getSimpleName().toString();
    List<? extends VariableElement> parameters = method.getParameters();
    boolean takesContext =
        parameters.size() == 1
            && ActorReader.is(parameters.getFirst().asType(), UpdateContext.class);
    if (marked.size() > 1) {
      mistakes.report(
          method,
          "There are two " + label + " methods",
          "Keep one, and call the other from it; or override the one that is inherited");
    } else if (!method.getModifiers().contains(Modifier.PUBLIC)
        && !elements.getPackageOf(method).equals(elements.getPackageOf(actor))) {
      mistakes.report(
          actor,
          "Tern cannot call the %s method %s, which %s inherits from another package"
              .formatted(label, name, actor.getSimpleName()),
          "Make it public, or override it and mark that " + label);
    } else if (annotation == OnLoad.class && !parameters.isEmpty()) {
      mistakes.report(
          method,
          name + " may run before any call and on any copy, so it can ask for nothing",
          "Remove its parameters, and use @OnCreate for what should happen once");
    } else if (!callable(method)
        || method.getReturnType().getKind() != TypeKind.VOID
        || !(parameters.isEmpty() || takesContext)) {
      mistakes.report(
          method,
          "Tern cannot call " + name + " as " + label,
          "Declare it void, neither private nor static, with no throws clause, and taking at most"
              + " an UpdateContext");
    }
    return Optional.of(new Lifecycle.Hook(name, takesContext));
  }

  /** Hooks are inherited with the fields that they look after. An override takes one's place. */
  private List<ExecutableElement> marked(Class<? extends Annotation> annotation) {
    List<ExecutableElement> all =
        lineage(actor)
            .flatMap(it -> ElementFilter.methodsIn(it.getEnclosedElements()).stream())
            .filter(method -> method.getAnnotation(annotation) != null)
            .toList();
    return all.stream()
        .filter(it -> all.stream().noneMatch(other -> elements.overrides(other, it, actor)))
        .toList();
  }

  /** A class and its superclasses, the topmost first. */
  private static Stream<TypeElement> lineage(TypeElement type) {
    return type.getSuperclass() instanceof DeclaredType parent
        ? Stream.concat(lineage((TypeElement) parent.asElement()), Stream.of(type))
        : Stream.of(type);
  }

  private long expiryMs() {
    Expires expires = actor.getAnnotation(Expires.class);
    if (expires == null) {
      // Either guess could be wrong, and one of them would delete actors.
      if (lineage(actor).anyMatch(it -> it.getAnnotation(Expires.class) != null)) {
        mistakes.report(
            actor,
            actor.getSimpleName() + " extends a class that expires, and does not say if it does",
            "Give it an @Expires of its own, or have both extend a plain class");
      }
      return 0;
    }
    Duration unit = expires.unit().getDuration();
    boolean sound =
        expires.after() > 0
            && expires.after() <= LONGEST_EXPIRY.dividedBy(unit)
            && unit.multipliedBy(expires.after()).toMillis() > 0;
    if (!sound) {
      mistakes.report(
          actor,
          actor.getSimpleName() + " cannot expire after this time",
          "Give one from a millisecond to a hundred years, or remove @Expires");
      return 0;
    }
    return unit.multipliedBy(expires.after()).toMillis();
  }

  private static boolean callable(ExecutableElement method) {
    return method.getThrownTypes().isEmpty()
        && !method.getModifiers().contains(Modifier.PRIVATE)
        && !method.getModifiers().contains(Modifier.STATIC);
  }
}
