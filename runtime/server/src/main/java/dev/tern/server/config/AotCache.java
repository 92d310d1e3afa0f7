package dev.tern.server.config;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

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
    return Optional.of(of(Path.of(folder), List.of(classPath.split(File.pathSeparator))));
  }

  /**
   * The name changes with the jars. JDK 25.0.3 accepts a cache though a jar has changed since, and
   * after an upgrade in place it would run the old classes.
   */
  static AotCache of(Path folder, List<String> classPath) {
    CRC32C sum = new CRC32C();
    try {
      for (Path jar : classPath.stream().map(Path::of).toList()) {
        String name = jar.getFileName() + " " + Files.size(jar);
        sum.update(name.getBytes(StandardCharsets.UTF_8));
        try (InputStream in = new CheckedInputStream(Files.newInputStream(jar), sum)) {
          in.transferTo(OutputStream.nullOutputStream());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read Tern's jars", e);
    }
    String name = "node-" + Runtime.version() + "-" + Long.toHexString(sum.getValue()) + ".aot";
    return new AotCache(folder.resolve(name), classPath);
  }

  public boolean exists() {
    return Files.isReadable(file);
  }

  /** The JVM's option that names it. */
  public String option() {
    return "-XX:AOTCache=" + file;
  }
}
