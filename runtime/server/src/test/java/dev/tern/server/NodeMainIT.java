package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node as its own process. */
@Timeout(180)
class NodeMainIT {
  @TempDir Path folder;

  private final int http = Loopback.freePort();
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killAll() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process launch(Path config, String log, String... options) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.recommended());
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(folder.resolve("tmp")));
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(JvmOptions.MAIN_CLASS, config.toString()));
    command.addAll(List.of(options));
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(log).toFile())
            .start());
    return processes.getLast();
  }

  private void awaitReady(Process node) throws InterruptedException {
    while (!ready()) {
      assertThat(node.isAlive()).isTrue();
      Thread.sleep(100);
    }
  }

  private boolean ready() throws InterruptedException {
    try {
      return Loopback.get(http, "/readyz").code() == 200;
    } catch (IOException notListening) {
      return false;
    }
  }

  @Test
  void aNodeGuardsItsFolderSurvivesAKillAndStopsCleanlyOnSigterm() throws Exception {
    Path config = folder.resolve("node.toml");
    ConfigFile.write(
        config,
        Map.of(
            "name",
            "n",
            "region",
            "r",
            "data_dir",
            "data",
            "network.port",
            Loopback.freePort(),
            "network.http_port",
            http));
    Process first = launch(config, "first.log", "--init");
    awaitReady(first);
    assertThat(Loopback.post(http, "/v1/actors/SingleLog/k/append", "[\"a\"]").code())
        .isEqualTo(200);

    assertThat(launch(config, "twin.log").waitFor()).isEqualTo(NodeMain.BAD_CONFIG);
    assertThat(folder.resolve("twin.log")).content().contains("in use by a running node");

    first.destroyForcibly().waitFor();
    assertThat(folder.resolve("tmp")).isEmptyDirectory();
    Process second = launch(config, "second.log");
    awaitReady(second);
    assertThat(Loopback.post(http, "/v1/actors/SingleLog/k/entries", "").text())
        .contains("[\"a\"]");

    second.destroy();
    assertThat(second.waitFor()).isZero();
    assertThat(folder.resolve("second.log")).content().contains("n has stopped");
  }
}
