package dev.tern.codegen;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.LambdaExpressionTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TaskEvent;
import com.sun.source.util.TaskListener;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import dev.tern.api.Actor;
import dev.tern.api.TaskContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Types;

/**
 * Refuses a call that would block an actor's event loop. It runs once bodies have their types,
 * since by its name alone a future's {@code join()} looks like that of a lobby.
 *
 * <p>It follows calls only within the actor's outermost class, and passes over work that is meant
 * for {@link TaskContext#blocking}.
 */
final class BlockingCheck implements TaskListener {
  private static final String SUPPRESSION = "blocking";
  private static final String CHAIN =
      "In a @Task, chain the future with thenCompose or thenApply and return it, or use resultNow() if it is surely done. In an update, send a letter";
  private static final String REMIND =
      "To act later, use an UpdateContext's remind or startTimer. In a @Task, use context.sleep, or put the work in context.blocking(() -> ...)";

  private record Blocker(String type, Set<String> methods, String remedy) {}

  private static final List<Blocker> BLOCKERS =
      List.of(
          new Blocker("java.util.concurrent.Future", Set.of("join", "get"), CHAIN),
          new Blocker("java.lang.Thread", Set.of("sleep", "join"), REMIND),
          new Blocker("java.util.concurrent.TimeUnit", Set.of("sleep"), REMIND),
          new Blocker("java.util.concurrent.CountDownLatch", Set.of("await"), REMIND));

  private final ProcessingEnvironment environment;
  private final Trees trees;
  private final Set<Element> reached = new HashSet<>();

  private BlockingCheck(ProcessingEnvironment environment) {
    this.environment = environment;
    this.trees = Trees.instance(environment);
  }

  /** Does nothing under a compiler that does not show its trees. */
  static void install(ProcessingEnvironment environment) {
    try {
      JavacTask.instance(environment).addTaskListener(new BlockingCheck(environment));
      JavacTask.instance(environment).addTaskListener(new TaskWeaver(environment));
    } catch (IllegalArgumentException notJavac) {
      // A node still stops such a call when it runs.
    }
  }

  @Override
  public void finished(TaskEvent event) {
    if (event.getKind() == TaskEvent.Kind.ANALYZE && event.getTypeElement() != null) {
      reached.clear();
      findActors(event.getTypeElement(), event.getTypeElement());
      if (trees.getPath(event.getTypeElement()) instanceof TreePath path) {
        new WorkResultCheck(environment).scan(path, null);
      }
    }
  }

  private void findActors(TypeElement type, TypeElement outermost) {
    if (type.getAnnotation(Actor.class) != null) {
      for (Element member : type.getEnclosedElements()) {
        if (member.getKind() == ElementKind.CONSTRUCTOR || isEntry(member)) {
          follow(member, outermost);
        }
      }
    }
    ElementFilter.typesIn(type.getEnclosedElements()).forEach(it -> findActors(it, outermost));
  }

  private static boolean isEntry(Element member) {
    return member.getKind() == ElementKind.METHOD
        && member.getAnnotationMirrors().stream()
            .anyMatch(it -> it.getAnnotationType().toString().startsWith("dev.tern.api."));
  }

  private void follow(Element method, TypeElement outermost) {
    if (isWithin(method, outermost)
        && !isSuppressed(method)
        && reached.add(method)
        && trees.getPath(method) instanceof TreePath path
        && path.getLeaf() instanceof MethodTree) {
      new Calls(outermost).scan(path, null);
    }
  }

  private static boolean isWithin(Element element, TypeElement type) {
    return element.equals(type)
        || (element.getEnclosingElement() instanceof Element outer && isWithin(outer, type));
  }

  private static boolean isSuppressed(Element element) {
    return (element.getAnnotation(SuppressWarnings.class) instanceof SuppressWarnings it
            && List.of(it.value()).contains(SUPPRESSION))
        || (element.getEnclosingElement() instanceof TypeElement outer && isSuppressed(outer));
  }

  private boolean isA(TypeMirror type, String name) {
    Types types = environment.getTypeUtils();
    TypeMirror wanted = environment.getElementUtils().getTypeElement(name).asType();
    return types.isSubtype(types.erasure(type), types.erasure(wanted));
  }

  private final class Calls extends TreePathScanner<Void, Void> {
    private final TypeElement outermost;

    Calls(TypeElement outermost) {
      this.outermost = outermost;
    }

    @Override
    public Void visitMethodInvocation(MethodInvocationTree call, Void unused) {
      check(call);
      return super.visitMethodInvocation(call, null);
    }

    @Override
    public Void visitMemberReference(MemberReferenceTree reference, Void unused) {
      if (!isWork()) {
        check(reference);
      }
      return super.visitMemberReference(reference, null);
    }

    @Override
    public Void visitLambdaExpression(LambdaExpressionTree lambda, Void unused) {
      return isWork() ? null : super.visitLambdaExpression(lambda, null);
    }

    @Override
    public Void visitClass(ClassTree local, Void unused) {
      return isWork() ? null : super.visitClass(local, null);
    }

    /** Whether this is a {@link Callable}, as blocking work is. */
    private boolean isWork() {
      return trees.getTypeMirror(getCurrentPath()) instanceof TypeMirror type
          && isA(type, Callable.class.getName());
    }

    private void check(Tree call) {
      if (!(trees.getElement(getCurrentPath()) instanceof ExecutableElement callee)) {
        return;
      }
      String name = callee.getSimpleName().toString();
      for (Blocker blocker : BLOCKERS) {
        if (blocker.methods.contains(name)
            && isA(callee.getEnclosingElement().asType(), blocker.type)) {
          new CompileErrors(environment.getMessager())
              .report(
                  trees,
                  new TreePath(getCurrentPath(), call),
                  name + "() would block the thread that this actor shares with thousands",
                  blocker.remedy);
        }
      }
      follow(callee, outermost);
    }
  }
}
