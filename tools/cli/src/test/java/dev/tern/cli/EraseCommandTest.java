package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EraseCommandTest {
  private static final ActorId ANA = ActorId.of(1, "ana");

  @Test
  void aBackupThatBeginsWhileItWaitsIsNamed(@TempDir Path backups) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/admin/actors",
        it -> answer(it, ActorRow.of(ANA, 1, false, new byte[1]).write(new Output()).toBytes()));
    node.createContext(
        "/v1/admin/erasures",
        it -> {
          Files.createDirectory(backups.resolve("meanwhile"));
          String record = HexFormat.of().formatHex(new Erasure(ANA, 1, 2).toBytes());
          answer(it, "{\"done\":true,\"record\":\"%s\"}".formatted(record).getBytes(UTF_8));
        });
    node.start();
    StringWriter said = new StringWriter();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();

    try {
      Main.commandLine()
          .setOut(new PrintWriter(said))
          .execute("erase", "Player/ana", "--url", url, "--backups", backups.toString());
    } finally {
      node.stop(0);
    }

    assertThat(said.toString()).contains("is erased", "meanwhile may hold the data");
  }

  private static void answer(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
