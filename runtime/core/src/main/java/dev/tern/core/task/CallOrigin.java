package dev.tern.core.task;

import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The kind of callback from which a task's code makes a call. It is read from the stack and from
 * the callback's class, since a future shows neither who called nor what a callback looks at.
 */
enum CallOrigin {
  /** Anything but a {@code whenComplete}. After a failure, only a handler leads there. */
  STAGE,
  /** A {@code whenComplete} that reads the result or the failure that it is given. */
  OBSERVER,
  /** A {@code whenComplete} that reads neither, and so does the same after a success. */
  FINALLY;

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** These run what is chained to a future that has succeeded, as a part of whatever chains it. */
  private static final Set<String> AT_ONCE =
      Set.of("uniComposeStage", "uniApplyNow", "uniAcceptNow", "uniRunNow");

  /** The name and descriptor of each method that reads neither of its last two parameters. */
  private static final ClassValue<Set<String>> HEEDLESS_METHODS =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return methodsOf(type).stream()
              .filter(CallOrigin::ignoresLastTwoParameters)
              .map(it -> it.methodName().stringValue() + it.methodType().stringValue())
              .collect(Collectors.toUnmodifiableSet());
        }
      };

  static CallOrigin ofCurrentCall() {
    return STACK.walk(frames -> innermost(frames.iterator()));
  }

  private static CallOrigin innermost(Iterator<StackFrame> frames) {
    StackFrame callback = frames.next();
    while (frames.hasNext()) {
      StackFrame caller = frames.next();
      if (isOfFuture(caller)
          && !isOfFuture(callback)
          && !AT_ONCE.contains(caller.getMethodName())) {
        return caller.getMethodName().startsWith("uniWhenComplete") ? ofAction(callback) : STAGE;
      }
      callback = caller;
    }
    return STAGE;
  }

  private static boolean isOfFuture(StackFrame frame) {
    return frame.getDeclaringClass().getNestHost() == CompletableFuture.class;
  }

  private static CallOrigin ofAction(StackFrame action) {
    Set<String> heedless = HEEDLESS_METHODS.get(action.getDeclaringClass());
    return heedless.contains(action.getMethodName() + action.getDescriptor()) ? FINALLY : OBSERVER;
  }

  /** None if the class has no file that can be read. */
  private static List<MethodModel> methodsOf(Class<?> type) {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream in = type.getResourceAsStream(file)) {
      return in == null ? List.of() : ClassFile.of().parse(in.readAllBytes()).methods();
    } catch (IOException | IllegalArgumentException _) {
      return List.of();
    }
  }

  private static boolean ignoresLastTwoParameters(MethodModel method) {
    List<ClassDesc> parameters = method.methodTypeSymbol().parameterList();
    if (parameters.size() < 2) {
      return false;
    }
    int[] slots = parameters.stream().mapToInt(it -> TypeKind.from(it).slotSize()).toArray();
    int end = (method.flags().has(AccessFlag.STATIC) ? 0 : 1) + Arrays.stream(slots).sum();
    int first = end - slots[slots.length - 1] - slots[slots.length - 2];
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .noneMatch(
            it -> it instanceof LoadInstruction load && load.slot() >= first && load.slot() < end);
  }
}
