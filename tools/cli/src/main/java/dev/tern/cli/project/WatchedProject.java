package dev.tern.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Actor;
import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalClusterException;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * Builds a project again when its files change. Maven takes seconds to start, so if only Java
 * sources have changed, a compiler in this process is tried first.
 */
public final class WatchedProject {
  private static final long LOOK_EVERY_MS = 100;

  private final Path folder;
  private Map<Path, Long> seen;
  private Map<Path, Long> seenByMaven;

  /** The project's jar, and then its libraries. */
  private List<Path> mavensJars;

  /** Builds it for the first time. */
  public WatchedProject(Path folder) {
    this.folder = folder;
    this.seen = timesOfFiles();
    this.seenByMaven = seen;
    this.mavensJars = Project.jarsOf(List.of(folder));
  }

  public List<Path> firstJars() {
    return mavensJars;
  }

  /** Returns once a file has changed, and then none has for a moment. */
  public void awaitChange() throws InterruptedException {
    Map<Path, Long> built = seen;
    Map<Path, Long> before;
    do {
      before = seen;
      Thread.sleep(LOOK_EVERY_MS);
      seen = timesOfFiles();
    } while (seen.equals(built) || !seen.equals(before));
  }

  /** Throws {@link LocalClusterException}, with Maven's messages, if it does not build. */
  public List<Path> build() {
    if (withoutJava(seen).equals(withoutJava(seenByMaven)) && compile()) {
      return Stream.concat(Stream.of(classes()), mavensJars.stream().skip(1)).toList();
    }
    mavensJars = Project.jarsOf(List.of(folder));
    seenByMaven = seen;
    return mavensJars;
  }

  /** It also fails for a project that needs more of its POM than the libraries. */
  public boolean compile() {
    FileTrees.delete(classes());
    String classPath =
        Stream.concat(
                mavensJars.stream().skip(1),
                Stream.of(Actor.class, Nullable.class).map(ClusterSpec::appOf))
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    List<String> options =
        List.of(
            "-g",
            "-parameters",
            "-processorpath",
            System.getProperty("java.class.path"),
            "-cp",
            classPath,
            "-d",
            classes().toString());
    List<Path> sources = seen.keySet().stream().filter(this::isJava).sorted().toList();
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    if (javac == null || sources.isEmpty()) {
      return false;
    }
    try (StandardJavaFileManager files = javac.getStandardFileManager(null, null, UTF_8)) {
      copyResources();
      var task =
          javac.getTask(
              Writer.nullWriter(),
              files,
              null,
              options,
              null,
              files.getJavaFileObjectsFromPaths(sources));
      return task.call();
    } catch (IOException _) {
      return false;
    }
  }

  /** The lists of actors and interceptors are left out, since the compiler writes them anew. */
  private void copyResources() throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(mavensJars.getFirst());
        Stream<Path> entries = Files.walk(jar.getPath(""))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        String name = entry.toString();
        if (!name.endsWith(".class") && !name.startsWith("META-INF/services/dev.tern.")) {
          Files.createDirectories(classes().resolve(name).getParent());
          Files.copy(entry, classes().resolve(name));
        }
      }
    }
  }

  private Path classes() {
    return folder.resolve("target/tern-watch");
  }

  private boolean isJava(Path file) {
    return file.startsWith(folder.resolve("src/main/java")) && file.toString().endsWith(".java");
  }

  private Map<Path, Long> withoutJava(Map<Path, Long> times) {
    Map<Path, Long> others = new HashMap<>(times);
    others.keySet().removeIf(this::isJava);
    return others;
  }

  /** An editor's own files beside the sources do not count. */
  private Map<Path, Long> timesOfFiles() {
    Map<Path, Long> times = new HashMap<>();
    Stream.of("pom.xml", "src/main").forEach(it -> addTimes(folder.resolve(it).toFile(), times));
    times.keySet().removeIf(it -> it.startsWith(folder.resolve("src/main/java")) && !isJava(it));
    return times;
  }

  /** Unlike {@link Files#walk}, this bears a file that vanishes as it is being saved. */
  private static void addTimes(File file, Map<Path, Long> times) {
    if (file.listFiles() instanceof File[] children) {
      Stream.of(children).forEach(it -> addTimes(it, times));
    } else {
      times.put(file.toPath(), file.lastModified());
    }
  }
}
