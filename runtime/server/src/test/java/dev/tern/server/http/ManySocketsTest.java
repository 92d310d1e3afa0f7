package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.lanternfall.probe.MultiLogType;
import dev.tern.server.Loopback;
import dev.tern.transport.SlowClientBuffers;
import dev.tern.transport.TrafficCounters;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The bound on WebSockets, which is apart from that on HTTP connections. */
@Timeout(120)
class ManySocketsTest {
  private static final int MOST = 100;

  private ScriptedNode node = new ScriptedNode(MOST);
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  @Test
  void oneSocketTooManyIsRefusedAndThoseThatSayNothingCostNone() throws Exception {
    List<Socket> players = new ArrayList<>();
    for (int i = 0; i < MOST; i++) {
      players.add(knock());
      assertThat(answers(players.getLast(), "hello")).isTrue();
    }
    for (int i = 0; i < 2 * MOST; i++) {
      knock();
    }
    assertThat(answers(players.getFirst(), "ping")).isTrue();

    Socket newcomer = knock();
    assertThat(answers(newcomer, "hello")).isFalse();

    assertThat(closeCode(newcomer)).isEqualTo(1013);
    assertThat(Loopback.get(node.port, "/readyz").text()).contains("full");
    for (Socket player : players) {
      assertThat(answers(player, "ping")).isTrue();
    }
  }

  @Test
  void allOfACrowdThatKnocksAtOnceGetIn() throws IOException {
    for (int i = 0; i < 100; i++) {
      sockets.add(new Socket("127.0.0.1", node.port));
    }
    for (Socket socket : sockets) {
      socket.getOutputStream().write(Frames.KNOCK.getBytes(ISO_8859_1));
    }
    for (Socket socket : sockets) {
      assertThat(readTo(socket, "\r\n\r\n")).startsWith("HTTP/1.1 101");
      assertThat(answers(socket, "hello")).isTrue();
    }
  }

  @Test
  void aStoppingNodeAnswersWhatIsOpenAndThenSaysThatItIsGoingAway() throws Exception {
    Socket player = knock();
    answers(player, "hello");
    String call = "{'id':1,'op':'call','actor':'SingleLog','key':'silent','method':'entries'}";
    player.getOutputStream().write(Frames.text(call.replace('\'', '"').getBytes(ISO_8859_1)));
    node.calls.take();

    var gone = node.server.sendPlayersAway();

    assertThat(readTo(player, "}\n")).contains("\"id\":1");
    assertThat(closeCode(player)).isEqualTo(1001);
    gone.join();
    assertThat(closeCode(knock())).isEqualTo(1001);
  }

  @Test
  void andItServesACallThatComesBeforeItHasSaidSo() throws Exception {
    letCallsWaitForLong();
    Socket player = knock();
    answers(player, "hello");
    String call =
        "{'id':%d,'op':'call','actor':'SingleLog','key':'%s','method':'entries'}"
            .replace('\'', '"');
    player.getOutputStream().write(Frames.text(call.formatted(1, "silent").getBytes(ISO_8859_1)));
    node.calls.take();
    long beganNanos = System.nanoTime();
    var _ = node.server.sendPlayersAway();
    node.loop.submit(() -> 0).join();

    player.getOutputStream().write(Frames.text(call.formatted(2, "log").getBytes(ISO_8859_1)));

    String answer = readTo(player, "}\n");
    assertThat(answer).contains("\"id\":2");
    // The node serves on for 2 s, so only a test that has itself stalled may be refused.
    boolean stalled = System.nanoTime() - beganNanos > 1_000_000_000L;
    Assumptions.assumeFalse(stalled && answer.contains("is stopping"));
    assertThat(answer).doesNotContain("is stopping");
  }

  @Test
  void andTellsAClientThatTakesHeartbeatsToStopCalling() throws Exception {
    letCallsWaitForLong();
    Socket player = knock();
    say(player, "{'id':0,'op':'hello','heartbeat':-2}");
    readTo(player, "}\n");
    say(player, "{'id':1,'op':'call','actor':'SingleLog','key':'silent','method':'entries'}");
    node.calls.take();

    var _ = node.server.sendPlayersAway();

    assertThat(readTo(player, "}\n")).contains("\"id\":-2", "\"stopping\":true");
  }

  @Test
  void anExpiredReceiptIsAFinalDoubtForAClientThatTakesSuch() throws Exception {
    node.answer = UpdateReceipt.EXPIRED;
    ActorId log = ActorId.of(MultiLogType.INSTANCE.id(), "k");
    String receipt =
        new UpdateReceipt(1, log, MultiLogType.APPEND.id(), CallId.named("k"), 1).token();
    assertThat(Loopback.get(node.port, "/v1/receipts/" + receipt).outcome())
        .isEqualTo("404 in_doubt");

    for (boolean takesSuch : new boolean[] {true, false}) {
      Socket player = knock();
      say(player, "{'id':0,'op':'hello','finalDoubts':" + takesSuch + "}");
      readTo(player, "}\n");
      say(player, "{'id':1,'op':'follow','receipt':'" + receipt + "'}");

      assertThat(readTo(player, "}\n")).contains(takesSuch ? "\"final\":true" : "invalid");
    }
  }

  @Test
  void callsThatNoHostAnswersAreCountedAsFailed() throws Exception {
    Socket player = knock();
    answers(player, "hello");

    say(player, "{'id':1,'op':'call','actor':'SingleLog','key':'silent','method':'entries'}");
    Loopback.post(node.port, "/v1/actors/SingleLog/silent/entries", "");
    readTo(player, "}\n");

    assertThat(TrafficCounters.of(node.loop).failedCalls().sum()).isEqualTo(2);
  }

  @Test
  void textThatIsNotUtf8EndsTheSocket() throws IOException {
    Socket player = knock();
    player.getOutputStream().write(Frames.text(new byte[] {(byte) 0xFF}));

    assertThat(closeCode(player)).isEqualTo(1007);
  }

  @Test
  void halfAMessageStaysCountedThroughPings() {
    EmbeddedChannel channel = new EmbeddedChannel();
    SlowClientBuffers.Share share =
        node.loop.submit(() -> node.loop.hoard().join(channel, () -> 0)).join();
    UnparsedBytes unparsed = new UnparsedBytes(share);
    channel.pipeline().addLast(unparsed);

    channel.writeInbound(Unpooled.wrappedBuffer(new byte[60_000 + 6]));
    unparsed.parsed(new PingWebSocketFrame());
    assertThat(unparsed.count()).isEqualTo(60_000);

    unparsed.parsed(new TextWebSocketFrame("x".repeat(20_000 - 6)));
    assertThat(unparsed.count()).isEqualTo(40_000);

    unparsed.parsed(new TextWebSocketFrame("x".repeat(40_000 - 100)));
    assertThat(unparsed.count()).isZero();
  }

  /** So that a call which no host answers stays open until the test has ended. */
  private void letCallsWaitForLong() {
    node.close();
    node = new ScriptedNode(CallerSettings.withinHost().withRetries(600_000, 0, 0, false));
  }

  private static void say(Socket player, String json) throws IOException {
    player.getOutputStream().write(Frames.text(json.replace('\'', '"').getBytes(ISO_8859_1)));
  }

  private Socket knock() throws IOException {
    Socket socket = new Socket("127.0.0.1", node.port);
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(Frames.KNOCK.getBytes(ISO_8859_1));
    assertThat(readTo(socket, "\r\n\r\n")).startsWith("HTTP/1.1 101");
    return socket;
  }

  private static boolean answers(Socket socket, String op) throws IOException {
    String message = "{\"id\":0,\"op\":\"" + op + "\"}";
    socket.getOutputStream().write(Frames.text(message.getBytes(ISO_8859_1)));
    return readTo(socket, "}\n").contains("\"ok\"");
  }

  private static int closeCode(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    assertThat(in.readUnsignedShort() >> 8).isEqualTo(0x88);
    return in.readUnsignedShort();
  }

  private static String readTo(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(end)) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        break;
      }
      text.append((char) next);
    }
    return text.toString();
  }
}
