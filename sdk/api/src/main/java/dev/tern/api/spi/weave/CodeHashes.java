package dev.tern.api.spi.weave;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what the code of one class does: the names that it uses, its constants and its operators.
 * Lines, variables, packages and the numbers of lambdas are left out, since any edit shifts them.
 */
final class CodeHashes {
  private static final String LAMBDA = "lambda$";

  private final ClassModel type;
  private final Map<String, MethodModel> lambdaBodies = new HashMap<>();

  CodeHashes(ClassModel type) {
    this.type = type;
    type.methods().stream()
        .filter(CodeHashes::isLambdaBody)
        .forEach(it -> lambdaBodies.put(it.methodName().stringValue(), it));
  }

  static boolean isLambdaBody(MethodModel method) {
    return method.methodName().stringValue().startsWith(LAMBDA);
  }

  /** What a lambda or a method reference calls, or null if the instruction makes none. */
  static @Nullable DirectMethodHandleDesc targetOf(InvokeDynamicInstruction made) {
    return made.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
            && made.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
        ? target
        : null;
  }

  /** Never 0. */
  static int mix(int hash, Object part) {
    int mixed = (Integer.rotateLeft(hash, 13) + part.toString().hashCode()) * 0x9E3779B9;
    return mixed == 0 ? 1 : mixed;
  }

  /** Null for a method reference. */
  @Nullable MethodModel bodyOf(DirectMethodHandleDesc target) {
    return target.owner().equals(type.thisClass().asSymbol())
        ? lambdaBodies.get(target.methodName())
        : null;
  }

  int ofClass() {
    return mix(
        type.methods().stream().filter(it -> !isLambdaBody(it)).mapToInt(this::ofMethod).sum(), "");
  }

  /** For an instruction that has any part in a hash, and otherwise 0. */
  int of(CodeElement element) {
    return switch (element) {
      case ConstantInstruction it -> ofConstant(it.constantValue());
      case OperatorInstruction it -> mix(0, it.opcode());
      case FieldInstruction it -> mix(ofOwner(it.owner()), it.name().stringValue());
      case InvokeInstruction it ->
          ofCall(it.owner().asSymbol(), it.name().stringValue(), it.typeSymbol().parameterCount());
      case InvokeDynamicInstruction it when targetOf(it) instanceof DirectMethodHandleDesc target ->
          bodyOf(target) instanceof MethodModel body
              ? ofMethod(body)
              : ofCall(target.owner(), target.methodName(), -1);
      case InvokeDynamicInstruction it ->
          it.bootstrapArgs().stream()
              .filter(String.class::isInstance)
              .map(String::valueOf)
              .reduce(1, CodeHashes::mix, Integer::sum);
      default -> 0;
    };
  }

  /** The hashes of those of its instructions that have any. */
  List<Integer> partsOf(MethodModel method) {
    List<CodeElement> code =
        method.code().stream()
            .flatMap(it -> it.elementStream().filter(Instruction.class::isInstance))
            .toList();
    return IntStream.range(0, code.size())
        .mapToObj(at -> partAt(code, at))
        .filter(it -> it != 0)
        .toList();
  }

  /** As {@link #of}, but 0 for what a weaver has added. */
  int partAt(List<CodeElement> code, int at) {
    boolean isWoven = isHook(code, at) || (takesText(code, at + 1) && isHook(code, at + 1));
    return isWoven ? 0 : of(code.get(at));
  }

  private int ofMethod(MethodModel method) {
    return partsOf(method).stream().reduce(1, CodeHashes::mix);
  }

  private static boolean isHook(List<CodeElement> code, int at) {
    return code.get(at) instanceof InvokeInstruction it
        && it.owner().asSymbol().equals(TaskCodeWeaver.HOOKS);
  }

  private static boolean takesText(List<CodeElement> code, int at) {
    return at < code.size()
        && code.get(at) instanceof InvokeInstruction it
        && it.typeSymbol().parameterCount() == 2;
  }

  private int ofConstant(ConstantDesc value) {
    return mix(0, value instanceof ClassDesc it ? it.displayName() : value);
  }

  private int ofCall(ClassDesc owner, String name, int arguments) {
    return mix(mix(ofOwner(owner), name), arguments);
  }

  private int ofOwner(ClassEntry owner) {
    return ofOwner(owner.asSymbol());
  }

  /** A class may be renamed, and those in it renumbered. */
  private int ofOwner(ClassDesc owner) {
    return owner.equals(type.thisClass().asSymbol())
        ? 0
        : mix(0, owner.displayName().replaceAll(".*\\$\\d*", ""));
  }
}
