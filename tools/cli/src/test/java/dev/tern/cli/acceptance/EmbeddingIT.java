package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the program in docs/embedding.md. */
class EmbeddingIT {
  @TempDir Path desk;

  @Test
  void theProgramServesItsOwnCallsAndKeepsTheirEffects() throws IOException {
    String page = Files.readString(Path.of(System.getProperty("tern.home"), "docs/embedding.md"));
    Files.writeString(desk.resolve("Game.java"), page.split("```(java)?\n", -1)[1]);
    int port = ClusterSpec.freeBasePort();
    Files.writeString(
        desk.resolve("node.toml"),
        """
        name = "dev-1"
        region = "dev"
        data_dir = "data"
        network = { port = %d, http_port = %d }
        """
            .formatted(port, port + 1));

    assertThat(play("--init")).contains("Ana has 70 gold");
    assertThat(play("")).contains("Ana has 40 gold");
  }

  private String play(String argument) throws IOException {
    Process game =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + desk,
                "--class-path=" + System.getProperty("java.class.path"),
                "Game.java",
                argument)
            .directory(desk.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(game.getInputStream().readAllBytes(), UTF_8);
    assertThat(game.onExit().join().exitValue()).as(output).isZero();
    return output;
  }
}
