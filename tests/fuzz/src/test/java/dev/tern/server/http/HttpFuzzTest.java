package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.BugDetectors;
import com.code_intelligence.jazzer.junit.DictionaryEntries;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.fuzz.LoggedErrors;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Any bytes into the real HTTP port. It must answer, hang up, and never blame itself. */
final class HttpFuzzTest {
  private static final int HANG_MS = 10_000;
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

  static Stream<byte[]> requests() {
    String call = "POST /v1/actors/MultiLog/k%2F1/append?wait=confirmed HTTP/1.1\r\nHost: a\r\n";
    String receipt = new UpdateReceipt(1, ActorId.of(1, "k"), 1, CallId.named("n"), 1).token();
    return Stream.of(
            call + "Idempotency-Key: one\r\nContent-Length: 5\r\n\r\n[\"a\"]",
            call + "Transfer-Encoding: chunked\r\n\r\n2\r\n[\"\r\n3\r\na\"]\r\n0\r\n\r\n",
            call + "Expect: 100-continue\r\nContent-Length: 2000000000\r\n\r\n[",
            "POST /v1/actors/SingleLog/k/read?view=latest HTTP/1.0\r\n\r\n",
            "GET /v1/receipts/" + receipt + " HTTP/1.1\r\n\r\nHEAD /readyz HTTP/1.1\r\n\r\n",
            "POST /v1/keys HTTP/1.1\r\nHost: localhost:1\r\nOrigin: http://localhost:1\r\n\r\n",
            "POST /v1/admin/replicas/gone?node=east/10.0.0.1:7000 HTTP/1.1\r\n\r\n",
            "POST /v1/admin/region/leave?heir=west HTTP/1.1\r\nConnection: close\r\n\r\n")
        .map(request -> request.getBytes(ISO_8859_1));
  }

  @MethodSource("requests")
  @DictionaryEntries({"%00", "%ff", "%", "&", "?", "#", "//", "~1~", "99999999999999999999", "-1"})
  @FuzzTest
  void send(byte[] bytes) throws Exception {
    try (AutoCloseable _ = BugDetectors.allowNetworkConnections();
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port)) {
      socket.setSoTimeout(HANG_MS);
      // Otherwise the closed connections would use up the machine's ports.
      socket.setSoLinger(true, 0);
      socket.getOutputStream().write(bytes);
      socket.shutdownOutput();
      String responses = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      assertThat(responses).doesNotStartWith("HTTP/1.1 500");
    } finally {
      node.calls.clear();
      LoggedErrors.requireNone();
    }
  }
}
