package dev.tern.codegen;

import com.palantir.javapoet.AnnotationSpec;
import com.palantir.javapoet.JavaFile;
import com.palantir.javapoet.TypeSpec;
import dev.tern.api.Actor;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.OnLoad;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.Update;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Names;
import java.io.BufferedReader;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import javax.annotation.processing.AbstractProcessor;
import javax.annotation.processing.Filer;
import javax.annotation.processing.Generated;
import javax.annotation.processing.RoundEnvironment;
import javax.annotation.processing.SupportedAnnotationTypes;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.Element;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.ElementFilter;
import javax.tools.StandardLocation;

/** Writes a type and a reference for each {@link Actor}, and registers the types as services. */
@SupportedAnnotationTypes("dev.tern.api.*")
public final class ActorProcessor extends AbstractProcessor {
  private static final String SERVICES = "META-INF/services/" + ActorType.class.getName();

  private final Map<Integer, String> actorsById = new HashMap<>();
  private final SortedSet<String> services = new TreeSet<>();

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
      if (round.processingOver() && !services.isEmpty()) {
        register();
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
    String other = actorsById.putIfAbsent(Names.hash(actor.getSimpleName().toString()), name);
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
    services.add(model.type().canonicalName());
  }

  private void register() throws IOException {
    Filer filer = processingEnv.getFiler();
    services.addAll(registeredEarlier(filer));
    try (Writer out =
        filer.createResource(StandardLocation.CLASS_OUTPUT, "", SERVICES).openWriter()) {
      out.write(String.join("\n", services) + "\n");
    }
  }

  /** An incremental build compiles only some actors, and must not unregister the others. */
  private List<String> registeredEarlier(Filer filer) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            filer.getResource(StandardLocation.CLASS_OUTPUT, "", SERVICES).openReader(true))) {
      return in.lines()
          .filter(name -> processingEnv.getElementUtils().getTypeElement(name) != null)
          .toList();
    } catch (FileNotFoundException | NoSuchFileException firstBuild) {
      return List.of();
    }
  }

  private void report(Element where, String problem, String remedy) {
    new Mistakes(processingEnv.getMessager()).report(where, problem, remedy);
  }
}
