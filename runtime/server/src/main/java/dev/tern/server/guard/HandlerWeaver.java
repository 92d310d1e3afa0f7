package dev.tern.server.guard;

import static dev.tern.server.guard.CheckWeaver.CHECKS;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the checks of handlers and monitors.
 *
 * <p>The handler of a finally or synchronized block covers its own first instructions. A check
 * among those that overflowed the stack would be tried again for ever, so it comes after them.
 */
final class HandlerWeaver implements CodeTransform {
  private final List<ExceptionCatch> catches = new ArrayList<>();
  private final Set<Label> passed = new HashSet<>();
  private final List<Runnable> postponed = new ArrayList<>();

  /** While the code is in a handler that covers itself, the range that does. */
  private @Nullable ExceptionCatch ownRange;

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    switch (element) {
      case ExceptionCatch it -> catches.add(it);
      case LabelTarget it -> {
        if (ownRange != null && ownRange.tryEnd().equals(it.label())) {
          endOwnRange(code, ownRange);
        }
        passed.add(it.label());
        beginHandler(code.with(element), it.label());
      }
      case MonitorInstruction it -> {
        pass(code, it.opcode() == Opcode.MONITORENTER ? "entering" : "leaving", CD_Object);
        code.with(element);
      }
      default -> code.with(element);
    }
  }

  @Override
  public void atEnd(CodeBuilder code) {
    catches.forEach(code::with);
  }

  private void beginHandler(CodeBuilder code, Label label) {
    List<ExceptionCatch> own = catches.stream().filter(it -> it.handler().equals(label)).toList();
    for (ExceptionCatch it : own) {
      if (ownRange == null && passed.contains(it.tryStart()) && !passed.contains(it.tryEnd())) {
        ownRange = it;
      }
    }
    if (own.stream().anyMatch(it -> it.catchType().isPresent())) {
      pass(code, "caught", CD_Throwable);
    }
    if (!own.isEmpty()) {
      pass(code, "unwinding", CD_Throwable);
    }
  }

  private void endOwnRange(CodeBuilder code, ExceptionCatch range) {
    catches.set(
        catches.indexOf(range),
        ExceptionCatch.of(
            range.handler(), range.tryStart(), code.newBoundLabel(), range.catchType()));
    postponed.forEach(Runnable::run);
    postponed.clear();
    ownRange = null;
  }

  /** Shows a check what is on top of the stack. */
  private void pass(CodeBuilder code, String check, ClassDesc type) {
    MethodTypeDesc signature = MethodTypeDesc.of(CD_void, type);
    if (ownRange == null) {
      code.dup().invokestatic(CHECKS, check, signature);
      return;
    }
    int slot = code.allocateLocal(TypeKind.REFERENCE);
    code.dup().astore(slot);
    postponed.add(() -> code.aload(slot).invokestatic(CHECKS, check, signature));
  }
}
