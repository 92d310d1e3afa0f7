package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.lanternfall.probe.MultiLogType;
import dev.tern.server.Loopback;
import dev.tern.server.Loopback.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
  private static final String APPEND = "/v1/actors/SingleLog/k/append";
  private static final String ENTRY = "[\"x\"]";
  private static final Answer TENTATIVE = new Answer.Tentative(7, null, null, 1, 1, 0, null);

  private final ScriptedNode node = new ScriptedNode();

  @AfterEach
  void stop() {
    node.close();
  }

  private Reply post(String path, String body, String... headers) throws Exception {
    return Loopback.post(node.port, path, body, headers);
  }

  private String outcomeOf(Answer answer) throws Exception {
    node.answer = answer;
    return post(APPEND, ENTRY).outcome();
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private static List<String> codesUntilClosed(Socket socket) throws IOException {
    try (socket) {
      String text = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      return Pattern.compile("HTTP/1.1 (\\d+)")
          .matcher(text)
          .results()
          .map(it -> it.group(1))
          .toList();
    }
  }

  private static String append(String key) {
    return "POST /v1/actors/SingleLog/"
        + key
        + "/append HTTP/1.1\r\nContent-Length: 5\r\n\r\n"
        + ENTRY;
  }

  /** It races with the handover of the connection to a loop, so it takes many tries. */
  @Test
  void aClientThatShutsItsOutputAtOnceIsAnswered() throws IOException {
    for (int i = 0; i < 3000; i++) {
      try (Socket socket = new Socket("127.0.0.1", node.port)) {
        socket.setSoTimeout(10_000);
        socket.setSoLinger(true, 0);
        socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(socket.getInputStream()).asString(UTF_8).startsWith("HTTP/1.1 200");
      }
    }
  }

  /** Roles are judged by segments, so one segment must never be taken for several. */
  @Test
  void anEscapedSlashSeparatesNoSegments() throws Exception {
    assertThat(post("/v1/admin/init", "").outcome()).startsWith("200");
    assertThat(post("/v1/admin%2Finit", "").outcome()).isEqualTo("404 invalid");
    assertThat(post("/v1%2Fadmin%2Finit", "").outcome()).isEqualTo("404 invalid");
  }

  @Test
  void eachAnswerHasItsCodeAndStatus() throws Exception {
    assertThat(outcomeOf(new Answer.Confirmed(1, null))).isEqualTo("200 confirmed");
    assertThat(outcomeOf(new Answer.Rejected("no", false))).isEqualTo("409 rejected");
    assertThat(outcomeOf(new Answer.Refused(Answer.Cause.OVERLOADED, ""))).isEqualTo("429 refused");
    assertThat(outcomeOf(new Answer.Refused(Answer.Cause.REGION_UNREACHABLE, "")))
        .isEqualTo("503 refused");
    assertThat(outcomeOf(new Answer.InDoubt(""))).isEqualTo("504 in_doubt");
    assertThat(outcomeOf(new Answer.Invalid(Answer.Flaw.TOO_LARGE, ""))).isEqualTo("413 invalid");
  }

  @Test
  void aResultThatIsNoLongerKeptIsToldFromNull() throws Exception {
    node.answer = new Answer.Confirmed(1, null);
    String call = "{'id':1,'op':'call','actor':'Echo','key':'k','method':";

    assertThat(overASocket(call + "'maybe','args':['a']}")).contains("\"resultDropped\":true");
    assertThat(overASocket(call + "'nothing'}"))
        .contains("confirmed")
        .doesNotContain("resultDropped");
  }

  @Test
  void aResultThatCannotBeReadIsInDoubtBecauseTheCallHasRun() throws Exception {
    assertThat(outcomeOf(new Answer.Confirmed(1, new byte[0]))).isEqualTo("504 in_doubt");
  }

  @Test
  void aConfirmedViewThatIsBehindMinVersionIsReadAtTheSequencer() throws Exception {
    node.answer = new Answer.Confirmed(4, null, 5000);

    post("/v1/actors/MultiLog/k/entries?view=confirmed&minVersion=4", "[]");
    post("/v1/actors/MultiLog/k/entries?view=confirmed&minVersion=5", "[]");

    assertThat(node.calls)
        .map(CallMessage.Call::view)
        .containsExactly(View.CONFIRMED, View.CONFIRMED, View.LATEST);
  }

  @Test
  void theKeyAndOptionsReachTheHost() throws Exception {
    post(
        "/v1/actors/SingleLog/a%2Fb+%C3%A9/append?ifVersion=3&move=here",
        ENTRY, "Idempotency-Key", "i");
    CallMessage.Call call = node.calls.take();
    assertThat(call.actor().key()).isEqualTo("a/b+é");
    assertThat(call.id()).isEqualTo(CallId.named("i"));
    assertThat(call.ifVersion()).isEqualTo(3);
    assertThat(call.moveHere()).isTrue();

    post("/v1/actors/MultiLog/k/entries?view=latest", "[]");
    assertThat(node.calls.take().view()).isEqualTo(View.LATEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"?wait=tentative", "?wait=confirmed", ""})
  void anUpdateLeftTentativeHasAReceiptThatLeadsToItsVerdict(String query) throws Exception {
    node.answer = TENTATIVE;
    Reply reply = post("/v1/actors/MultiLog/k/append" + query, ENTRY);
    assertThat(reply.outcome()).isEqualTo("202 tentative");
    assertThat(reply.json().get("version").asLong()).isEqualTo(7);
    assertThat(node.calls.take().id().named()).isTrue();

    String receipt = "/v1/receipts/" + reply.json().get("receipt").asText();
    assertThat(Loopback.get(node.port, receipt)).isEqualTo(reply);
    node.answer = new Answer.Rejected("no", true);
    assertThat(Loopback.get(node.port, receipt).outcome()).isEqualTo("409 rejected");
    assertThat(Loopback.get(node.port, receipt + "A").outcome()).isEqualTo("400 invalid");
  }

  @Test
  void aTentativeQueryIs200() throws Exception {
    node.answer = TENTATIVE;
    assertThat(post("/v1/actors/MultiLog/k/entries", "").outcome()).isEqualTo("200 tentative");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Nothing/k/append                     | ["x"] | 404 | SingleLog
          SingleLog/k/nothing                  | ["x"] | 404 | append
          SingleLog/a/b/append                 | ["x"] | 404 | %2F
          SingleLog//append                    | ["x"] | 400 | empty
          SingleLog/%FF/append                 | ["x"] | 400 | UTF-8
          SingleLog/k/append                   | [1]   | 400 | entry
          SingleLog/k/append                   | ["x"  | 400 | JSON
          SingleLog/k/append?wait=never        | ["x"] | 400 | tentative
          SingleLog/k/entries?view=best        | []    | 400 | latest
          MultiLog/k/append?colour=red         | ["x"] | 400 | colour
          MultiLog/k/append?wait               | ["x"] | 400 | confirmed
          MultiLog/k/append?move=no&move=here  | ["x"] | 400 | repeated
          SingleLog/k/append?ifVersion=-1      | ["x"] | 400 | from 0
          SingleLog/k/entries?ifVersion=1      | []    | 400 | not an update
          MultiLog/k/append?minVersion=1       | ["x"] | 400 | not a query
          """)
  void aWrongRequestIsToldHowToMendItAndCallsNothing(
      String path, String body, int code, String hint) throws Exception {
    Reply reply = post("/v1/actors/" + path, body);

    assertThat(reply.outcome()).isEqualTo(code + " invalid");
    assertThat(reply.json().get("reason").asText()).contains(hint);
    assertThat(node.calls).isEmpty();
  }

  /** Each char of the header and the body is sent as one byte. */
  private List<String> codesOf(String header, String body) throws IOException {
    return codesUntilClosed(
        send(
            "POST %s HTTP/1.1\r\nConnection: close\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(APPEND, header, body.length(), body)));
  }

  private static String inUtf8(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  @Test
  void aBodyIsReadAsUtf8OrNotAtAll() throws Exception {
    String latin1 = "Content-Type: application/json; charset=ISO-8859-1";
    assertThat(codesOf("Accept: */*", "[\"Zoë\"]")).containsExactly("400");
    assertThat(codesOf(latin1, "[\"ZoÃ«\"]")).containsExactly("400");
    assertThat(node.calls).isEmpty();

    assertThat(codesOf(latin1, ENTRY)).containsExactly("409");
    node.calls.clear();
    codesOf("Content-Type: text/plain; charset=\"UTF-8\"", inUtf8("\uFEFF[\"Zoë \uFFFD\"]"));
    assertThat(new String(node.calls.take().arguments(), UTF_8)).endsWith("Zoë \uFFFD");
  }

  /** The last bytes of the last two would be blanks in Latin-1. */
  @ParameterizedTest
  @ValueSource(strings = {"Zoë-17", "注文 17", "voilà", "Å"})
  void anIdempotencyKeyNamesTheCallThatItNamesAtAnyOtherDoor(String key) throws Exception {
    codesOf("Idempotency-Key: " + inUtf8(key), ENTRY);

    assertThat(node.calls.take().id()).isEqualTo(CallId.named(key));
  }

  @Test
  void anIdempotencyKeyThatIsNotUtf8IsInvalid() throws Exception {
    assertThat(codesOf("Idempotency-Key: Zoë-17", ENTRY)).containsExactly("400");
    assertThat(node.calls).isEmpty();
  }

  /** Sends one message, whose chars are its bytes, and returns its answer. */
  private String overASocket(String singleQuoted) throws IOException {
    return overASocket(singleQuoted, "}");
  }

  private String overASocket(String singleQuoted, String end) throws IOException {
    try (Socket socket = send(Frames.KNOCK)) {
      readUntil(socket, "\r\n\r\n");
      for (String message : List.of("{'id':0,'op':'hello'}", singleQuoted)) {
        socket
            .getOutputStream()
            .write(Frames.text(message.replace('\'', '"').getBytes(ISO_8859_1)));
      }
      readUntil(socket, "}");
      return readUntil(socket, end);
    }
  }

  private static String readUntil(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(end)) {
      text.append((char) socket.getInputStream().readNBytes(1)[0]);
    }
    return text.toString();
  }

  @Test
  void aSocketsMessageThatIsNotUtf8CallsNothing() throws Exception {
    String call = "{'id':1,'op':'call','actor':'SingleLog','key':'Zoë','method':'entries'}";

    assertThat(overASocket(call, "UTF-8")).endsWith("text must be UTF-8").doesNotContain("{");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void aSocketHeedsMinVersion() throws Exception {
    node.answer = new Answer.Confirmed(4, null, 5000);

    overASocket(
        "{'id':1,'op':'call','actor':'MultiLog','key':'k','method':'entries','view':'confirmed','minVersion':5}");

    assertThat(node.calls).map(CallMessage.Call::view).containsExactly(View.CONFIRMED, View.LATEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatATaskHasSeenKeepsALaterViewFromBeingOlder(boolean rejected) throws Exception {
    Map<Long, Long> versions = Map.of(ActorId.of(MultiLogType.INSTANCE.id(), "k").digest(), 5L);
    node.answer =
        rejected
            ? new Answer.Rejected("no", false, null, versions)
            : new Answer.Confirmed(1, null, 0, versions);
    String told =
        overASocket("{'id':1,'op':'call','actor':'SingleLog','key':'s','method':'entries'}");
    String seen = told.replaceFirst("(?s).*\"seen\":\"([^\"]+)\".*", "$1");
    assertThat(post("/v1/actors/SingleLog/s/entries", "[]").text()).contains(seen);
    node.answer = new Answer.Confirmed(4, null, 5000);
    node.calls.clear();

    post("/v1/actors/MultiLog/other/entries?view=confirmed&seen=" + seen, "[]");
    post("/v1/actors/MultiLog/k/entries?view=confirmed&seen=" + seen + "," + seen, "[]");
    try (Socket socket = send(Frames.KNOCK)) {
      readUntil(socket, "\r\n\r\n");
      for (String message :
          List.of(
              "{'id':0,'op':'hello','seen':'%s'}".formatted(seen),
              "{'id':1,'op':'call','actor':'MultiLog','key':'k','method':'entries','view':'confirmed'}")) {
        socket
            .getOutputStream()
            .write(Frames.text(message.replace('\'', '"').getBytes(ISO_8859_1)));
        readUntil(socket, "}");
      }
    }

    assertThat(node.calls)
        .map(CallMessage.Call::view)
        .containsExactly(View.CONFIRMED, View.CONFIRMED, View.LATEST, View.CONFIRMED, View.LATEST);
    assertThat(post("/v1/actors/MultiLog/k/entries?seen=" + seen.substring(0, 8), "[]").outcome())
        .isEqualTo("400 invalid");
  }

  @Test
  void aKeyIsMeasuredInBytes() throws Exception {
    String call = "/v1/actors/SingleLog/%s/append";
    assertThat(post(call.formatted("%C3%A9".repeat(512)), ENTRY).code()).isEqualTo(409);
    assertThat(post(call.formatted("%C3%A9".repeat(513)), ENTRY).code()).isEqualTo(413);
    assertThat(post(call.formatted("k".repeat(200_000)), ENTRY).outcome()).isEqualTo("413 invalid");
  }

  @Test
  void anOversizedBodyIs413HoweverItIsSentAndUsesUpNothing() throws Exception {
    String body = "[\"" + "x".repeat(3 << 20) + "\"]";
    assertThat(post(APPEND, "[\"" + "x".repeat(1 << 20) + "\"]").code()).isEqualTo(413);
    assertThat(post(APPEND, body).outcome()).isEqualTo("413 invalid");
    var chunked =
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body.getBytes(ISO_8859_1)));
    for (int i = 0; i < 40; i++) { // more than the node's whole budget
      assertThat(Loopback.send(Loopback.to(node.port, APPEND).POST(chunked)).code()).isEqualTo(413);
    }
    String asking = "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999\r\n\r\n";
    assertThat(codesUntilClosed(send(asking))).containsExactly("413");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void theRoomOfLargeResponsesComesBackOnceTheyAreRead() throws Exception {
    node.answer = new Answer.Rejected("x".repeat(1 << 20), false);
    Socket socket = send(append("silent"));
    for (int i = 0; i < 100; i++) { // one by one, so that the host's own queue never fills
      socket.getOutputStream().write(append("k").getBytes(ISO_8859_1));
      Thread.sleep(5);
    }
    socket.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));

    assertThat(codesUntilClosed(socket)).hasSize(102);
    for (int i = 0; i < 70; i++) {
      assertThat(post(APPEND, ENTRY).code()).isEqualTo(409);
    }
  }

  @Test
  void aNodeThatKnowsNoRegionRefusesWithoutTrying() throws Exception {
    node.region = 0;

    assertThat(post(APPEND, ENTRY).outcome()).isEqualTo("503 refused");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void aCallThatLayLongInItsSocketIsRefusedWithoutTrying() throws Exception {
    Socket socket = send(append("k"));
    node.calls.take();
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> free = new CompletableFuture<>();
    node.loop.execute(
        () -> {
          busy.complete(null);
          free.join();
        });
    busy.join();

    socket.getOutputStream().write(append("k").getBytes(ISO_8859_1));
    socket.shutdownOutput();
    Thread.sleep(900);
    free.complete(null);

    assertThat(codesUntilClosed(socket)).containsExactly("409", "429");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void aClientThatAsksFirstIsToldToContinue() throws Exception {
    var request =
        Loopback.to(node.port, APPEND).expectContinue(true).POST(BodyPublishers.ofString(ENTRY));
    assertThat(Loopback.send(request).code()).isEqualTo(409);
  }

  @Test
  void pipelinedResponsesKeepTheOrderOfTheirRequests() throws Exception {
    Socket socket =
        send(append("silent") + "HEAD /healthz HTTP/1.1\r\n\r\n" + append("k").repeat(200));
    socket.shutdownOutput();

    List<String> codes = codesUntilClosed(socket);
    assertThat(codes).hasSize(202).startsWith("504", "200");
    assertThat(codes.subList(2, 202)).containsOnly("409");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nonsense\r\n\r\n",
        "GET /%zz HTTP/1.0\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: many\r\n\r\n",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void brokenHttpIs400AndEndsTheConnection(String request) throws Exception {
    assertThat(codesUntilClosed(send(request))).containsExactly("400");
  }

  @Test
  void finishingAnswersWhatIsOpenAndThenCloses() throws Exception {
    Socket idle = send("");
    Socket busy = send(append("silent"));
    node.calls.take();

    CompletableFuture<Void> finished = node.server.finish();

    assertThat(codesUntilClosed(idle)).isEmpty();
    assertThat(codesUntilClosed(busy)).containsExactly("504");
    finished.get();
  }

  @Test
  void pagesOfOtherOriginsAreRefused() throws Exception {
    assertThat(post(APPEND, ENTRY, "Origin", "http://a.example").outcome())
        .isEqualTo("403 invalid");
    String rebound = "GET / HTTP/1.0\r\nHost: a.example:1\r\nOrigin: http://a.example:1\r\n\r\n";
    assertThat(codesUntilClosed(send(rebound))).containsExactly("403");
    assertThat(node.calls).isEmpty();
    assertThat(post(APPEND, ENTRY, "Origin", "http://127.0.0.1:" + node.port).code())
        .isEqualTo(409);
  }

  @Test
  void theOperatorsPathsAnswerEvenWhenTheNodeDoesNot() throws Exception {
    assertThat(Loopback.get(node.port, "/readyz")).isEqualTo(new Reply(503, "the tide\n"));
    assertThat(Loopback.get(node.port, "/").text()).contains("console/main.js");
    assertThat(Loopback.get(node.port, "/v1/status").outcome()).isEqualTo("503 refused");
    assertThat(post("/v1/keys", "").json().get("key").asText()).startsWith("~1~");
    assertThat(post("/v1/admin/region/leave?heir=mars", "").text()).contains("invalid", "mars");
    assertThat(post("/v1/admin/replicas/gone?node=db:7", "").text()).contains("east/db:7");
    assertThat(post("/v1/admin/replicas/gone", "").code()).isEqualTo(400);
    assertThat(Loopback.get(node.port, "/v1/admin/node/drain").code()).isEqualTo(404);
  }
}
