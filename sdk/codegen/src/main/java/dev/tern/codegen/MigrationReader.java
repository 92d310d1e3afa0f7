package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import dev.tern.api.MigratedFrom;
import dev.tern.codegen.StructModel.Member;
import java.util.ArrayList;
import java.util.List;
import javax.lang.model.SourceVersion;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;

/** Reads the {@link MigratedFrom} methods of one record or class. */
record MigrationReader(TypeReader types, StructModel struct, CompileErrors mistakes) {
  /** Adds them to the struct, whose members have been read. */
  void readAll() {
    for (TypeMirror at = struct.element().asType();
        at instanceof DeclaredType type;
        at = ((TypeElement) type.asElement()).getSuperclass()) {
      for (ExecutableElement method :
          ElementFilter.methodsIn(type.asElement().getEnclosedElements())) {
        if (method.getAnnotation(MigratedFrom.class) instanceof MigratedFrom from) {
          read(method, List.of(from.value()));
        }
      }
    }
  }

  private void read(ExecutableElement method, List<String> names) {
    String name = method.getSimpleName().toString();
    Member target =
        struct.members().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    if (target == null || !TypeName.get(method.getReturnType()).equals(target.type().java())) {
      mistakes.report(
          method,
          "The migration " + name + " computes no field",
          "Give it the name of the new field, and have it return exactly that field's type");
    } else if (!method.getModifiers().contains(Modifier.STATIC)
        || !method.getThrownTypes().isEmpty()
        || !types.isVisible(method)) {
      mistakes.report(
          method,
          "Tern cannot call the migration " + name,
          "Make it static and not private, and declare no exception");
    } else if (names.isEmpty()
        || names.size() != method.getParameters().size()
        || !names.stream().allMatch(SourceVersion::isIdentifier)) {
      mistakes.report(
          method,
          "The migration " + name + " does not take the fields that it names",
          "Name at least one old field, and give it one parameter for each");
    } else if (struct.members().stream().anyMatch(it -> names.contains(it.storedName()))) {
      mistakes.report(
          method,
          "The migration " + name + " names a field that is still declared",
          "Remove the old field");
    } else if (struct.migrations().stream().anyMatch(it -> it.target().equals(target))) {
      mistakes.report(method, "The field " + name + " has two migrations", "Keep one");
    } else {
      ClassName owner = ClassName.get((TypeElement) method.getEnclosingElement());
      List<Member> sources = new ArrayList<>();
      for (int i = 0; i < names.size(); i++) {
        ValueType type = types.read(method.getParameters().get(i));
        sources.add(
            new Member(
                names.get(i), names.get(i), type, owner, type.java(), false, false, false, false));
      }
      struct.migrations().add(new StructModel.Migration(owner, target, sources));
    }
  }
}
