package dev.tern.core.task;

import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The kind of callback from which a task's code makes a call. It is read from the stack and from
 * the callback's class, since a future shows neither who called nor what a callback looks at.
 */
enum CallOrigin {
  /** Anything but a {@code whenComplete}. After a failure, only a handler leads there. */
  STAGE,
  /** A {@code whenComplete} that has looked at how its future ended. */
  OBSERVER,
  /** A {@code whenComplete} that has not, and so does the same after a success. */
  FINALLY;

  /** Through one of these a callback can tell a failure, though it reads no parameter. */
  private static final Set<String> FLAGS =
      Stream.of(
              CompletableFuture.class, AtomicBoolean.class, AtomicReference.class, boolean[].class)
          .map(Class::descriptorString)
          .collect(Collectors.toUnmodifiableSet());

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** Stands for the calls of a method that never looks. A method reference has no frame to name. */
  private static final String ALL_CALLS = "*";

  /** These run what is chained to a future that has succeeded, as a part of whatever chains it. */
  private static final Set<String> AT_ONCE =
      Set.of("uniComposeStage", "uniApplyNow", "uniAcceptNow", "uniRunNow");

  /** By a method's name and descriptor, those of the methods that it calls only before it looks. */
  private static final ClassValue<Map<String, Set<String>>> HEEDLESS_CALLS =
      new ClassValue<>() {
        @Override
        protected Map<String, Set<String>> computeValue(Class<?> type) {
          return methodsOf(type).stream()
              .collect(
                  Collectors.toUnmodifiableMap(
                      it -> it.methodName().stringValue() + it.methodType().stringValue(),
                      CallOrigin::heedlessCalls));
        }
      };

  static CallOrigin ofCurrentCall() {
    return STACK.walk(frames -> innermost(frames.iterator()));
  }

  private static CallOrigin innermost(Iterator<StackFrame> frames) {
    StackFrame callback = frames.next();
    StackFrame callee = callback;
    while (frames.hasNext()) {
      StackFrame caller = frames.next();
      if (isOfFuture(caller)
          && !isOfFuture(callback)
          && !AT_ONCE.contains(caller.getMethodName())) {
        return caller.getMethodName().startsWith("uniWhenComplete")
            ? ofAction(callback, callee)
            : STAGE;
      }
      callee = callback;
      callback = caller;
    }
    return STAGE;
  }

  private static boolean isOfFuture(StackFrame frame) {
    return frame.getDeclaringClass().getNestHost() == CompletableFuture.class;
  }

  private static CallOrigin ofAction(StackFrame action, StackFrame callee) {
    Set<String> heedless =
        HEEDLESS_CALLS.get(action.getDeclaringClass()).getOrDefault(signature(action), Set.of());
    return heedless.contains(ALL_CALLS) || heedless.contains(signature(callee))
        ? FINALLY
        : OBSERVER;
  }

  private static String signature(StackFrame frame) {
    return frame.getMethodName() + frame.getDescriptor();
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

  private static Set<String> heedlessCalls(MethodModel method) {
    Set<Integer> telling = tellingSlots(method);
    Set<String> calls = new HashSet<>();
    boolean looked = telling.isEmpty();
    for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
      looked |= element instanceof LoadInstruction load && telling.contains(load.slot());
      if (element instanceof InvokeInstruction call) {
        String signature = call.name().stringValue() + call.type().stringValue();
        var _ = looked ? calls.remove(signature) : calls.add(signature);
      }
    }
    return looked ? calls : Set.of(ALL_CALLS);
  }

  /** Those of the result and the failure, and of any future or flag that a lambda has captured. */
  private static Set<Integer> tellingSlots(MethodModel method) {
    List<ClassDesc> parameters = method.methodTypeSymbol().parameterList();
    Set<Integer> slots = new HashSet<>();
    int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
    for (int i = 0; parameters.size() >= 2 && i < parameters.size(); i++) {
      if (i >= parameters.size() - 2 || FLAGS.contains(parameters.get(i).descriptorString())) {
        slots.add(slot);
      }
      slot += TypeKind.from(parameters.get(i)).slotSize();
    }
    return slots;
  }
}
