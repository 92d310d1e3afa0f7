package dev.tern.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's optimizing compiler, which in a node's first minute uses more CPU than the calls do.
 * journal/failover.md has the figures.
 */
final class OptimizingCompiler {
  private static final Logger LOG = LoggerFactory.getLogger(OptimizingCompiler.class);
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  /** A tenth of a call's claim to a core. With none, a busy node would never become fast. */
  static final int NICENESS = 10;

  private OptimizingCompiler() {}

  /** Lowers the priority of the compiler's threads, on Linux. It needs no privilege. */
  @SuppressWarnings("restricted")
  static void yieldToCalls() {
    if (!Files.isDirectory(THREADS)) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      for (int thread : threads()) {
        // It fails only if the thread has ended, or is nicer already.
        int _ = (int) setPriority.invokeExact(PRIO_PROCESS, thread, NICENESS);
      }
    } catch (Throwable e) {
      LOG.warn("The compiler keeps its priority, so the first minute's calls may be slow", e);
    }
  }

  /** The ids that Linux has for the compiler's threads. */
  static List<Integer> threads() throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith("C2 Compiler")) {
          ids.add(Integer.valueOf(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }
}
