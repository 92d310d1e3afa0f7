package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what docs/tutorial.md says, block by block, and expects what it shows. */
class TutorialIT {
  private static final String RACK =
      """
      package hello;

      import dev.tern.api.Actor;
      import dev.tern.api.Instances;
      import dev.tern.api.Query;

      @Actor(Instances.SINGLE)
      public class Rack {
        public enum Blade { ÉPÉE }

        @Query
        public Blade blade() {
          return Blade.ÉPÉE;
        }
      }
      """;

  private static final Path HOME = Path.of(System.getProperty("tern.home"));
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(\\w+) ?(\\S*)\\n(.*?)^```$");

  /** The page says that these come with a new project. It has the reader write the others. */
  private static final List<String> GENERATED = List.of("Score.java", "ScoreTest.java");

  private final int basePort = ClusterSpec.freeBasePort();

  @TempDir Path desk;
  private String printed = "";

  @Test
  void everyBlockDoesWhatThePageSays() throws IOException {
    Files.createSymbolicLink(desk.resolve("tern"), HOME.resolve("tern"));
    List<MatchResult> blocks =
        BLOCK.matcher(Files.readString(HOME.resolve("docs/tutorial.md"))).results().toList();
    assertThat(blocks).hasSizeGreaterThan(10);

    for (MatchResult block : blocks) {
      String text = block.group(3);
      switch (block.group(1)) {
        case "sh" -> type(text, block.group(2).equals("fails"));
        case "text" ->
            assertThat(printed).containsSubsequence(text.replace("...", "").lines().toList());
        case "java" -> write(desk.resolve(block.group(2)), text);
        default -> throw new AssertionError("no way to check " + block.group());
      }
    }

    write(desk.resolve("hello/src/main/java/hello/Rack.java"), RACK);
    type("LC_ALL=C ./tern types --app hello", false);
    assertThat(printed).contains("Score", "Wallet", "ÉPÉE");
  }

  @AfterEach
  void tidy() throws IOException {
    Path cluster = desk.resolve(".tern/play");
    if (LocalCluster.exists(cluster)) {
      LocalCluster.open(cluster).destroy();
    }
    forgetCachedTern(desk.resolve("hello"));
  }

  /** Maven has cached the project's own copy of Tern, under a version that nothing else uses. */
  static void forgetCachedTern(Path project) throws IOException {
    Path cache = Path.of(System.getProperty("user.home"), ".m2", "repository");
    Path lib = project.resolve("lib");
    if (Files.exists(lib)) {
      try (Stream<Path> files = Files.walk(lib)) {
        files
            .filter(file -> file.toString().endsWith(".pom"))
            .forEach(pom -> FileTrees.delete(cache.resolve(lib.relativize(pom.getParent()))));
      }
    }
  }

  private void type(String commands, boolean fails) throws IOException {
    String script = commands.replace("./tern up ", "./tern up --base-port " + basePort + " ");
    Process shell =
        new ProcessBuilder("bash", "-ec", script)
            .directory(desk.toFile())
            .redirectErrorStream(true)
            .start();
    printed =
        new String(shell.getInputStream().readAllBytes(), UTF_8).replaceAll("\\e\\[[\\d;]*m", "");
    assertThat(shell.onExit().join().exitValue() != 0).as("%s%s", script, printed).isEqualTo(fails);
    assertThat(printed).doesNotContain("[cds] Skipping picocli");
  }

  private static void write(Path file, String source) throws IOException {
    if (GENERATED.contains(file.getFileName().toString())) {
      assertThat(file).content().isEqualTo(source);
    } else {
      Files.writeString(file, source);
    }
  }
}
