package dev.tern.server.guard;

import static dev.tern.server.guard.CheckWeaver.CHECKS;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Has a static initializer say when it begins and ends, so that no check throws in between. */
final class InitializerWeaver implements CodeTransform {
  private @Nullable Label start;

  @Override
  public void atStart(CodeBuilder code) {
    code.invokestatic(CHECKS, "initializerBegins", MTD_void);
    start = code.newBoundLabel();
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof ReturnInstruction) {
      code.invokestatic(CHECKS, "initializerEnds", MTD_void);
    }
    code.with(element);
  }

  @Override
  public void atEnd(CodeBuilder code) {
    Label end = code.newBoundLabel();
    code.invokestatic(CHECKS, "initializerEnds", MTD_void).athrow();
    code.exceptionCatchAll(Objects.requireNonNull(start), end, end);
  }
}
