package dev.tern.codegen;

import com.palantir.javapoet.CodeBlock;
import dev.tern.api.Dropped;
import dev.tern.api.RenamedFrom;
import dev.tern.api.spi.codec.Migrations;
import java.util.ArrayList;
import java.util.List;
import javax.lang.model.element.Element;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;

/** Reads {@link RenamedFrom} and {@link Dropped}. */
final class StoredNames {
  private StoredNames() {}

  /** The name that stands for an element on wire and disk. */
  static String of(Element element) {
    RenamedFrom renamed = element.getAnnotation(RenamedFrom.class);
    return renamed == null ? element.getSimpleName().toString() : renamed.value();
  }

  /** What a class and its superclasses have dropped. */
  static List<String> droppedBy(TypeElement type) {
    List<String> names = new ArrayList<>();
    if (type.getSuperclass() instanceof DeclaredType parent) {
      names.addAll(droppedBy((TypeElement) parent.asElement()));
    }
    if (type.getAnnotation(Dropped.class) instanceof Dropped dropped) {
      names.addAll(List.of(dropped.value()));
      for (String field : dropped.migrated()) {
        names.addAll(List.of(field, Migrations.noteOn(field)));
      }
      for (String name : dropped.discarded()) {
        names.addAll(List.of(name, Migrations.discardNoteOn(name)));
      }
    }
    return names;
  }

  /** Reports a name, spelled as {@link Dropped} spells it, that is both dropped and in use. */
  static void checkNotDropped(String name, TypeElement owner, CompileErrors mistakes) {
    List<String> dropped = droppedBy(owner);
    if (dropped.contains(name) || dropped.contains(Dropped.EVERYTHING)) {
      mistakes.report(
          owner,
          "%s has dropped %s, and yet declares it".formatted(owner.getSimpleName(), name),
          "Data may remain under a dropped name, so choose another");
    }
  }

  static CodeBlock literal(List<String> names) {
    return CodeBlock.of(
        "$T.of($L)",
        List.class,
        names.stream().map(it -> CodeBlock.of("$S", it)).collect(CodeBlock.joining(",$W")));
  }
}
