package dev.tern.cli.project;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.local.LocalClusterException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.SourceVersion;

/** A Maven project of actors, in this folder. */
public record Project(Path folder) {
  private static final String LIST_LIBRARIES =
      "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath";

  /** A node has these itself, and an application must share its classes. */
  private static final Pattern TERNS_OWN = Pattern.compile(".*/dev/tern/tern-[^/]+/[^/]+/[^/]+");

  /** These jars, with each project's folder built and replaced by its jar and its libraries. */
  public static List<Path> jarsOf(List<Path> apps) {
    return apps.stream().map(Project::jarsOf).flatMap(List::stream).distinct().toList();
  }

  private static List<Path> jarsOf(Path app) {
    if (!Files.isRegularFile(app.resolve("pom.xml"))) {
      return List.of(app);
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

  private List<Path> build() throws IOException {
    Path listed = folder.toAbsolutePath().resolve("target/tern-libraries.txt");
    Files.deleteIfExists(listed);
    runMaven(listed);
    Stream<Path> libraries =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(Files.readString(listed).strip())
            .filter(it -> it.endsWith(".jar") && !TERNS_OWN.matcher(it).matches())
            .map(Path::of);
    return Stream.concat(Stream.of(newestJar()), libraries).toList();
  }

  private void runMaven(Path listed) throws IOException {
    var maven =
        new ProcessBuilder(
                "mvn",
                "--batch-mode",
                "--quiet",
                "-Dmaven.test.skip",
                "package",
                LIST_LIBRARIES,
                "-DincludeScope=runtime",
                "-Dmdep.outputFile=" + listed)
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
    if (!Files.exists(listed)) {
      throw new LocalClusterException(
          folder
              + " sets the dependency plugin's outputFile, so its libraries cannot be listed. Name its jar and each library with --app instead.");
    }
  }

  private Path newestJar() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("target"))) {
      return files
          .filter(file -> file.toString().endsWith(".jar"))
          .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
          .orElseThrow(
              () -> new LocalClusterException(folder + " builds no jar. Name its jar instead."));
    }
  }
}
