package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The orders that the command gives a node, one of whose actors keeps letters of two causes. */
final class LettersCommandTest {
  private static final String LETTERS =
      """
      {'matched':6,'letters':[
        {'number':1,'cause':'restored'}, {'number':2,'cause':'fault'}, {'number':4,'cause':'fault'},
        {'number':5,'cause':'restored'}, {'number':7,'cause':'restored'}, {'number':9,'cause':'unfit'}]}
      """;

  private final List<String> orders = new CopyOnWriteArrayList<>();
  private final StringWriter said = new StringWriter();
  private final HttpServer node;

  LettersCommandTest() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/admin/letters", this::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void aRetryOfAllPassesOverThoseThatMayHaveHadTheirTurn() {
    assertThat(run("retry --all")).isEqualTo(LettersCommand.INCOMPLETE);

    assertThat(orders).containsExactly("retry?first=2&last=4", "retry?first=8&last=9");
    assertThat(said.toString()).contains("before a restore: 3");
  }

  @ParameterizedTest
  @CsvSource({"retry --all --accept-repeats, retry", "retry Player/ana, retry", "drop --all, drop"})
  void otherOrdersCoverThem(String arguments, String action) {
    assertThat(run(arguments)).isZero();

    assertThat(orders).containsExactly(action + "?first=0&last=9");
  }

  private int run(String arguments) {
    String line =
        "letters %s --url http://127.0.0.1:%d".formatted(arguments, node.getAddress().getPort());
    return Main.commandLine().setOut(new PrintWriter(said)).execute(line.split(" ", -1));
  }

  private void answer(HttpExchange exchange) throws IOException {
    String target = exchange.getRequestURI().toString();
    String body = LETTERS;
    if (exchange.getRequestMethod().equals("POST")) {
      orders.add(target.substring(target.lastIndexOf('/') + 1));
    } else if (target.contains("after=")) {
      body =
          "{'senders':[%s],'unheard':[]}"
              .formatted(target.endsWith("=") ? "{'sender':'Player/ana'}" : "");
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
