package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs {@code examples/warehouse} on a real PostgreSQL, and gives it one batch at each start. */
class WarehouseIT {
  private static final String REPLACEMENT = Character.toString(0xFFFD);
  private static final String FIRE = Character.toString(0x1F525);

  private final PostgresServer postgres = new PostgresServer();

  WarehouseIT() throws IOException {
    postgres.execute("create database warehouse encoding 'UTF8' template template0");
  }

  @AfterEach
  void stop() {
    postgres.close();
  }

  @Test
  void halfOfAnEmojiDoesNotStopIt() throws IOException {
    feed(Map.of("a", FIRE.substring(0, 1), "b", FIRE.substring(1), "c", FIRE, "d", "\\uD83D"));

    assertThat(rows())
        .containsExactly(
            "a|" + REPLACEMENT + "D83D", "b|" + REPLACEMENT + "DD25", "c|" + FIRE, "d|\\uD83D");
  }

  @Test
  void keysThatDifferKeepRowsOfTheirOwn() throws IOException {
    feed(Map.of("a\0", "1", "a" + REPLACEMENT, "2", "a" + REPLACEMENT + "0000", "3"));

    assertThat(rows()).hasSize(3).contains("a" + REPLACEMENT + "|2");
  }

  @Test
  void begunAnewItKeepsNoActorThatIsGone() throws IOException {
    feed(Map.of("old", "1"));
    run("psql", "-Xc", "delete from feeds");

    feed(Map.of("new", "2"));

    assertThat(rows()).containsExactly("new|2");
  }

  private void feed(Map<String, String> names) throws IOException {
    ObjectMapper json = new ObjectMapper();
    ByteArrayOutputStream batch = new ByteArrayOutputStream();
    batch.writeBytes(
        "{\"round\":1,\"caughtUp\":true,\"endsLap\":true,\"cursor\":\"c\"}\n".getBytes(UTF_8));
    for (Map.Entry<String, String> it : names.entrySet()) {
      Map<String, String> state = Map.of("name", it.getValue());
      batch.writeBytes(
          json.writeValueAsBytes(Map.of("key", it.getKey(), "version", 1, "state", state)));
      batch.write('\n');
    }
    AtomicBoolean given = new AtomicBoolean();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            // A bad request ends the script.
            exchange.sendResponseHeaders(given.getAndSet(true) ? 400 : 200, batch.size());
            batch.writeTo(exchange.getResponseBody());
          }
        });
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      System.out.println(run("bash", "../../examples/warehouse/feed.sh", url, "Player"));
    } finally {
      node.stop(0);
    }
  }

  private List<String> rows() throws IOException {
    return run("psql", "-XAtc", "select key, state->>'name' from actors order by 1")
        .lines()
        .toList();
  }

  private String run(String... command) throws IOException {
    int port = URI.create(postgres.url().substring("jdbc:".length())).getPort();
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST", "127.0.0.1",
                "PGPORT", String.valueOf(port),
                "PGUSER", "tern",
                "PGDATABASE", "warehouse",
                "PGCLIENTENCODING", "UTF8"));
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
  }
}
