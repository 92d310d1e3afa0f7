package dev.tern.local.wan;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Times are only ever bounded from below, which a slow machine cannot break. */
class LinkEmulatorTest {
  private static final int PATIENCE_MS = 30_000;
  private static final int SILENCE_MS = 400;
  private static final LinkPlan.Outage CUT = new LinkPlan.Outage(0, 0, false);

  private final LinkEmulator emulator = new LinkEmulator(0, 0, "127.0.0.1");
  private final EmulatorControl control =
      new EmulatorControl(URI.create("http://127.0.0.1:" + emulator.controlPort()));
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new ArrayList<>();

  private record Ends(Socket east, Socket west) {}

  LinkEmulatorTest() throws IOException {
    plan(null, null);
  }

  @AfterEach
  void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    emulator.close();
  }

  @Test
  void aRoundTripTakesAtLeastBothDelays() throws IOException {
    Ends ends = connect();
    long startNanos = System.nanoTime();
    ends.east.getOutputStream().write(1);
    ends.west.getOutputStream().write(ends.west.getInputStream().read() + 1);
    assertThat(ends.east.getInputStream().read()).isEqualTo(2);
    assertThat(since(startNanos)).isGreaterThan(Duration.ofMillis(58));
  }

  @Test
  void aLossyCappedLinkDeliversEveryByteInOrderAndThenTheEnd() throws IOException {
    control.replace(List.of(new LinkPlan("east", "west", 5, 5, 1, 64, null)));
    Ends ends = connect();
    byte[] sent = new byte[4_000_000];
    new Random(1).nextBytes(sent);
    long startNanos = System.nanoTime();
    CompletableFuture<Void> sending = sendAndClose(ends.east, sent);
    assertThat(ends.west.getInputStream().readAllBytes()).isEqualTo(sent);
    sending.join();
    assertThat(since(startNanos)).as("32 Mbit at 64 Mbit/s").isGreaterThan(Duration.ofMillis(500));
    assertThat(control.traffic())
        .contains(new EmulatorControl.Traffic("east", "west", sent.length));
  }

  @Test
  void aCutHoldsBytesAndTheEndOfTheStreamUntilItHeals() throws IOException {
    Ends ends = connect();
    plan(CUT, CUT);
    sendAndClose(ends.east, new byte[] {7}).join();
    assertSilent(ends.west);
    plan(null, null);
    assertThat(ends.west.getInputStream().readAllBytes()).containsExactly(7);
  }

  @Test
  void aOneWayCutLetsTheOtherWayFlow() throws IOException {
    Ends ends = connect();
    plan(CUT, null);
    ends.east.getOutputStream().write(1);
    ends.west.getOutputStream().write(2);
    assertThat(ends.east.getInputStream().read()).isEqualTo(2);
    assertSilent(ends.west);
  }

  @Test
  void aSenderIntoACutIsHeldBack() throws IOException {
    Ends ends = connect();
    plan(CUT, null);
    byte[] sent = new byte[96 << 20];
    CompletableFuture<Void> sending = sendAndClose(ends.east, sent);
    assertThatThrownBy(() -> sending.get(1500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    plan(null, null);
    ends.west.getInputStream().skipNBytes(sent.length);
    assertThat(ends.west.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void connectingHangsWhileEitherWayIsCut() throws IOException {
    plan(null, CUT);
    Socket east = ask("127.0.0.1:" + server.getLocalPort(), "west");
    assertSilent(east);
    plan(null, null);
    assertThat(head(east)).startsWith("HTTP/1.1 200");
  }

  @Test
  void badTargetsAreRefused() throws IOException {
    assertThat(head(ask("192.0.2.1:80", "west"))).startsWith("HTTP/1.1 400");
    assertThat(head(ask("127.0.0.1:" + server.getLocalPort(), "atlantis")))
        .startsWith("HTTP/1.1 404");
    assertThat(head(ask("127.0.0.1:1", "west"))).startsWith("HTTP/1.1 502");
  }

  private void plan(LinkPlan.@Nullable Outage eastToWest, LinkPlan.@Nullable Outage westToEast)
      throws IOException {
    control.replace(
        List.of(
            new LinkPlan("east", "west", 30, 0, 0, 100_000, eastToWest),
            new LinkPlan("west", "east", 30, 0, 0, 100_000, westToEast)));
  }

  private Ends connect() throws IOException {
    Socket east = ask("127.0.0.1:" + server.getLocalPort(), "west");
    assertThat(head(east)).startsWith("HTTP/1.1 200");
    return new Ends(east, keep(server.accept()));
  }

  private Socket ask(String target, String region) throws IOException {
    Socket socket = keep(new Socket(InetAddress.getLoopbackAddress(), emulator.proxyPort()));
    String request =
        "CONNECT %s HTTP/1.1\r\nTern-From: east\r\nTern-To: %s\r\n\r\n".formatted(target, region);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private Socket keep(Socket socket) throws IOException {
    sockets.add(socket);
    socket.setSoTimeout(PATIENCE_MS);
    return socket;
  }

  private static String head(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("a byte after '%s'", head).isNotNegative();
      head.append((char) next);
    }
    return head.toString();
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(PATIENCE_MS);
  }

  private static CompletableFuture<Void> sendAndClose(Socket socket, byte[] bytes) {
    Runnable send =
        () -> {
          try (socket) {
            socket.getOutputStream().write(bytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return CompletableFuture.runAsync(send, Thread::startVirtualThread);
  }

  private static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
