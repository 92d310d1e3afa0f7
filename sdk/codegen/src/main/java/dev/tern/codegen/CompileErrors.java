package dev.tern.codegen;

import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import javax.annotation.processing.Messager;
import javax.lang.model.element.Element;
import javax.tools.Diagnostic;

/** The compile errors of one actor class. Each says what is wrong, and then how to mend it. */
final class CompileErrors {
  private final Messager messager;
  private boolean any;

  CompileErrors(Messager messager) {
    this.messager = messager;
  }

  void report(Element where, String problem, String remedy) {
    any = true;
    messager.printMessage(Diagnostic.Kind.ERROR, problem + ". " + remedy + ".", where);
  }

  void report(Trees trees, TreePath where, String problem, String remedy) {
    any = true;
    trees.printMessage(
        Diagnostic.Kind.ERROR,
        problem + ". " + remedy + ".",
        where.getLeaf(),
        where.getCompilationUnit());
  }

  boolean any() {
    return any;
  }
}
