package dev.tern.codegen;

import javax.annotation.processing.Messager;
import javax.lang.model.element.Element;
import javax.tools.Diagnostic;

/** The compile errors of one actor class. Each says what is wrong, and then how to mend it. */
final class Mistakes {
  private final Messager messager;
  private boolean any;

  Mistakes(Messager messager) {
    this.messager = messager;
  }

  void report(Element where, String problem, String remedy) {
    any = true;
    messager.printMessage(Diagnostic.Kind.ERROR, problem + ". " + remedy + ".", where);
  }

  boolean any() {
    return any;
  }
}
