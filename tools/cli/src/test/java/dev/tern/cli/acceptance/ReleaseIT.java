package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.Formats;
import dev.tern.local.ClusterSpec;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked and used with nothing else of the source tree. */
class ReleaseIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");

  @TempDir Path folder;

  @Test
  void itChecksAConfigurationRunsANodeBacksItUpAndRefusesADowngrade() throws Exception {
    run(0, "tar", "-xzf", System.getProperty("tern.archive"), "--strip-components=1");
    assertThat(folder.resolve("lib"))
        .isDirectoryNotContaining("glob:**/tern-{testkit,simulator,local}-*");
    assertThat(run(0, "bin/tern", "sim", "--help")).contains("--seed");
    int port = ClusterSpec.freeBasePort();
    Path config = folder.resolve("conf/node.toml");
    String text =
        Files.readString(config)
            .replace("= 7100", "= " + (port + 1))
            .replace("= 7101", "= " + port);
    String[] node = {"bin/tern", "node", "--config", "conf/node.toml"};
    String[] check = {"bin/tern", "node", "--config", "conf/node.toml", "--check"};

    Files.writeString(config, text + "lops = 2\n");
    assertThat(run(2, check)).contains("host.lops");
    Files.writeString(config, text.replaceAll("apps = .*", ""));
    assertThat(run(0, check)).contains("is valid").contains("hosting []");
    assertThat(folder.resolve("data")).doesNotExist();

    Files.writeString(config, text);
    String[] first = {"bin/tern", "node", "--config", "conf/node.toml", "--init"};
    Process running = command(first).redirectOutput(folder.resolve("log").toFile()).start();
    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      HttpRequest earn =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + port + "/v1/actors/Player/ana/earn"))
              .header("Idempotency-Key", "once")
              .POST(HttpRequest.BodyPublishers.ofString("[5]"))
              .build();
      Patience.until(
          "the node to serve",
          () ->
              http.sendAsync(earn, HttpResponse.BodyHandlers.ofString())
                  .thenApply(HttpResponse::body)
                  .exceptionally(Throwable::toString)
                  .join(),
          body -> body.contains("\"result\":105"));
      assertThat(run(0, "bin/tern", "backup", "--config", "conf/node.toml", "--to", "backup"))
          .contains("1 actors");
      assertThat(run(0, "bin/tern", "backup", "--verify", "backup")).contains("is whole");
      running.destroy();
      assertThat(running.waitFor()).as("the exit code after SIGTERM").isZero();
    } finally {
      running.destroyForcibly().waitFor();
    }

    Files.createFile(folder.resolve("data/format@" + (Formats.DISK.newest() + 1)));
    assertThat(run(2, node)).contains("cannot be downgraded");
  }

  @Test
  void whatTheJvmLogsIsNeitherAnOptionNorPartOfACommandsOutput() throws Exception {
    run(0, "tar", "-xzf", System.getProperty("tern.archive"), "--strip-components=1");
    String tern = "JAVA_TOOL_OPTIONS=-Xlog:gc bin/tern ";

    assertThat(run(0, "bash", "-c", tern + "node --config conf/node.toml --check"))
        .contains("is valid");
    assertThat(run(0, "bash", "-c", tern + "get --help 2>/dev/null")).doesNotContain("[gc");
  }

  @Test
  void itFindsAJavaByItselfAndHasAllThatItsPagesLinkTo() throws Exception {
    run(0, "tar", "-xzf", System.getProperty("tern.archive"), "--strip-components=1");
    Path installed = Files.createDirectory(folder.resolve(".jdks")).resolve("newest");
    Files.createSymbolicLink(installed, Path.of(System.getProperty("java.home")));

    assertThat(run(0, "bash", "-c", "HOME=$PWD JAVA_HOME=$PWD/gone bin/tern new hello"))
        .contains("  bin/tern up --dir");
    assertThat(folder.resolve("hello/lib/dev/tern/tern-parts")).isDirectory();

    Path sources = Path.of(System.getProperty("tern.home"));
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(it -> it.toString().endsWith(".md")).flatMap(ReleaseIT::linksOf))
          .contains(folder.resolve("docs/game-parts.md"))
          .filteredOn(it -> Files.exists(sources.resolve(folder.relativize(it))))
          .allMatch(Files::exists);
    }
  }

  private static Stream<Path> linksOf(Path page) {
    try {
      return RELATIVE_LINK
          .matcher(Files.readString(page))
          .results()
          .map(it -> page.resolveSibling(it.group(1)).normalize());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void theKubernetesExamplesConfigurationIsValidForEachPod() {
    Path file = Path.of("../..", "deploy", "kubernetes", "node.toml");
    for (String zone : List.of("a", "b", "c")) {
      for (String pod : Patience.keys("virginia-" + zone, 2)) {
        assertThat(ConfigFile.read(file, Map.of("POD", pod, "ZONE", zone)).name()).isEqualTo(pod);
      }
    }
    assertThatThrownBy(() -> ConfigFile.read(file, Map.of())).hasMessageContaining("POD");
  }

  private String run(int exitCode, String... words) throws IOException, InterruptedException {
    Process process = command(words).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(exitCode);
    return output;
  }

  private ProcessBuilder command(String... words) {
    ProcessBuilder builder =
        new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TERN_JAVA_OPTS", "-Xmx256m");
    return builder;
  }
}
