package dev.tern.server.guard;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Rewrites one method, so that it can neither loop, recurse, join nor lock without a check. */
final class CheckWeaver implements CodeTransform {
  static final ClassDesc CHECKS = ClassDesc.of(RunChecks.class.getName());
  private static final ClassDesc FUTURE = ClassDesc.of(CompletableFuture.class.getName());
  private static final ClassDesc STAGE = ClassDesc.of(CompletionStage.class.getName());
  private static final Set<String> RECOVERING =
      Set.of("exceptionally", "exceptionallyCompose", "handle");

  private final Set<Label> passed = new HashSet<>();

  /**
   * The labels since the last instruction that may allocate. A loop to one cannot fill the heap.
   */
  private final Set<Label> sinceAllocation = new HashSet<>();

  /** Throws {@link IllegalArgumentException} if the class cannot be woven. */
  static byte[] weave(byte[] original, ClassHierarchyResolver hierarchy, KnownCalls calls) {
    ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    try {
      ClassModel type = files.parse(original);
      return weaveChecks(files, files.transformClass(type, WriteWeaver.of(type, calls)));
    } catch (IllegalArgumentException _) {
      // A method may have room for the checks alone, which matter more.
      calls.giveUp();
      return weaveChecks(files, original);
    }
  }

  private static byte[] weaveChecks(ClassFile files, byte[] original) {
    byte[] checked =
        files.transformClass(
            files.parse(MonitorWeaver.weave(files, original)),
            ClassTransform.transformingMethodBodies(
                CodeTransform.ofStateful(CheckWeaver::new)
                    .andThen(CodeTransform.ofStateful(HandlerWeaver::new))));
    // In a pass of its own, since chaining the two would filter the methods of both.
    return files.transformClass(
        files.parse(checked),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(CLASS_INIT_NAME),
            CodeTransform.ofStateful(InitializerWeaver::new)));
  }

  @Override
  public void atStart(CodeBuilder code) {
    poll(code);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof Instruction it && mayAllocate(it)) {
      sinceAllocation.clear();
    }
    switch (element) {
      case LabelTarget target -> {
        passed.add(target.label());
        sinceAllocation.add(target.label());
        code.with(element);
      }
      case NewPrimitiveArrayInstruction array ->
          checkArray(code, bytesOf(array.typeKind())).with(element);
      case NewReferenceArrayInstruction _ -> checkArray(code, Integer.BYTES).with(element);
      case BranchInstruction jump when sinceAllocation.contains(jump.target()) ->
          poll(code).with(element);
      case BranchInstruction jump when passed.contains(jump.target()) ->
          code.invokestatic(CHECKS, "pollInLoop", MTD_void).with(element);
      case InvokeInstruction call when isJoin(call) ->
          code.invokestatic(CHECKS, "join", MethodTypeDesc.of(CD_Object, FUTURE));
      case InvokeInstruction call when recovers(call) -> {
        ClassDesc handler = call.typeSymbol().parameterType(0);
        code.invokestatic(CHECKS, "catching", MethodTypeDesc.of(handler, handler)).with(element);
      }
      default -> code.with(element);
    }
  }

  private static CodeBuilder poll(CodeBuilder code) {
    return code.invokestatic(CHECKS, "poll", MTD_void);
  }

  private static CodeBuilder checkArray(CodeBuilder code, int elementBytes) {
    return code.dup()
        .loadConstant(elementBytes)
        .invokestatic(CHECKS, "newArray", MethodTypeDesc.of(CD_void, CD_int, CD_int));
  }

  private static int bytesOf(TypeKind element) {
    return switch (element) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      default -> Integer.BYTES * element.slotSize();
    };
  }

  private static boolean mayAllocate(Instruction instruction) {
    return switch (instruction.opcode().kind()) {
      case INVOKE,
          INVOKE_DYNAMIC,
          NEW_OBJECT,
          NEW_PRIMITIVE_ARRAY,
          NEW_REF_ARRAY,
          NEW_MULTI_ARRAY ->
          true;
      default -> false;
    };
  }

  /** The others that do have their handler run on another thread, which is no part of the run. */
  private static boolean recovers(InvokeInstruction call) {
    return RECOVERING.contains(call.name().stringValue())
        && (call.owner().asSymbol().equals(FUTURE) || call.owner().asSymbol().equals(STAGE));
  }

  private static boolean isJoin(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKEVIRTUAL
        && call.name().equalsString("join")
        && call.owner().asSymbol().equals(FUTURE);
  }
}
