package dev.tern.codegen;

import com.sun.source.util.Trees;
import dev.tern.api.Actor;
import dev.tern.api.Added;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.OnLoad;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Survives;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.ActorMethod.Kind;
import dev.tern.api.spi.codec.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.element.VariableElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeKind;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;

/** Reads the declarations of one actor class, and reports those that cannot work. */
final class ActorReader {
  /** What a generated reference or type needs for itself. */
  private static final Set<String> RESERVED =
      Set.of(
          "of",
          "to",
          "self",
          "withIdempotencyKey",
          "withTraceparent",
          "ifVersion",
          "moveHere",
          "withView",
          "withVersion",
          "watching",
          "tentatively",
          "instance",
          "clone",
          "equals",
          "finalize",
          "getClass",
          "hashCode",
          "notify",
          "notifyAll",
          "toString",
          "wait");

  /** Lower ids stand for the runtime's own methods. */
  private static final int FIRST_METHOD_ID = 2;

  private final ProcessingEnvironment environment;
  private final TypeElement actor;
  private final CompileErrors mistakes;
  private final TypeReader types;
  private final InheritedMarks marks;

  ActorReader(ProcessingEnvironment environment, TypeElement actor) {
    this.environment = environment;
    this.actor = actor;
    this.marks = new InheritedMarks(environment, actor);
    this.mistakes = new CompileErrors(environment.getMessager());
    this.types = new TypeReader(environment, trees().orElse(null), actor, mistakes);
  }

  /** The kinds that a method is annotated as; more than one is a mistake. */
  private static List<Kind> kindsOf(Element method) {
    List<Kind> kinds = new ArrayList<>();
    if (method.getAnnotation(Update.class) != null) {
      kinds.add(Kind.UPDATE);
    }
    if (method.getAnnotation(Query.class) != null) {
      kinds.add(Kind.QUERY);
    }
    if (method.getAnnotation(Task.class) != null) {
      kinds.add(Kind.TASK);
    }
    return kinds;
  }

  /** The actor, unless a mistake was reported. */
  Optional<ActorModel> read() {
    if (actor.getKind() != ElementKind.CLASS || !types.isVisible(actor)) {
      mistakes.report(
          actor,
          actor.getSimpleName() + " cannot be an actor",
          "Make it a plain class that is not private");
      return Optional.empty();
    }
    Lifecycle lifecycle =
        new LifecycleReader(environment.getElementUtils(), actor, mistakes).read();
    types.readActor(lifecycle.services());
    List<ActorModel.Method> methods = new ArrayList<>();
    for (ExecutableElement element : ElementFilter.methodsIn(actor.getEnclosedElements())) {
      List<Kind> kinds = kindsOf(element);
      if (kinds.size() > 1) {
        mistakes.report(
            element,
            element.getSimpleName() + " is more than one kind of method",
            "Keep one of @Update, @Query and @Task");
      } else if (!kinds.isEmpty()) {
        ActorModel.Method method = method(element, kinds.getFirst());
        methods.forEach(earlier -> checkDistinct(earlier, method, element));
        methods.add(method);
      } else if (element.getAnnotation(Internal.class) != null
          || element.getAnnotation(Survives.class) != null
          || element.getAnnotation(Presence.class) != null) {
        mistakes.report(
            element,
            "Nothing can call " + element.getSimpleName(),
            "Mark it @Update, @Query or @Task as well");
      }
    }
    methods.forEach(it -> checkPresence(it, methods));
    if (!mistakes.any()) {
      trees().ifPresent(this::checkBodies);
    }
    boolean alwaysReadsBack =
        !mistakes.any()
            && trees()
                .filter(
                    it ->
                        ReadBackProof.holds(
                            it, environment.getElementUtils(), types.structs(), lifecycle))
                .isPresent();
    Instances instances = actor.getAnnotation(Actor.class).value();
    return mistakes.any()
        ? Optional.empty()
        : Optional.of(
            new ActorModel(
                actor,
                instances,
                methods,
                alwaysReadsBack,
                provedOf(methods),
                types.structs(),
                lifecycle));
  }

  private QueryProof.Proved provedOf(List<ActorModel.Method> methods) {
    return trees()
        .map(
            it ->
                QueryProof.proved(
                    it,
                    environment.getElementUtils(),
                    actor,
                    types.structs(),
                    methods,
                    new SlowQueryWarning(environment, it, types.structs())::give))
        .orElse(new QueryProof.Proved(Set.of(), Set.of()));
  }

  /**
   * Only javac shows a processor the source. Elsewhere it goes unchecked, and nothing is proved.
   */
  private Optional<Trees> trees() {
    try {
      return Optional.of(Trees.instance(environment)).filter(trees -> trees.getPath(actor) != null);
    } catch (IllegalArgumentException notJavac) {
      return Optional.empty();
    }
  }

  private void checkBodies(Trees trees) {
    SourceChecks checks = new SourceChecks(trees, types.structs().getFirst(), mistakes);
    types.structs().forEach(checks::checkInitializers);
    for (ExecutableElement method : ElementFilter.methodsIn(actor.getEnclosedElements())) {
      if (kindsOf(method).contains(Kind.QUERY)) {
        checks.checkQuery(method);
      } else if (method.getAnnotation(OnLoad.class) != null) {
        checks.checkOnLoad(method);
      } else if (method.getAnnotation(OnCreate.class) != null
          || method.getAnnotation(OnDelete.class) != null
          || kindsOf(method).contains(Kind.UPDATE)) {
        checks.checkUpdate(method);
      } else {
        checks.checkReachable(method);
      }
    }
  }

  private ActorModel.Method method(ExecutableElement method, Kind kind) {
    checkDeclaration(method, kind);
    List<? extends VariableElement> declared = method.getParameters();
    Class<?> context = kind == Kind.TASK ? TaskContext.class : Context.class;
    boolean hasEffects =
        !declared.isEmpty() && is(declared.getFirst().asType(), UpdateContext.class);
    boolean takesContext =
        hasEffects || (!declared.isEmpty() && is(declared.getFirst().asType(), context));
    if (hasEffects && kind != Kind.UPDATE) {
      mistakes.report(
          method,
          "Only an update can send, remind or delete, and " + method.getSimpleName() + " is none",
          "Make it an @Update, or take a " + context.getSimpleName() + " instead");
    }
    if (kind == Kind.TASK && !takesContext) {
      mistakes.report(
          method,
          "The task " + method.getSimpleName() + " has no way to call actors",
          "Give it a TaskContext as its first parameter");
    }
    List<ActorModel.Parameter> parameters = new ArrayList<>();
    for (VariableElement parameter : declared.subList(takesContext ? 1 : 0, declared.size())) {
      if (Stream.of(Context.class, UpdateContext.class, TaskContext.class)
          .anyMatch(each -> is(parameter.asType(), each))) {
        mistakes.report(
            parameter,
            method.getSimpleName() + " cannot take this context here",
            "Its one context is a " + context.getSimpleName() + ", as the first parameter");
      } else {
        parameters.add(
            new ActorModel.Parameter(
                parameter.getSimpleName().toString(),
                types.read(parameter),
                isAdded(parameter, kind, parameters)));
      }
    }
    String javadoc = environment.getElementUtils().getDocComment(method);
    return new ActorModel.Method(
        method.getSimpleName().toString(),
        StoredNames.of(method),
        kind,
        takesContext,
        hasEffects,
        marks.on(method, Internal.class),
        survivesRegion(method, kind),
        method.getAnnotation(Presence.class),
        parameters,
        result(method, kind),
        javadoc == null ? "" : javadoc);
  }

  private boolean isAdded(VariableElement parameter, Kind kind, List<ActorModel.Parameter> before) {
    boolean added = parameter.getAnnotation(Added.class) != null;
    boolean isOptional = is(environment.getTypeUtils().erasure(parameter.asType()), Optional.class);
    if (added && (kind == Kind.QUERY || !isOptional)) {
      mistakes.report(
          parameter,
          "Only an Optional parameter of an update or a task can be @Added",
          "Make it an Optional, or add a method of another name");
    } else if (!added && before.stream().anyMatch(ActorModel.Parameter::added)) {
      mistakes.report(
          parameter,
          parameter.getSimpleName() + " follows a parameter that is @Added",
          "Put those that were added last, in the order that they came");
    }
    return added;
  }

  private boolean survivesRegion(ExecutableElement method, Kind kind) {
    boolean marked = marks.on(method, Survives.class);
    if (marked
        && (kind == Kind.QUERY || actor.getAnnotation(Actor.class).value() == Instances.MULTI)) {
      mistakes.report(
          method,
          "Only an update or a task of a single-instance actor can be marked @Survives by itself",
          "Mark the class instead");
    }
    return marked || marks.onClass(Survives.class);
  }

  private ValueType result(ExecutableElement method, Kind kind) {
    TypeMirror result = method.getReturnType();
    boolean awaits = is(result, CompletableFuture.class);
    if (kind == Kind.TASK) {
      if (!awaits || ((DeclaredType) result).getTypeArguments().isEmpty()) {
        mistakes.report(
            method,
            "The task " + method.getSimpleName() + " returns " + result,
            "Return a CompletableFuture<R>, and never block on one");
        return TypeReader.VOID;
      }
      result = ((DeclaredType) result).getTypeArguments().getFirst();
    } else if (awaits) {
      mistakes.report(
          method,
          method.getSimpleName() + " returns a future, but updates and queries cannot wait",
          "Make it a static @Task, which changes state by calling updates");
      return TypeReader.VOID;
    }
    boolean nothing = result.getKind() == TypeKind.VOID || is(result, Void.class);
    return nothing ? TypeReader.VOID : types.read(result, method);
  }

  private void checkDeclaration(ExecutableElement method, Kind kind) {
    String name = method.getSimpleName().toString();
    boolean isStatic = method.getModifiers().contains(Modifier.STATIC);
    if (kind == Kind.TASK && !isStatic) {
      mistakes.report(
          method,
          "The task " + name + " could touch state that changes while it waits",
          "Make it static, and call its own actor through %sRef.of(context, context.key())"
              .formatted(actor.getSimpleName()));
    } else if (kind != Kind.TASK && isStatic) {
      mistakes.report(method, name + " is static, so it has no actor to work on", "Remove static");
    }
    if (method.getModifiers().contains(Modifier.PRIVATE)) {
      mistakes.report(method, "Tern cannot call the private method " + name, "Remove private");
    }
    if (!method.getThrownTypes().isEmpty()) {
      mistakes.report(
          method,
          name + " has a throws clause, but exceptions do not travel",
          "Remove it, and throw Rejected with a reason to decline a call");
    }
    if (Stream.of(OnCreate.class, OnLoad.class, OnDelete.class)
        .anyMatch(hook -> method.getAnnotation(hook) != null)) {
      mistakes.report(method, name + " is both a hook and open to callers", "Split it in two");
    }
    StoredNames.checkNotDropped(StoredNames.of(method) + "()", actor, mistakes);
    if (RESERVED.contains(name) || Names.hash(StoredNames.of(method)) < FIRST_METHOD_ID) {
      mistakes.report(
          method, "Generated code needs the name '" + name + "' for itself", "Rename the method");
    }
  }

  private void checkPresence(ActorModel.Method query, List<ActorModel.Method> all) {
    if (!(query.presence() instanceof Presence hooks)) {
      return;
    }
    if (query.kind() != Kind.QUERY) {
      mistakes.report(
          actor, "Nobody can watch " + query.name() + ", which has @Presence", "Make it a @Query");
    }
    String subject = hooks.subject();
    if (!subject.isEmpty()
        && !subject.equals(Presence.UNCHECKED)
        && query.parameters().stream()
            .noneMatch(it -> (subject + ".").startsWith(it.name() + "."))) {
      mistakes.report(
          actor,
          "The @Presence of %s has the subject %s".formatted(query.name(), subject),
          "Name one of the query's parameters, or a field of one");
    }
    for (String name : List.of(hooks.joined(), hooks.left())) {
      if (all.stream()
          .noneMatch(
              it ->
                  it.name().equals(name)
                      && it.kind() == Kind.UPDATE
                      && it.parameterTypes().equals(query.parameterTypes()))) {
        mistakes.report(
            actor,
            "The @Presence of %s names %s".formatted(query.name(), name),
            "Give the actor an @Internal @Update of that name, with the query's parameters");
      }
    }
  }

  private void checkDistinct(ActorModel.Method earlier, ActorModel.Method later, Element where) {
    if (earlier.name().equals(later.name())) {
      mistakes.report(
          where,
          later.name() + " is overloaded, but a call names a method by its name alone",
          "Give each a name of its own");
    } else if (earlier.id() == later.id() || earlier.constant().equals(later.constant())) {
      mistakes.report(
          where,
          "The methods " + earlier.name() + " and " + later.name() + " would share an id",
          "Rename the newer one");
    }
  }

  static boolean is(TypeMirror type, Class<?> expected) {
    return type instanceof DeclaredType declared
        && ((TypeElement) declared.asElement())
            .getQualifiedName()
            .contentEquals(expected.getName());
  }
}
