package dev.tern.server.guard;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes a block of a synchronized method, so that a check can come before its monitor. */
final class MonitorWeaver implements CodeTransform {
  /** The class of a static method. */
  private final @Nullable ClassDesc owner;

  private int monitorSlot;
  private @Nullable Label start;
  private @Nullable Label handler;

  private MonitorWeaver(@Nullable ClassDesc owner) {
    this.owner = owner;
  }

  static byte[] weave(ClassFile files, byte[] original) {
    ClassModel type = files.parse(original);
    // Code that is older cannot load a class as a constant.
    if (type.majorVersion() < ClassFile.JAVA_5_VERSION
        || type.methods().stream().noneMatch(MonitorWeaver::isSynchronized)) {
      return original;
    }
    return files.transformClass(
        type,
        (builder, element) -> {
          if (element instanceof MethodModel method && isSynchronized(method)) {
            boolean isStatic = method.flags().has(AccessFlag.STATIC);
            builder.transformMethod(method, asBlock(isStatic ? type.thisClass().asSymbol() : null));
          } else {
            builder.with(element);
          }
        });
  }

  private static boolean isSynchronized(MethodModel method) {
    return method.flags().has(AccessFlag.SYNCHRONIZED) && method.code().isPresent();
  }

  private static MethodTransform asBlock(@Nullable ClassDesc owner) {
    return (method, element) -> {
      switch (element) {
        case AccessFlags flags -> method.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
        case CodeModel code ->
            method.transformCode(code, CodeTransform.ofStateful(() -> new MonitorWeaver(owner)));
        default -> method.with(element);
      }
    };
  }

  @Override
  public void atStart(CodeBuilder code) {
    monitorSlot = code.allocateLocal(TypeKind.REFERENCE);
    (owner == null ? code.aload(0) : code.ldc(owner)).dup().astore(monitorSlot).monitorenter();
    start = code.newBoundLabel();
    handler = code.newLabel();
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof ReturnInstruction) {
      exit(code).with(element);
      start = code.newBoundLabel();
    } else {
      code.with(element);
    }
  }

  /** As javac has it, the handler covers its own exit, or the JVM would not compile the method. */
  @Override
  public void atEnd(CodeBuilder code) {
    exit(code.labelBinding(Objects.requireNonNull(handler))).athrow();
  }

  /** Ends a range of the handler, which would fail for ever if it met a monitor that is free. */
  private CodeBuilder exit(CodeBuilder code) {
    code.aload(monitorSlot).monitorexit();
    return code.exceptionCatchAll(
        Objects.requireNonNull(start), code.newBoundLabel(), Objects.requireNonNull(handler));
  }
}
