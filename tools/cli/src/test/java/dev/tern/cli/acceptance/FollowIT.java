package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tern.cli.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code tern follow} in a shell. Each batch of its node has one actor, and ends a lap. */
class FollowIT {
  private static final String BATCH =
      """
      {"round":1,"caughtUp":false,"endsLap":true,"cursor":"KEY"}
      {"key":"KEY","version":1,"deleted":true}
      """;

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
  private final Path folder;

  FollowIT(@TempDir Path folder) throws IOException {
    this.folder = folder;
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String cursor = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            byte[] batch = BATCH.replace("KEY", cursor + "a").getBytes(UTF_8);
            exchange.sendResponseHeaders(200, batch.length);
            exchange.getResponseBody().write(batch);
          }
        });
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"| true", "| (cat > /dev/null; false)", "--into false", "--into ./missing"})
  void whatItsReaderDidNotTakeIsGivenAgain(String reader) throws IOException {
    follow(reader);

    assertThat(follow("--into cat")).contains("\"a\"", "\"aa\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"> lines; cat lines", "--into cat"})
  void whatItTookIsNot(String reader) throws IOException {
    assertThat(follow(reader)).contains("\"a\"", "\"aa\"");

    assertThat(follow(reader)).contains("\"aaa\"").doesNotContain("\"a\"", "\"aa\"");
  }

  @Test
  void itExitsAfterAWholeLapThoughNoBatchCatchesUp() throws IOException {
    assertThat(follow("--into cat").lines()).hasSize(3).endsWith("{\"round\":1,\"caughtUp\":true}");
  }

  @Test
  void aCursorDoesNotGoWithAPipe() throws IOException {
    assertThat(follow("2>&1 | cat")).contains("--into PROGRAM").doesNotContain("\"a\"");
  }

  private String follow(String rest) throws IOException {
    Process shell =
        new ProcessBuilder(
                "bash",
                "-c",
                "\"$@\" Player --cursor-file cursor --until-caught-up " + rest,
                "bash",
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "follow",
                "--url=http://127.0.0.1:" + node.getAddress().getPort())
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String printed = new String(shell.getInputStream().readAllBytes(), UTF_8);
    shell.onExit().join();
    return printed;
  }
}
