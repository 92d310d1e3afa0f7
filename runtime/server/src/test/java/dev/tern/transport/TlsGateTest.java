package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.server.security.CertificateAuthority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** X10401 and X10403: who waits before TLS. It is here for the server's certificates. */
@Timeout(60)
final class TlsGateTest {
  private record Vote(Protocol protocol) implements Message {
    @Override
    public void write(Output out) {}
  }

  private final EmbeddedChannel port = new EmbeddedChannel();
  private final HandshakePacer oneARound =
      new HandshakePacer(port.eventLoop(), () -> 0, 1, new ProberAddresses());
  private final Tls node;
  private final Tls client;

  TlsGateTest(@TempDir Path folder) {
    CertificateAuthority authority = new CertificateAuthority(folder, "game");
    authority.issue("a", List.of("127.0.0.1"), Duration.ofDays(1));
    node = Tls.ofNode(authority.certificate(), authority.certificateOf("a"), authority.keyOf("a"));
    client = Tls.ofClient(authority.certificate());
    port.freezeTime();
  }

  @Test
  void aClientWaitsForItsRoundAndANodeDoesNot() {
    assertThat(hasBegun(arrive(helloOf(client)))).isTrue();
    EmbeddedChannel second = arrive(helloOf(client));

    assertThat(hasBegun(arrive(helloOf(node)))).isTrue();
    assertThat(hasBegun(second)).isFalse();

    port.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    port.runScheduledPendingTasks();
    assertThat(hasBegun(second)).isTrue();
  }

  @Test
  void thoseThatHaveSentHalfAHelloTakeNobodysTurn() {
    for (int i = 1; i < 20; i++) {
      assertThat(hasBegun(arrive(helloOf(client).writerIndex(i)))).isFalse();
    }

    assertThat(hasBegun(arrive(helloOf(client)))).isTrue();
  }

  @Test
  void oneThatGoesOnSendingWhileItWaitsIsClosed() {
    arrive(helloOf(client));
    EmbeddedChannel waiting = arrive(helloOf(client));

    waiting.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));

    assertThat(waiting.isOpen()).isFalse();
  }

  @Test
  void nodesReachEachOtherWhileEveryThreadForClientsIsTaken() throws Exception {
    CompletableFuture<Void> freed = new CompletableFuture<>();
    CompletableFuture<Void> delivered = new CompletableFuture<>();
    TransportSettings settings = TransportSettings.of("game", "east").withTls(() -> node);
    try (Transport to = Transport.listening(settings, "127.0.0.1", 0);
        Transport from = Transport.client(settings)) {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
        HandshakeQueue.CLIENTS.finish(port, freed::join);
      }
      to.endpoint(0).listen(Protocol.RAFT, (_, _) -> delivered.complete(null));
      Endpoint loop = from.endpoint(0);

      keepSending(loop, () -> loop.peer(to.address(0)).send(new Vote(Protocol.RAFT)));

      assertThat(delivered).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      freed.complete(null);
    }
  }

  private static void keepSending(Endpoint loop, Runnable send) {
    loop.execute(send);
    loop.scheduleMs(500, () -> keepSending(loop, send));
  }

  /** Its steps are not run, since an embedded channel has no thread to come back to. */
  private EmbeddedChannel arrive(ByteBuf bytes) {
    EmbeddedChannel channel =
        new EmbeddedChannel(node.gate(new byte[0], oneARound)) {
          @Override
          public boolean isOpen() {
            return super.isOpen() && !Thread.currentThread().getName().startsWith("tern-tls");
          }
        };
    channel.writeInbound(bytes);
    return channel;
  }

  private static ByteBuf helloOf(Tls dialler) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(dialler.dial(channel, "127.0.0.1", 1, () -> {}));
    ByteBuf hello = channel.flushOutbound().readOutbound();
    try {
      return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(hello));
    } finally {
      hello.release();
    }
  }

  private static boolean hasBegun(EmbeddedChannel channel) {
    return channel.pipeline().get(SslHandler.class) != null;
  }
}
