package dev.tern.codegen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TypedMethod;
import dev.tern.api.spi.codec.Names;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/**
 * A run of the real compiler with the processor, over one source file.
 *
 * @param library the classes of the earlier run that it was compiled against, or else its own
 * @param complaints its errors and other warnings
 * @param unproved its warnings of queries, each with its line
 */
record Compilation(Path classes, Path library, List<String> complaints, List<String> unproved) {
  private static final String HEADER =
      """
      package game;
      import dev.tern.api.*;
      import java.time.*;
      import java.util.*;
      import java.util.concurrent.*;
      import org.jspecify.annotations.Nullable;
      """;

  /** Compiles a single-instance actor {@code Hero} with these members. */
  static Compilation ofHero(String members) {
    return of("@Actor(Instances.SINGLE) class Hero {\n" + members + "\n}");
  }

  static Compilation of(String declarations) {
    return of(declarations, System.getProperty("java.class.path"));
  }

  /** Compiles more, to which this compilation is a library. */
  Compilation then(String declarations) {
    assertThat(complaints).isEmpty();
    Compilation next =
        of(declarations, classes + File.pathSeparator + System.getProperty("java.class.path"));
    return new Compilation(next.classes, classes, next.complaints, next.unproved);
  }

  private static Compilation of(String declarations, String classPath) {
    try {
      Path classes =
          Files.createTempDirectory(Files.createDirectories(Path.of("target/compilations")), "");
      JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
      DiagnosticCollector<JavaFileObject> complaints = new DiagnosticCollector<>();
      try (var files = javac.getStandardFileManager(complaints, Locale.ROOT, UTF_8)) {
        JavaFileObject source =
            SimpleJavaFileObject.forSource(URI.create("text:///Game.java"), HEADER + declarations);
        List<String> options =
            List.of(
                "-d",
                classes.toString(),
                "-cp",
                classPath,
                "-Xlint:all,-processing,-auxiliaryclass,-path");
        JavaCompiler.CompilationTask task =
            javac.getTask(null, files, complaints, options, null, List.of(source));
        task.setProcessors(List.of(new ActorProcessor()));
        task.call();
      }
      var byKind =
          complaints.getDiagnostics().stream()
              .collect(
                  Collectors.partitioningBy(it -> it.getMessage(Locale.ROOT).contains("unproved")));
      return new Compilation(
          classes,
          classes,
          byKind.get(false).stream().map(each -> each.getMessage(Locale.ROOT)).toList(),
          byKind.get(true).stream().map(Object::toString).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The one actor type, found the way that a node finds it. */
  Loaded<?> load() {
    assertThat(complaints).isEmpty();
    try {
      ClassLoader loader =
          new URLClassLoader(
              new URL[] {classes.toUri().toURL(), library.toUri().toURL()},
              getClass().getClassLoader());
      ActorType<?> type =
          ServiceLoader.load(ActorType.class, loader).stream()
              .filter(each -> each.type().getClassLoader() == loader)
              .map(ServiceLoader.Provider::get)
              .findFirst()
              .orElseThrow();
      return new Loaded<>(type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An actor type, driven through the bytes of its state. */
  record Loaded<A>(ActorType<A> type) {
    byte[] initialState() {
      return encode(type.create());
    }

    byte[] rewrite(byte[] state) {
      return encode(type.readState(new Input(state)));
    }

    /** Runs a method, and returns the state after it. */
    byte[] update(byte[] state, String name, Output arguments) {
      Input stored = new Input(state);
      A actor = type.readState(stored);
      type.invoke(actor, Names.hash(name), new Input(arguments.toBytes()), null, new Output());
      Output out = new Output();
      out.setUnknownFields(stored.unknownFields());
      type.writeState(actor, out);
      return out.toBytes();
    }

    /** Runs a method that takes no arguments, and returns its result. */
    Object query(byte[] state, String name) {
      Output result = new Output();
      A actor = type.readState(new Input(state));
      type.invoke(actor, Names.hash(name), new Input(new byte[0]), null, result);
      return ((TypedMethod<?>) method(name)).decode(result.toBytes());
    }

    ActorMethod method(String name) {
      return type.method(Names.hash(name));
    }

    private byte[] encode(A actor) {
      Output out = new Output();
      type.writeState(actor, out);
      return out.toBytes();
    }
  }
}
