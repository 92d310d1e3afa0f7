package dev.tern.server.config;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The JDK's ahead-of-time cache for one installation of Tern: a node's classes, already linked, and
 * the profiles by which the JIT compiles them. {@code tern train} makes it. A JVM that it does not
 * fit says so, and starts without it. See journal/jit.md.
 *
 * @param classPath the jars that it is made from, with which a node's class path must begin
 */
public record AotCache(Path file, List<String> classPath) {
  /** Empty unless one of Tern's launch scripts started this JVM. The file may not exist yet. */
  public static Optional<AotCache> ofInstallation() {
    String folder = System.getProperty("tern.cache");
    String classPath = System.getProperty("tern.lib");
    if (folder == null || classPath == null) {
      return Optional.empty();
    }
    Path file = Path.of(folder, "node-" + Runtime.version() + ".aot");
    return Optional.of(new AotCache(file, List.of(classPath.split(File.pathSeparator))));
  }

  public boolean exists() {
    return Files.isReadable(file);
  }

  /** The JVM's option that names it. */
  public String option() {
    return "-XX:AOTCache=" + file;
  }
}
