package dev.tern.server;

import dev.tern.api.Interceptor;
import dev.tern.api.spi.ActorType;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodTypeEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a class that the application's own code names, and that neither its jars nor the node has.
 * Its own code is what an actor or an interceptor reaches in its jar and its family of packages.
 * Libraries are not read, even in that jar, since they name classes that they can do without.
 */
final class MissingClasses {
  private MissingClasses() {}

  static void requireNone(URLClassLoader jars) throws IOException {
    List<Class<?>> roots =
        Stream.of(ActorType.class, Interceptor.class)
            .flatMap(service -> ServiceLoader.load(service, jars).stream())
            .<Class<?>>map(ServiceLoader.Provider::type)
            .toList();
    URL[] homes =
        roots.stream()
            .map(it -> it.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    Deque<String> unread =
        new ArrayDeque<>(roots.stream().map(it -> it.getName().replace('.', '/')).toList());
    Set<String> seen = new HashSet<>(unread);
    Set<String> families = seen.stream().map(MissingClasses::familyOf).collect(Collectors.toSet());
    try (URLClassLoader own = new URLClassLoader(homes, null)) {
      while (!unread.isEmpty()) {
        String user = unread.remove();
        for (String used : classesNamedBy(user, own)) {
          if (!seen.add(used)) {
            continue;
          }
          if (jars.getResource(used + ".class") == null) {
            throw new BadConfig(
                "%s needs %s, which is in none of the jars; add the jar that has it"
                    .formatted(user.replace('/', '.'), used.replace('/', '.')));
          }
          if (families.contains(familyOf(used)) && own.findResource(used + ".class") != null) {
            unread.add(used);
          }
        }
      }
    }
  }

  /** The first two parts of the name of a class's package. */
  private static String familyOf(String name) {
    List<String> parts = List.of(name.split("/", -1));
    return String.join("/", parts.subList(0, Math.min(2, parts.size() - 1)));
  }

  private static List<String> classesNamedBy(String name, ClassLoader loader) throws IOException {
    try (InputStream file = loader.getResourceAsStream(name + ".class")) {
      return file == null ? List.of() : classesNamedBy(ClassFile.of().parse(file.readAllBytes()));
    }
  }

  /** Its ancestors, and those that its code uses. Annotations and constants need no class. */
  private static List<String> classesNamedBy(ClassModel model) {
    List<ClassEntry> used = new ArrayList<>(model.interfaces());
    model.superclass().ifPresent(used::add);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry it) {
        used.add(it.owner());
      }
    }
    model.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .forEach(element -> classNamedBy(element).ifPresent(used::add));
    return Stream.concat(used.stream().map(ClassEntry::asSymbol), linkedBy(model))
        .map(ClassDesc::descriptorString)
        .filter(it -> it.endsWith(";"))
        .map(it -> it.substring(it.indexOf('L') + 1, it.length() - 1))
        .toList();
  }

  /** The interfaces and signatures of its lambdas, and the patterns of its switches. */
  private static Stream<ClassDesc> linkedBy(ClassModel model) {
    List<ClassDesc> linked = new ArrayList<>();
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof InvokeDynamicEntry site) {
        linked.add(site.typeSymbol().returnType());
        for (PoolEntry argument : site.bootstrap().arguments()) {
          if (argument instanceof ClassEntry it) {
            linked.add(it.asSymbol());
          } else if (argument instanceof MethodTypeEntry it) {
            linked.addAll(it.asSymbol().parameterList());
            linked.add(it.asSymbol().returnType());
          }
        }
      }
    }
    return linked.stream();
  }

  private static Optional<ClassEntry> classNamedBy(CodeElement element) {
    return switch (element) {
      case ExceptionCatch it -> it.catchType();
      case TypeCheckInstruction it -> Optional.of(it.type());
      case NewReferenceArrayInstruction it -> Optional.of(it.componentType());
      case NewMultiArrayInstruction it -> Optional.of(it.arrayType());
      case LoadConstantInstruction it when it.constantEntry() instanceof ClassEntry named ->
          Optional.of(named);
      default -> Optional.empty();
    };
  }
}
