package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The responses here are more than a socket's buffers hold, so the node must wait for room. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class HalfClosedClientTest {
  private static final int LARGE = 6;

  private final ScriptedNode node = new ScriptedNode();

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aClientThatShutsItsOutputGetsAllOfItsLargeResponses() throws IOException {
    node.answer = new Answer.Rejected("x".repeat(2 << 20), false);
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.setSoTimeout(30_000);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.port));

      // The silent call holds the others' responses back until the node has seen the shutdown.
      socket
          .getOutputStream()
          .write((read("silent") + read("k").repeat(LARGE)).getBytes(ISO_8859_1));
      socket.shutdownOutput();

      String text = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      assertThat(Pattern.compile("xxx\"").matcher(text).results().count()).isEqualTo(LARGE);
    }
  }

  private static String read(String key) {
    return "POST /v1/actors/SingleLog/" + key + "/entries HTTP/1.1\r\n\r\n";
  }
}
