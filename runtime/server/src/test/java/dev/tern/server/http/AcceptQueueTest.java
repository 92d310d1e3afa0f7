package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.transport.OpenFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AcceptQueueTest {
  private String key = "";

  @Test
  void whileALoopIsHeldUpANewCallIsRefusedWithoutItAndAProbeWaitsForIt() throws IOException {
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    try (ScriptedNode node = new ScriptedNode()) {
      node.loop.execute(
          () -> {
            held.complete(null);
            released.join();
          });
      held.join();
      try (Socket probe = send(node, "GET /healthz");
          Socket call = sendAtOnce(node)) {
        assertThat(responseOn(call)).startsWith("HTTP/1.1 429 ").contains("too far behind");
        released.complete(null);
        assertThat(responseOn(probe)).startsWith("HTTP/1.1 200 ");
        assertThat(node.calls).noneMatch(it -> it.actor().key().equals(key));
      } finally {
        released.complete(null);
      }
    }
  }

  @Test
  void thoseThatWaitForItLeaveTheStoreItsFiles() throws IOException {
    CompletableFuture<Void> released = new CompletableFuture<>();
    List<Socket> idlers = new ArrayList<>();
    OpenFiles files = new OpenFiles(0, 20, 0, 5);
    try (ScriptedNode node = new ScriptedNode(files)) {
      CompletableFuture<Void> held = new CompletableFuture<>();
      node.loop.execute(
          () -> {
            held.complete(null);
            released.join();
          });
      held.join();
      try {
        while (idlers.size() <= files.http() + files.waiting()) {
          idlers.add(new Socket(InetAddress.getLoopbackAddress(), node.port));
        }
        idlers.getLast().setSoTimeout(30_000);

        assertThat(idlers.getLast().getInputStream().read()).isEqualTo(-1);
      } finally {
        for (Socket idler : idlers) {
          idler.close();
        }
        released.complete(null);
      }
    }
  }

  /** A request that comes long after its connection is rightly left to the loop. */
  private Socket sendAtOnce(ScriptedNode node) throws IOException {
    while (true) {
      key += "a";
      long beganMs = node.loop.millis();
      Socket call = send(node, "POST /v1/actors/SingleLog/" + key + "/entries");
      if (node.loop.millis() - beganMs < LoadShedder.REFUSE_FROM_MS / 2) {
        return call;
      }
      call.close();
    }
  }

  private static Socket send(ScriptedNode node, String request) throws IOException {
    byte[] bytes =
        (request + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").getBytes(US_ASCII);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port);
    socket.getOutputStream().write(bytes);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static String responseOn(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
