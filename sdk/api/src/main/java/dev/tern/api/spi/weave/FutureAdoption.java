package dev.tern.api.spi.weave;

import static dev.tern.api.spi.weave.TaskCodeWeaver.HOOKS;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;

/**
 * Has one class chain and join only futures of the running task, wherever they were made. So the
 * task's run sees each stage that fails.
 */
final class FutureAdoption {
  static final ClassDesc FUTURE = ClassDesc.of(CompletableFuture.class.getName());
  static final ClassDesc STAGE = ClassDesc.of(CompletionStage.class.getName());
  private static final Set<ClassDesc> ADOPTABLE = Set.of(FUTURE, STAGE, FUTURE.arrayType());

  /** The methods that make a future depend on others. */
  private static final Pattern CHAINING =
      Pattern.compile("(then|runAfter|applyTo|accept|handle|when|exceptionally).*|allOf|anyOf");

  private record Bridge(DirectMethodHandleDesc from, DirectMethodHandleDesc to) {}

  private final ClassModel type;
  private final List<Bridge> bridges = new ArrayList<>();

  FutureAdoption(ClassModel type) {
    this.type = type;
  }

  static boolean chains(InvokeInstruction call) {
    return chains(call.owner().asSymbol(), call.name().stringValue());
  }

  /** Whether it makes a reference to a method that chains, such as {@code DONE::thenRun}. */
  static boolean refersToChaining(InvokeDynamicInstruction made) {
    return CodeHashes.targetOf(made) instanceof DirectMethodHandleDesc target
        && made.bootstrapMethod().methodName().equals("metafactory")
        && chains(target.owner(), target.methodName());
  }

  /** Whether {@link #adoptOperands} writes such an instruction. */
  static boolean mayBeWoven(Instruction step) {
    return step instanceof LoadInstruction
        || step instanceof StoreInstruction
        || (step instanceof InvokeInstruction it && it.owner().asSymbol().equals(HOOKS));
  }

  /** The arguments are set aside, from {@code freeSlot} on, to get at the receiver. */
  static void adoptOperands(CodeBuilder out, InvokeInstruction call, int freeSlot) {
    List<ClassDesc> parameters = call.typeSymbol().parameterList();
    for (int i = parameters.size() - 1; i >= 0; i--) {
      adopt(out, parameters.get(i));
      out.astore(freeSlot + i);
    }
    if (call.opcode() != Opcode.INVOKESTATIC && call.opcode() != Opcode.INVOKESPECIAL) {
      adopt(out, call.owner().asSymbol());
    }
    for (int i = 0; i < parameters.size(); i++) {
      out.aload(freeSlot + i);
    }
  }

  /** Makes the reference anew, to a method of this class that adopts and then chains. */
  void referToBridge(CodeBuilder out, InvokeDynamicInstruction made) {
    DirectMethodHandleDesc target = Objects.requireNonNull(CodeHashes.targetOf(made));
    MethodTypeDesc operands = target.invocationType();
    if (made.typeSymbol().parameterCount() > 0) {
      operands = operands.changeParameterType(0, made.typeSymbol().parameterType(0));
    }
    DirectMethodHandleDesc bridge =
        MethodHandleDesc.ofMethod(
            type.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
            type.thisClass().asSymbol(),
            "lambda$adopting$$" + bridges.size(),
            operands);
    bridges.add(new Bridge(bridge, target));
    ConstantDesc[] arguments = made.bootstrapArgs().toArray(ConstantDesc[]::new);
    arguments[1] = bridge;
    out.invokedynamic(
        DynamicCallSiteDesc.of(
            made.bootstrapMethod(), made.name().stringValue(), made.typeSymbol(), arguments));
  }

  void addBridges(ClassBuilder out) {
    for (Bridge it : bridges) {
      out.withMethodBody(
          it.from.methodName(),
          it.from.invocationType(),
          ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
          code -> writeBridge(code, it.to));
    }
  }

  private static void writeBridge(CodeBuilder out, DirectMethodHandleDesc target) {
    List<ClassDesc> operands = target.invocationType().parameterList();
    for (int i = 0; i < operands.size(); i++) {
      adopt(out.aload(i), operands.get(i));
    }
    Opcode call =
        switch (target.kind()) {
          case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
          case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
          default -> Opcode.INVOKEVIRTUAL;
        };
    MethodTypeDesc signature = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    out.invoke(call, target.owner(), target.methodName(), signature, target.isOwnerInterface())
        .areturn();
  }

  private static boolean chains(ClassDesc owner, String method) {
    return ADOPTABLE.contains(owner) && CHAINING.matcher(method).matches();
  }

  private static void adopt(CodeBuilder out, ClassDesc onStack) {
    if (ADOPTABLE.contains(onStack)) {
      out.invokestatic(HOOKS, "adopt", MethodTypeDesc.of(onStack, onStack));
    }
  }
}
