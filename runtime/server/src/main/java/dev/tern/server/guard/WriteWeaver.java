package dev.tern.server.guard;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.tern.api.spi.ActorType;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.Set;

/**
 * Rewrites one method, so that {@link WriteMarks} hears before it stores to a field or an array, or
 * calls code that might do so unheard.
 */
final class WriteWeaver implements CodeTransform {
  private static final ClassDesc MARKS = ClassDesc.of(WriteMarks.class.getName());
  private static final String ACTOR_TYPE = ActorType.class.getName().replace('.', '/');

  private static final String LINKED_MAP = "java/util/LinkedHashMap";

  /** They make strings and lambdas, and compare records and patterns. */
  private static final Set<ClassDesc> HARMLESS_BOOTSTRAPS =
      Set.of(
          ClassDesc.of("java.lang.invoke.StringConcatFactory"),
          ClassDesc.of("java.lang.invoke.LambdaMetafactory"),
          ClassDesc.of("java.lang.runtime.ObjectMethods"),
          ClassDesc.of("java.lang.runtime.SwitchBootstraps"));

  private final ClassModel type;
  private final MethodModel method;
  private final KnownCalls calls;

  /** Whether a mark comes before this point on every way to it. */
  private boolean marked;

  /** Whether the last instruction made a lambda whose body is the application's. */
  private boolean afterOwnLambda;

  private WriteWeaver(ClassModel type, MethodModel method, KnownCalls calls) {
    this.type = type;
    this.method = method;
    this.calls = calls;
  }

  static ClassTransform of(ClassModel type, KnownCalls calls) {
    return (builder, element) -> {
      if (element instanceof MethodModel method) {
        CodeTransform weaver = CodeTransform.ofStateful(() -> new WriteWeaver(type, method, calls));
        builder.transformMethod(method, MethodTransform.transformingCode(weaver));
      } else {
        builder.with(element);
      }
    };
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call && beginsActorsMethod(call)) {
      code.invokestatic(MARKS, "methodBegins", MTD_void);
      marked = false;
    }
    if (element instanceof InvokeInstruction call && mayOrderMapByAccess(call)) {
      calls.giveUp();
    }
    marked &= !(element instanceof LabelTarget);
    if (!marked && mayWrite(element)) {
      code.invokestatic(MARKS, "mayWrite", MTD_void);
      marked = true;
    }
    if (!(element instanceof LineNumber)) {
      afterOwnLambda = element instanceof InvokeDynamicInstruction it && calls.makesOwnLambda(it);
    }
    code.with(element);
  }

  private boolean mayWrite(CodeElement element) {
    return switch (element) {
      case ArrayStoreInstruction _ -> true;
      case FieldInstruction it -> it.opcode() == Opcode.PUTFIELD && !initializes(it);
      case InvokeInstruction it -> !calls.writesNothingUnheard(it, afterOwnLambda);
      case InvokeDynamicInstruction it ->
          !HARMLESS_BOOTSTRAPS.contains(it.bootstrapMethod().owner());
      default -> false;
    };
  }

  /** A read changes such a map. One of a subclass counts too, for an adapter may store it. */
  private boolean mayOrderMapByAccess(InvokeInstruction call) {
    return call.owner().asInternalName().equals(LINKED_MAP) && call.type().equalsString("(IFZ)V");
  }

  /** A constructor sets a final field only of the object that it makes. */
  private boolean initializes(FieldInstruction store) {
    return method.methodName().equalsString(INIT_NAME)
        && store.owner().asSymbol().equals(type.thisClass().asSymbol())
        && type.fields().stream()
            .anyMatch(
                it ->
                    it.fieldName().equalsString(store.name().stringValue())
                        && it.flags().has(AccessFlag.FINAL));
  }

  /** The generated {@link ActorType#invoke} has by then decoded the arguments, which does write. */
  private boolean beginsActorsMethod(InvokeInstruction call) {
    return method.methodName().equalsString("invoke")
        && type.interfaces().stream().anyMatch(it -> it.asInternalName().equals(ACTOR_TYPE))
        && method.methodTypeSymbol().parameterCount() > 0
        && call.opcode() == Opcode.INVOKEVIRTUAL
        && call.owner().asSymbol().equals(method.methodTypeSymbol().parameterType(0));
  }
}
