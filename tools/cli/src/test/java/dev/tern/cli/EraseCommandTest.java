package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import dev.tern.recovery.ErasureList;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EraseCommandTest {
  private static final ActorId ANA = ActorId.of(1, "ana");

  private final StringWriter said = new StringWriter();
  private final AtomicInteger steps = new AtomicInteger();
  @TempDir Path backups;

  @Test
  void aBackupThatBeginsWhileItWaitsIsNamed() throws IOException {
    assertThat(erase("--backups", backups.toString())).isZero();

    assertThat(said.toString()).contains("is erased", "meanwhile may hold the data");
    assertThat(new ErasureList(backups, 1).read(_ -> {})).map(Erasure::actor).containsExactly(ANA);
  }

  @Test
  void itErasesNothingWithoutAListUnlessToldTo() throws IOException {
    assertThat(erase()).isEqualTo(2);
    assertThat(said.toString()).contains("--backups", "Nothing was erased");
    assertThat(steps).hasValue(0);

    assertThat(erase("--without-backups")).isZero();
    assertThat(steps).hasValue(1);
  }

  @Test
  void anActorIsListedThoughALaterOneFails() throws IOException {
    assertThat(erase("Player/failing", "--backups", backups.toString())).isNotZero();

    assertThat(new ErasureList(backups, 1).read(_ -> {})).map(Erasure::actor).containsExactly(ANA);
  }

  private int erase(String... options) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/admin/actors",
        it -> answer(it, ActorRow.of(ANA, 1, false, new byte[1]).write(new Output()).toBytes()));
    node.createContext(
        "/v1/admin/erasures",
        it -> {
          if (it.getRequestURI().getQuery().contains("failing")) {
            it.sendResponseHeaders(403, -1);
            it.close();
            return;
          }
          steps.incrementAndGet();
          Files.createDirectory(backups.resolve("meanwhile"));
          String record = HexFormat.of().formatHex(new Erasure(ANA, 1, 2).toBytes());
          answer(it, "{\"done\":true,\"record\":\"%s\"}".formatted(record).getBytes(UTF_8));
        });
    node.start();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    Stream<String> command = Stream.of("erase", "--url", url, "Player/ana");
    try {
      return Main.commandLine()
          .setOut(new PrintWriter(said))
          .setErr(new PrintWriter(said))
          .execute(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    } finally {
      node.stop(0);
    }
  }

  private static void answer(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
