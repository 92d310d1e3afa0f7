package dev.tern.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;

/** A Maven project of actors, in this folder. */
public record Project(Path folder) {
  /** The jar itself, or for a project's folder the jar that building it now gives. */
  public static Path jarOf(Path app) {
    if (!Files.isRegularFile(app.resolve("pom.xml"))) {
      return app;
    }
    try {
      return new Project(app).build();
    } catch (IOException e) {
      throw new LocalClusterException(
          "Cannot build " + app + " (" + e.getMessage() + "). Is Maven installed?", e);
    }
  }

  void create() throws IOException {
    String name = String.valueOf(folder.toAbsolutePath().normalize().getFileName());
    String javaPackage = name.toLowerCase(Locale.ROOT).replaceAll("[-.]", "");
    if (!name.matches("[\\w.-]+") || !SourceVersion.isName(javaPackage)) {
      throw new LocalClusterException(
          "'" + name + "' cannot name a package. Use letters, digits and hyphens, as in my-game.");
    }
    if (Files.exists(folder)) {
      throw new LocalClusterException(folder + " exists already. Choose another name.");
    }
    Artifacts artifacts = Artifacts.running();
    artifacts.writeRepository(folder.resolve("lib"));
    Map<String, String> paths =
        Map.of(
            "pom.template",
            "pom.xml",
            "gitignore.template",
            ".gitignore",
            "Score.template",
            "src/main/java/" + javaPackage + "/Score.java",
            "ScoreTest.template",
            "src/test/java/" + javaPackage + "/ScoreTest.java");
    for (var path : paths.entrySet()) {
      Path file = folder.resolve(path.getValue());
      Files.createDirectories(file.getParent());
      Files.writeString(
          file,
          resource(path.getKey())
              .replace("@name@", name)
              .replace("@package@", javaPackage)
              .replace("@version@", artifacts.version()));
    }
  }

  static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Project.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private Path build() throws IOException {
    var maven =
        new ProcessBuilder(
                List.of("mvn", "--batch-mode", "--quiet", "-Dmaven.test.skip", "package"))
            .directory(folder.toFile())
            .redirectErrorStream(true);
    maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // An older Maven would bury the compiler's message in this JDK's warnings about Maven itself.
    maven
        .environment()
        .merge("MAVEN_OPTS", "--sun-misc-unsafe-memory-access=allow", (a, b) -> a + " " + b);
    Process process = maven.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new LocalClusterException(output + folder + " does not build; see above.");
    }
    try (Stream<Path> files = Files.list(folder.resolve("target"))) {
      return files
          .filter(file -> file.toString().endsWith(".jar"))
          .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
          .orElseThrow(
              () -> new LocalClusterException(folder + " builds no jar. Name its jar instead."));
    }
  }
}
