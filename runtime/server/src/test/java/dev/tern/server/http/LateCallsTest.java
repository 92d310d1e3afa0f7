package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The caller is patient here, so only the gateway can end a call in time. */
@Timeout(120)
class LateCallsTest {
  private static final String HELLO = "{'id':0,'op':'hello'}";

  private final ScriptedNode node =
      new ScriptedNode(CallerSettings.withinHost().withDeadlineMs(600_000));

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aNodeThatIsStartingTakesNeitherACallNorAHello() throws IOException {
    node.warm = false;
    try (Socket http = connect("POST /v1/actors/SingleLog/a/entries HTTP/1.1\r\nHost: a\r\n\r\n");
        Socket socket = knock()) {
      assertThat(readTo(http, "}\n")).contains("refused");
      assertThat(ask(socket, HELLO)).contains("is starting");
      assertThat(node.calls).isEmpty();

      node.warm = true;
      assertThat(ask(socket, HELLO)).contains("\"ok\"");
    }
  }

  @Test
  void aCallOverASocketIsGivenUpInTimeLikeAnyOther() throws IOException {
    try (Socket socket = knock()) {
      ask(socket, HELLO);

      String call = "{'id':1,'op':'call','actor':'SingleLog','key':'silent','method':'entries'}";
      assertThat(ask(socket, call)).contains("this node is", "behind", "refused");
    }
  }

  @Test
  void aClientThatRetriesAtOnceInAnOverloadIsSlowedDownAndThenToldToStop() throws IOException {
    node.answer = new Answer.Refused(Answer.Cause.OVERLOADED, "as scripted");
    String call = "{'id':1,'op':'call','actor':'SingleLog','key':'k','method':'entries'}";
    try (Socket socket = knock()) {
      ask(socket, HELLO);
      assertThat(ask(socket, call)).contains("refused", "\"overloaded\":true");

      int retries = 0;
      for (long end = System.nanoTime() + 2_000_000_000L; System.nanoTime() < end; retries++) {
        assertThat(ask(socket, call)).contains("refused");
      }

      assertThat(retries).isLessThan(10);
      assertThat(ask(socket, call)).contains("\"final\":true");
    }
  }

  @ParameterizedTest
  @CsvSource({"entries, '[]', refused", "append, '[\"a\"]', in_doubt"})
  void onlyAnUpdateThatIsGivenUpIsInDoubt(String method, String body, String status)
      throws IOException {
    String call =
        "POST /v1/actors/SingleLog/silent/%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, body.length(), body);
    try (Socket http = connect(call)) {
      String answer = readTo(http, "}\n");

      // On a busy machine it may be refused before it is made.
      assertThat(answer).contains(answer.contains("too far behind") ? "refused" : status);
    }
  }

  /** A busy machine may need several tries. None succeeds if 64 open requests stop the reading. */
  @Test
  void requestsThatArePipelinedBehindSlowOnesStartBeforeThoseTimeOut() throws Exception {
    String slow = "GET /metrics HTTP/1.1\r\nHost: " + "a".repeat(170) + "\r\n\r\n";
    boolean started = false;
    for (int tries = 0; tries < 30 && !started; tries++) {
      try (ScriptedNode fresh = new ScriptedNode();
          Socket http = new Socket("127.0.0.1", fresh.port)) {
        http.getOutputStream().write(slow.repeat(300).getBytes(ISO_8859_1));
        started = fresh.askedForMetrics.tryAcquire(300, 1400, TimeUnit.MILLISECONDS);
      }
    }
    assertThat(started).isTrue();
  }

  @Test
  @ExpectedToFail("L9")
  void aCallOnAnOpenConnectionIsAnsweredInTimeThoughItsLoopGetsNoTurn() throws IOException {
    String call = "POST /v1/actors/SingleLog/a/entries HTTP/1.1\r\nHost: a\r\n\r\n";
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (Socket http = connect("GET /nothing HTTP/1.1\r\nHost: a\r\n\r\n")) {
      readTo(http, "}\n");
      node.loop.execute(
          () -> {
            held.complete(null);
            released.join();
          });
      held.join();

      http.getOutputStream().write(call.getBytes(ISO_8859_1));
      http.setSoTimeout(2000);
      assertThat(readTo(http, "}\n")).contains("refused");
    } finally {
      released.complete(null);
    }
  }

  private Socket knock() throws IOException {
    Socket socket = connect(Frames.KNOCK);
    readTo(socket, "\r\n\r\n");
    return socket;
  }

  private Socket connect(String request) throws IOException {
    Socket socket = new Socket("127.0.0.1", node.port);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    return socket;
  }

  private static String ask(Socket socket, String message) throws IOException {
    socket.getOutputStream().write(Frames.text(message.replace('\'', '"').getBytes(ISO_8859_1)));
    return readTo(socket, "}\n");
  }

  private static String readTo(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(end)) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the byte after %s", text).isNotNegative();
      text.append((char) next);
    }
    return text.toString();
  }
}
