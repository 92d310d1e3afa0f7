package dev.tern.codegen;

import com.palantir.javapoet.AnnotationSpec;
import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.JavaFile;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Actor;
import dev.tern.api.Hosts;
import dev.tern.api.Interceptor;
import dev.tern.api.Intercepts;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.OnLoad;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.Update;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Names;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.Generated;
import javax.annotation.processing.ProcessingEnvironment;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.annotation.processing.SupportedOptions;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.AnnotationValue;
import javax.lang.model.element.Element;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.util.ElementFilter;

/** Writes a type and a reference for each {@link Actor}, and registers actors and interceptors. */
// All, since the compiler warns of an option whose processor it has had no reason to call.
@SupportedAnnotationTypes("*")
@SupportedOptions({SlowQueryWarning.OPTION, ActorProcessor.LIBRARY})
public final class ActorProcessor extends AbstractProcessor {
  /** With this option, actors are hosted only by a build that names them in {@link Hosts}. */
  static final String LIBRARY = "tern.library";

  private final Map<Integer, String> actorsById = new HashMap<>();
  private final ServiceFile actors = new ServiceFile(ActorType.class);
  private final ServiceFile interceptors = new ServiceFile(Interceptor.class);

  @Override
  public synchronized void init(ProcessingEnvironment environment) {
    super.init(environment);
    BlockingCheck.install(environment);
  }

  @Override
  public SourceVersion getSupportedSourceVersion() {
    return SourceVersion.latestSupported();
  }

  @Override
  public boolean process(Set<? extends TypeElement> annotations, RoundEnvironment round) {
    checkMethodsAreInActors(round);
    try {
      for (TypeElement actor : ElementFilter.typesIn(round.getElementsAnnotatedWith(Actor.class))) {
        Optional<ActorModel> model = new ActorReader(processingEnv, actor).read();
        if (hasOwnId(actor) && model.isPresent()) {
          generate(model.get());
        }
      }
      ElementFilter.typesIn(round.getElementsAnnotatedWith(Intercepts.class))
          .forEach(this::register);
      round.getElementsAnnotatedWith(Hosts.class).forEach(it -> host(it, it, new HashSet<>()));
      if (round.processingOver() && !processingEnv.getOptions().containsKey(LIBRARY)) {
        actors.write(processingEnv);
        interceptors.write(processingEnv);
      }
    } catch (IOException e) {
      processingEnv.getMessager().printError("Tern could not write generated code: " + e);
    }
    return false;
  }

  private void checkMethodsAreInActors(RoundEnvironment round) {
    for (Element method :
        round.getElementsAnnotatedWithAny(
            Set.of(
                Update.class,
                Query.class,
                Task.class,
                OnCreate.class,
                OnLoad.class,
                OnDelete.class))) {
      Element owner = method.getEnclosingElement();
      if (owner.getAnnotation(Actor.class) == null) {
        report(
            method,
            "Nothing can call " + method.getSimpleName() + ", as it is not declared in an actor",
            "Annotate %s with @Actor(Instances.SINGLE) or @Actor(Instances.MULTI)"
                .formatted(owner.getSimpleName()));
      }
    }
  }

  private boolean hasOwnId(TypeElement actor) {
    String name = actor.getQualifiedName().toString();
    String other = actorsById.putIfAbsent(Names.hash(StoredNames.of(actor)), name);
    if (other != null) {
      report(
          actor,
          "The actors " + other + " and " + name + " would share an id",
          "An actor is known by its simple name, so rename the newer one");
    }
    return other == null;
  }

  private void generate(ActorModel model) throws IOException {
    for (TypeSpec.Builder type :
        List.of(new TypeWriter(model).write(), new RefWriter(model).write())) {
      type.addOriginatingElement(model.element())
          .addAnnotation(
              AnnotationSpec.builder(Generated.class)
                  .addMember("value", "$S", ActorProcessor.class.getName())
                  .build())
          .addAnnotation(
              AnnotationSpec.builder(SuppressWarnings.class)
                  .addMember("value", "{$S, $S}", "cast", "unchecked")
                  .build());
      JavaFile.builder(model.actor().packageName(), type.build())
          .build()
          .writeTo(processingEnv.getFiler());
    }
    actors.add(model.type().canonicalName());
  }

  /** Registers what an element's {@link Hosts} names, and what those name in turn. */
  private void host(Element marked, Element where, Set<Element> met) {
    for (TypeElement part : namedBy(marked)) {
      if (part.getAnnotation(Actor.class) != null) {
        actors.add(ActorModel.typeOf(ClassName.get(part)).canonicalName());
      } else if (part.getAnnotation(Hosts.class) == null) {
        report(
            where,
            part.getSimpleName() + " cannot be hosted",
            "Name an actor, or a class that is marked @Hosts");
      }
      if (met.add(part)) {
        host(part, where, met);
      }
    }
  }

  /** A class that is being compiled can be had only as a mirror. */
  private List<TypeElement> namedBy(Element marked) {
    return marked.getAnnotationMirrors().stream()
        .filter(it -> it.getAnnotationType().toString().equals(Hosts.class.getName()))
        .flatMap(it -> it.getElementValues().values().stream())
        .flatMap(it -> ((List<?>) it.getValue()).stream())
        .map(it -> ((AnnotationValue) it).getValue())
        .filter(DeclaredType.class::isInstance)
        .map(it -> (TypeElement) ((DeclaredType) it).asElement())
        .toList();
  }

  private void register(TypeElement type) {
    boolean implemented =
        processingEnv
            .getTypeUtils()
            .isAssignable(
                type.asType(),
                processingEnv
                    .getElementUtils()
                    .getTypeElement(Interceptor.class.getName())
                    .asType());
    boolean constructible =
        type.getModifiers().contains(Modifier.PUBLIC)
            && !type.getModifiers().contains(Modifier.ABSTRACT)
            && (!type.getNestingKind().isNested() || type.getModifiers().contains(Modifier.STATIC))
            && ElementFilter.constructorsIn(type.getEnclosedElements()).stream()
                .anyMatch(
                    it ->
                        it.getParameters().isEmpty()
                            && it.getModifiers().contains(Modifier.PUBLIC));
    if (!implemented) {
      report(
          type, type.getSimpleName() + " is not an interceptor", "Make it implement Interceptor");
    } else if (!constructible) {
      report(
          type,
          "A node cannot create " + type.getSimpleName(),
          "Make it a public class, static if nested, with a public constructor without parameters");
    } else {
      interceptors.add(processingEnv.getElementUtils().getBinaryName(type).toString());
    }
  }

  private void report(Element where, String problem, String remedy) {
    new CompileErrors(processingEnv.getMessager()).report(where, problem, remedy);
  }
}
