package dev.tern.codegen;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.Elements;
import javax.tools.JavaFileObject;

/**
 * The bytecode that the objects of a class without source may run outside the JDK. A call through
 * an interface leads to every class of which that code makes an object, or finds one in a static
 * field.
 */
final class ReachedCode {
  /**
   * Of a call with its descriptor. A {@code VarHandle} that takes no object is of a static field.
   */
  private static final Pattern REFLECTION =
      Pattern.compile(
          "java\\.lang\\.reflect\\.(Field\\.[gs]et(?!Name|Type|Modifiers|Annotation|Accessible).*|Method\\.invoke|Constructor\\.newInstance|Proxy\\.).*"
              + "|java\\.lang\\.Class\\.newInstance.*"
              + "|java\\.lang\\.invoke\\.(MethodHandle\\.invoke.*|VarHandle\\.get\\w*\\(\\).*)"
              + "|java\\.util\\.ServiceLoader\\..*");

  private final Elements elements;
  private final Map<ClassDesc, Optional<ClassModel>> classes = new HashMap<>();
  private final Set<String> met = new HashSet<>();
  private final List<MethodModel> reached = new ArrayList<>();

  /** The names and descriptors of the methods that are called on some object. */
  private final Set<String> calledOnObjects = new HashSet<>();

  /** The classes whose objects may lie in the static fields that are read. */
  private final Set<ClassDesc> inStaticFields = new LinkedHashSet<>();

  private final List<String> gaps = new ArrayList<>();

  ReachedCode(ClassModel stored, Elements elements) {
    this.elements = elements;
    // Its superclasses are judged by themselves, since each may bear its own mark.
    Stream.concat(Stream.of(stored), stored.interfaces().stream().flatMap(this::lineageOf))
        .flatMap(ReachedCode::methodsOfObjects)
        .forEach(this::reach);
    for (int next = 0; next < reached.size(); ) {
      while (next < reached.size()) {
        codeOf(reached.get(next++)).forEach(this::follow);
      }
      inStaticFields.stream()
          .flatMap(this::lineageOf)
          .flatMap(ReachedCode::methodsOfObjects)
          .filter(it -> calledOnObjects.contains(signatureOf(it)))
          .forEach(this::reach);
    }
  }

  List<MethodModel> methods() {
    return reached;
  }

  Stream<Instruction> instructions() {
    return reached.stream().flatMap(ReachedCode::codeOf);
  }

  /** Where the code cannot be followed, as words that follow the class's name. */
  Optional<String> firstGap() {
    return gaps.stream().findFirst();
  }

  private void follow(Instruction instruction) {
    switch (instruction) {
      case InvokeInstruction it ->
          call(
              it.owner().asSymbol(),
              it.name().stringValue(),
              it.type().stringValue(),
              it.opcode() == Opcode.INVOKEVIRTUAL || it.opcode() == Opcode.INVOKEINTERFACE);
      case InvokeDynamicInstruction lambda -> {
        for (var argument : lambda.bootstrapArgs()) {
          if (argument instanceof DirectMethodHandleDesc it) {
            call(it.owner(), it.methodName(), it.lookupDescriptor(), true);
          }
        }
      }
      case FieldInstruction it
          when it.opcode() == Opcode.GETSTATIC && !it.typeSymbol().isPrimitive() -> {
        inStaticFields.add(it.typeSymbol());
        madeBy(it.owner().asSymbol(), "<clinit>").forEach(inStaticFields::add);
      }
      default -> {}
    }
  }

  private void call(ClassDesc owner, String name, String descriptor, boolean onObject) {
    if (!owner.isClassOrInterface() || isLogger(owner.displayName())) {
      return;
    }
    if (REFLECTION.matcher(nameOf(owner) + "." + name + descriptor).matches()) {
      gaps.add("uses reflection, by %s.%s".formatted(owner.displayName(), name));
    } else if (elementOf(owner).isEmpty() && classOf(owner).isEmpty()) {
      gaps.add("calls %s, which is not on the compiler's class path".formatted(nameOf(owner)));
    } else if (name.equals("<init>")) {
      // The JDK may call any method of an object that it is given.
      lineageOf(owner)
          .flatMap(ReachedCode::methodsOfObjects)
          .filter(it -> !it.methodName().equalsString("<init>"))
          .forEach(this::reach);
    } else if (onObject) {
      calledOnObjects.add(name + descriptor);
    }
    lineageOf(owner)
        .flatMap(it -> it.methods().stream())
        .filter(it -> signatureOf(it).equals(name + descriptor))
        .findFirst()
        .ifPresent(this::reach);
  }

  private void reach(MethodModel method) {
    if (met.add(method.parent().orElseThrow().thisClass().name() + "." + signatureOf(method))) {
      reached.add(method);
    }
  }

  static boolean isLogger(CharSequence simpleName) {
    return simpleName.toString().matches("Log|.*Logger");
  }

  /** The classes of which a class's methods of this name make objects. */
  Stream<ClassDesc> madeBy(ClassDesc type, String method) {
    return classOf(type).stream()
        .flatMap(it -> codeOf(it, method))
        .filter(NewObjectInstruction.class::isInstance)
        .map(it -> ((NewObjectInstruction) it).className().asSymbol());
  }

  private Stream<ClassModel> lineageOf(ClassEntry type) {
    return lineageOf(type.asSymbol());
  }

  /** A class, and then all that it inherits from. */
  private Stream<ClassModel> lineageOf(ClassDesc type) {
    return classOf(type).stream()
        .flatMap(
            it ->
                Stream.concat(
                    Stream.of(it),
                    Stream.concat(it.superclass().stream(), it.interfaces().stream())
                        .flatMap(this::lineageOf)));
  }

  private static Stream<MethodModel> methodsOfObjects(ClassModel type) {
    return type.methods().stream()
        .filter(it -> !it.flags().has(AccessFlag.STATIC))
        .filter(it -> !it.methodName().equalsString("toString"));
  }

  private static String signatureOf(MethodModel method) {
    return method.methodName().stringValue() + method.methodType().stringValue();
  }

  static Stream<Instruction> codeOf(ClassModel type, String method) {
    return type.methods().stream()
        .filter(it -> it.methodName().equalsString(method))
        .flatMap(ReachedCode::codeOf);
  }

  private static Stream<Instruction> codeOf(MethodModel method) {
    return method.code().stream()
        .flatMap(it -> it.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast);
  }

  /** Empty for a class of the JDK or of Tern's API, and for one that has a source. */
  Optional<ClassModel> classOf(ClassDesc type) {
    return classes.computeIfAbsent(
        type,
        _ ->
            elementOf(type).orElse(null) instanceof TypeElement it
                ? Optional.of(it)
                    .filter(_ -> !TypeReader.isFromJdk(it) && !StructModel.isOfTern(it))
                    .flatMap(_ -> CompiledConstructor.classOf(it, elements))
                : unnamedClassOf(type));
  }

  /** The compiler shows no anonymous or local class, but its file lies beside the outer one's. */
  private Optional<ClassModel> unnamedClassOf(ClassDesc type) {
    int outerEnd = type.displayName().indexOf('$');
    if (!type.isClassOrInterface() || outerEnd <= 0) {
      return Optional.empty();
    }
    ClassDesc outer = ClassDesc.of(type.packageName(), type.displayName().substring(0, outerEnd));
    try {
      if (!(elementOf(outer).map(elements::getFileObjectOf).orElse(null)
          instanceof JavaFileObject file)) {
        return Optional.empty();
      }
      String beside = file.toUri().toString().replaceFirst("[^/]*$", "");
      URLConnection connection =
          URI.create(beside + type.displayName() + ".class").toURL().openConnection();
      connection.setUseCaches(false);
      try (InputStream in = connection.getInputStream()) {
        return Optional.of(ClassFile.of().parse(in.readAllBytes()));
      }
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException unreadable) {
      return Optional.empty();
    }
  }

  Optional<TypeElement> elementOf(ClassDesc type) {
    return type.isClassOrInterface()
        ? Optional.ofNullable(elements.getTypeElement(nameOf(type).replace('$', '.')))
        : Optional.empty();
  }

  private static String nameOf(ClassDesc type) {
    return (type.packageName().isEmpty() ? "" : type.packageName() + ".") + type.displayName();
  }
}
