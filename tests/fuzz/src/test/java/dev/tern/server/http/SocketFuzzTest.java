package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.BugDetectors;
import com.code_intelligence.jazzer.junit.DictionaryEntries;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.fuzz.LoggedErrors;
import dev.tern.lanternfall.probe.MultiLogRef;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Any message into a real WebSocket. Whatever it was, the socket must answer the next one. */
final class SocketFuzzTest {
  private static final int HANG_MS = 10_000;
  private static final int LARGEST_MESSAGE_BYTES = 60_000;
  private static final String PONG = "{\"id\":-7357,\"status\":\"ok\",\"timeMs\":";
  private static ScriptedNode node;

  @BeforeAll
  static void start() {
    node = new ScriptedNode();
    LoggedErrors.requireNone();
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  static Stream<byte[]> messages() {
    var method = MultiLogRef.Requests.append("k", "a").method();
    ActorId actor = ActorId.of(method.type().id(), "k");
    String receipt = new UpdateReceipt(1, actor, method.id(), CallId.named("n"), 1).token();
    String log = "'actor':'MultiLog','key':'k','method':";
    return Stream.of(
            "'op':'call'," + log + "'append','args':['a'],'idempotencyKey':'one','ifVersion':1",
            "'op':'call','actor':'Echo','key':'~1~a','method':'number','args':[1],'move':'here'",
            "'op':'watch',"
                + log
                + "'entries','view':'latest','after':'"
                + WatchCursor.START.token()
                + "'",
            "'op':'follow','receipt':'" + receipt + "'",
            "'op':'unwatch'",
            "'op':'mint','traceparent':'00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01'")
        .map(fields -> json("{'id':1," + fields + "}"));
  }

  @MethodSource("messages")
  @DictionaryEntries({"null", "[]", "{}", "-1", "1e999", "\\ud800", "\\u0000", "~1~", "\"wait\":"})
  @FuzzTest
  void say(byte[] message) throws Exception {
    if (message.length > LARGEST_MESSAGE_BYTES) {
      return;
    }
    try (AutoCloseable _ = BugDetectors.allowNetworkConnections();
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port)) {
      socket.setSoTimeout(HANG_MS);
      socket.setTcpNoDelay(true);
      // Otherwise the closed connections would use up the machine's ports.
      socket.setSoLinger(true, 0);
      OutputStream out = socket.getOutputStream();
      out.write(Frames.KNOCK.getBytes(UTF_8));
      hear("\r\n\r\n", socket.getInputStream());
      out.write(Frames.text(json("{'id':0,'op':'hello'}")));
      out.write(Frames.text(message));
      out.write(Frames.text(json("{'id':-7357,'op':'ping'}")));
      hear(PONG, socket.getInputStream());
    } finally {
      node.calls.clear();
      LoggedErrors.requireNone();
    }
  }

  private static void hear(String expected, InputStream in) throws Exception {
    StringBuilder heard = new StringBuilder();
    byte[] piece = new byte[8192];
    while (heard.indexOf(expected) < 0) {
      int length = in.read(piece);
      assertThat(length).as("more after %s", heard).isPositive();
      heard.append(new String(piece, 0, length, UTF_8));
    }
  }

  private static byte[] json(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }
}
