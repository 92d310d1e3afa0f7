package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.server.Loopback;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Web pages and slow clients, against a node that asks for no credentials. */
class HostileClientTest {
  private static final String APPEND = "/v1/actors/SingleLog/k/append";

  private final ScriptedNode node = new ScriptedNode();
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
