package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.server.Loopback;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Web pages and slow clients, against a node that asks for no credentials. */
class HostileClientTest {
  private static final String APPEND = "/v1/actors/SingleLog/k/append";

  /** A silent call outlasts the test, and so does whatever waits behind it. */
  private final ScriptedNode node =
      new ScriptedNode(CallerSettings.withinHost().withRetries(600_000, 0, 0, false));

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", node.port);
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private String ask(String line, String headers) throws IOException {
    String request =
        line
            + " HTTP/1.0\r\n"
            + headers.replace(", ", "\r\n")
            + "\r\nContent-Length: 5\r\n\r\n[\"x\"]";
    return new String(send(request).getInputStream().readAllBytes(), ISO_8859_1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Host: 127.0.0.1:1, Content-Type: application/x-www-form-urlencoded | 409
          Host: localhost, Content-Type: text/plain                          | 409
          Host: [::1]:1                                                      | 409
          Host: tern                                                         | 409
          Host: localhost:1, Origin: http://localhost:1                      | 409
          Host: localhost:1, Origin: https://game.example                    | 409
          Host: localhost:1, Origin: http://dev.example:5173                 | 409
          Host: localhost:1, Origin: http://localhost:2                      | 403
          Host: localhost:1, Origin: null                                    | 403
          Host: localhost:1, Origin: http://game.example                     | 403
          Host: localhost:1, Origin: https://game.example.evil.example       | 403
          Host: localhost:1, Sec-Fetch-Site: cross-site                      | 403
          Host: evil.example:1                                               | 403
          Host: 127.0.0.1.evil.example                                       | 403
          Host: evil.example:1, Origin: http://evil.example:1                | 403
          """)
  void toolsAndAllowedPagesCallAndOtherPagesDoNot(String headers, int code) throws IOException {
    assertThat(ask("POST " + APPEND, headers)).startsWith("HTTP/1.1 " + code);
    assertThat(node.calls).hasSize(code == 403 ? 0 : 1);
  }

  @Test
  void onlyAnAllowedPageMayReadTheAnswer() throws IOException {
    String permission = "Access-Control-Allow-Origin: https://game.example";

    assertThat(ask("OPTIONS " + APPEND, "Origin: https://game.example"))
        .contains("200 OK", permission, "Authorization");
    assertThat(ask("POST " + APPEND, "Origin: https://game.example")).contains(permission);
    assertThat(ask("OPTIONS " + APPEND, "Origin: https://evil.example"))
        .doesNotContain("Access-Control");
  }

  @Test
  void halfSentBodiesKeepNoOneOut() throws Exception {
    String nearlyAll =
        "POST " + APPEND + " HTTP/1.1\r\nContent-Length: 1048576\r\n\r\n" + " ".repeat(1_040_000);
    for (int i = 0; i < 80; i++) { // more than the budget for requests
      send(nearlyAll);
    }

    assertThat(Loopback.post(node.port, APPEND, "[\"" + "x".repeat(900_000) + "\"]").code())
        .isEqualTo(409);
  }

  @Test
  void theResponsesOfAConnectionThatHasGoneAreLetGoThoughOneOfItsCallsRunsOn() throws Exception {
    node.answer = new Answer.Rejected("x".repeat(1 << 20), false);
    long before = heapBytes();
    Socket socket = holdResponsesUntilTheHeapPasses(before + (45 << 20));

    socket.setSoLinger(true, 0);
    socket.close();

    awaitHeap(bytes -> bytes < before + (25 << 20));
  }

  @Test
  void socketsThatWatchWithLargeArgumentsAreDroppedBeforeTheyFillTheHeap() throws Exception {

    String watch =
        "{'op':'watch','actor':'Echo','key':'k','method':'text','args':['"
            + "x".repeat(60_000)
            + "'],'id':";
    int plenty = 10 * 1000; // 600 MB

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int sent = 0; sent < plenty; ) {
                Socket socket = webSocket();
                for (int id = 1; id <= 1000; id++, sent++) {
                  say(socket, watch + id + "}");
                }
              }
              // The one that holds most goes first, and that need not be the last.
              for (Socket socket : sockets) {
                say(socket, "{'op':'ping','id':0}");
                socket.getInputStream().skipNBytes(1);
              }
            });
  }

  private Socket webSocket() throws IOException {
    Socket socket = send(Frames.KNOCK);
    skipLines(socket, 5);
    say(socket, "{'op':'hello','id':0}");
    skipLines(socket, 1);
    return socket;
  }

  private static void skipLines(Socket socket, int lines) throws IOException {
    for (int seen = 0; seen < lines; ) {
      seen += socket.getInputStream().readNBytes(1)[0] == '\n' ? 1 : 0;
    }
  }

  private static void say(Socket socket, String singleQuoted) throws IOException {
    socket
        .getOutputStream()
        .write(Frames.text(singleQuoted.replace('\'', '"').getBytes(ISO_8859_1)));
  }

  /**
   * A cold or late loop gives the silent call up after 1.6 s, and nothing then waits behind it. So
   * on a busy machine it can take several connections to get that far.
   */
  private Socket holdResponsesUntilTheHeapPasses(long bytes) throws Exception {
    String call = "POST " + APPEND + " HTTP/1.1\r\nContent-Length: 5\r\n\r\n[\"x\"]";
    for (int tries = 0; tries < 20; tries++) {
      node.calls.clear();
      Socket socket = send(call.replace("/k/", "/silent/"));
      InputStream responses = socket.getInputStream();
      for (int i = 0; i < 50 && node.calls.poll(2, TimeUnit.SECONDS) != null; i++) {
        socket.getOutputStream().write(call.getBytes(ISO_8859_1));
      }
      for (int looks = 0; looks < 100 && responses.available() == 0; looks++) {
        if (heapBytes() > bytes && responses.available() == 0) {
          return socket;
        }
        Thread.sleep(100);
      }
      socket.close();
    }
    throw new AssertionError("no responses were ever held");
  }

  private static void awaitHeap(LongPredicate expected) throws InterruptedException {
    for (int tries = 0; tries < 100 && !expected.test(heapBytes()); tries++) {
      Thread.sleep(100);
    }
    assertThat(heapBytes()).matches(expected::test);
  }

  private static long heapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void unreadResponsesKeepNoOneOut() throws Exception {
    node.answer = new Answer.Rejected("x".repeat(4 << 20), false);
    for (int i = 0; i < 25; i++) { // more than the budget for large responses
      String call = "POST " + APPEND + " HTTP/1.1\r\nContent-Length: 5\r\n\r\n[\"x\"]";
      byte[] start = send(call.repeat(2)).getInputStream().readNBytes(12);
      assertThat(start).asString(ISO_8859_1).isEqualTo("HTTP/1.1 409");
    }

    assertThat(Loopback.post(node.port, APPEND, "[\"x\"]").code()).isEqualTo(409);
  }
}
