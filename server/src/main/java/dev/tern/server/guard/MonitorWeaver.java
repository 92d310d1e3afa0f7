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
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof ReturnInstruction) {
      code.aload(monitorSlot).monitorexit();
    }
    code.with(element);
  }

  /** As javac has it, the handler covers its own exit, or the JVM would not compile the method. */
  @Override
  public void atEnd(CodeBuilder code) {
    Label handler = code.newBoundLabel();
    code.aload(monitorSlot).monitorexit();
    code.exceptionCatchAll(Objects.requireNonNull(start), code.newBoundLabel(), handler);
    code.athrow();
  }
}
