package dev.tern.codegen;

import static dev.tern.api.spi.weave.TaskCodeWeaver.HOOKS;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.util.TaskEvent;
import com.sun.source.util.TaskListener;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import dev.tern.api.spi.TaskHooks;
import dev.tern.api.spi.weave.TaskCodeWeaver;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.net.URI;
import java.nio.file.FileSystemNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.TypeElement;
import javax.tools.StandardLocation;

/**
 * Adds the calls of {@link TaskHooks} to each class file that the compiler has just written. A
 * node's own weaving would not do: a test kit runs classes as they are, and types are erased by
 * then. A class that uses no future and starts no work is left alone.
 */
final class TaskWeaver implements TaskListener {
  private static final ClassDesc FUTURE = ClassDesc.of(CompletableFuture.class.getName());
  private static final ClassDesc WORK = ClassDesc.of(Callable.class.getName());
  private static final Set<String> FACTORIES =
      Set.of("allOf", "anyOf", "completedFuture", "failedFuture");

  private final ProcessingEnvironment environment;
  private final Map<CompilationUnitTree, WorkTypes> workTypes = new HashMap<>();

  TaskWeaver(ProcessingEnvironment environment) {
    this.environment = environment;
  }

  @Override
  public void finished(TaskEvent event) {
    if (!(event.getTypeElement() instanceof TypeElement type)) {
      return;
    }
    if (event.getKind() == TaskEvent.Kind.ANALYZE
        && Trees.instance(environment).getPath(type) instanceof TreePath path) {
      workTypes
          .computeIfAbsent(event.getCompilationUnit(), _ -> new WorkTypes(environment))
          .scan(path, null);
    } else if (event.getKind() == TaskEvent.Kind.GENERATE
        && workTypes.get(event.getCompilationUnit()) instanceof WorkTypes types
        && environment.getElementUtils().getTypeElement(TaskHooks.class.getName()) != null) {
      weave(type, types);
    }
  }

  private void weave(TypeElement type, WorkTypes types) {
    String name = environment.getElementUtils().getBinaryName(type).toString();
    try {
      URI place =
          environment
              .getFiler()
              .getResource(StandardLocation.CLASS_OUTPUT, "", name.replace('.', '/') + ".class")
              .toUri();
      Path file = Path.of(place);
      if (Files.exists(file)) {
        byte[] original = Files.readAllBytes(file);
        ClassWeaver weaver = new ClassWeaver(type, types);
        byte[] shared = TaskCodeWeaver.weave(original);
        byte[] woven = TaskCodeWeaver.weave(shared, weaver);
        if (weaver.changed || !Arrays.equals(shared, original)) {
          Files.write(file, woven);
        }
      }
    } catch (IOException | FileSystemNotFoundException e) {
      new CompileErrors(environment.getMessager())
          .report(
              type,
              "Tern could not rewrite the class file of %s (%s)".formatted(name, e),
              "Have the compiler write its classes to a folder");
    }
  }

  private static String nameOf(ClassDesc type) {
    return type.isClassOrInterface() ? type.packageName() + "." + type.displayName() : "";
  }

  /** Adds what holds only of this compiler's code, or needs its types. */
  private final class ClassWeaver implements TaskCodeWeaver.ElementWeaver {
    private final TypeElement type;
    private final WorkTypes types;
    private int line;

    /** How many futures have yet to be initialised. A subclass's call of super has no such. */
    private int newFutures;

    boolean changed;

    ClassWeaver(TypeElement type, WorkTypes types) {
      this.type = type;
      this.types = types;
    }

    /** A static field's future is made plain, since it outlasts the task that first needs it. */
    @Override
    public void weave(CodeBuilder out, CodeAttribute code, int at, CodeElement element) {
      boolean adopts = !code.parent().orElseThrow().methodName().equalsString(CLASS_INIT_NAME);
      switch (element) {
        case LineNumber it -> line = it.line();
        case NewObjectInstruction it when it.className().asSymbol().equals(FUTURE) -> newFutures++;
        case InvokeInstruction it when takesWork(it) -> addType(out);
        default -> {}
      }
      out.with(element);
      if (element instanceof InvokeInstruction it && endsMakingOfFuture(it) && adopts) {
        out.invokestatic(HOOKS, "adopt", MethodTypeDesc.of(FUTURE, FUTURE));
        changed = true;
      }
    }

    private boolean takesWork(InvokeInstruction call) {
      return WorkTypes.takesWork(
          nameOf(call.owner().asSymbol()),
          call.typeSymbol().parameterList().stream().map(TaskWeaver::nameOf).toList(),
          nameOf(call.typeSymbol().returnType()));
    }

    private boolean endsMakingOfFuture(InvokeInstruction call) {
      if (!call.owner().asSymbol().equals(FUTURE)) {
        return false;
      }
      if (call.name().equalsString(INIT_NAME) && newFutures > 0) {
        newFutures--;
        return true;
      }
      return FACTORIES.contains(call.name().stringValue());
    }

    private void addType(CodeBuilder out) {
      Set<String> signatures = types.at(line);
      if (signatures.size() == 1 && !signatures.contains(WorkTypes.UNKNOWN)) {
        out.loadConstant(signatures.iterator().next())
            .invokestatic(HOOKS, "typed", MethodTypeDesc.of(WORK, WORK, CD_String));
        changed = true;
      } else if (signatures.stream().anyMatch(it -> it.contains("<"))) {
        new CompileErrors(environment.getMessager())
            .report(
                type,
                "Tern cannot tell apart the results of the blocking work at line " + line,
                "Give each call a line of its own, and compile with line numbers");
      }
    }
  }
}
