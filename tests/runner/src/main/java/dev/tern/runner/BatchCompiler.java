package dev.tern.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/**
 * {@code BatchCompiler CLASSPATH FOLDER...} compiles each folder's {@code patched} sources into its
 * {@code classes}, or leaves a file of {@code errors} there. No folder sees another's classes. One
 * JVM does it all, so that the compiler warms up once.
 */
public final class BatchCompiler {
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private BatchCompiler() {}

  public static void main(String[] args) {
    List<String> options = List.of("-proc:none", "-nowarn", "-g", "-cp", args[0]);
    var folders = new ConcurrentLinkedQueue<>(Arrays.stream(args).skip(1).map(Path::of).toList());
    IntStream.range(0, THREADS).parallel().forEach(_ -> compileAll(folders, options));
  }

  private static void compileAll(Queue<Path> folders, List<String> options) {
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    // It keeps the jars open from one folder to the next, but is for one thread only.
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, null, UTF_8)) {
      for (Path folder = folders.poll(); folder != null; folder = folders.poll()) {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        files.setLocationFromPaths(StandardLocation.CLASS_OUTPUT, List.of(classes));
        var sources = files.getJavaFileObjectsFromPaths(sourcesUnder(folder.resolve("patched")));
        var errors = new StringWriter();
        if (!javac.getTask(errors, files, null, options, null, sources).call()) {
          Files.writeString(folder.resolve("errors"), errors.toString());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<Path> sourcesUnder(Path tree) throws IOException {
    try (var all = Files.walk(tree)) {
      return all.filter(file -> file.toString().endsWith(".java")).toList();
    }
  }
}
