package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Output;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client labels its receipts by its subject, of which its token has only a part. */
@Timeout(120)
class WelcomeTest {
  private record Ping(Protocol protocol) implements Message {
    @Override
    public void write(Output out) {
      out.writeByte(0);
    }
  }

  private record Issuer(String prefix) implements ClientAuthenticator {
    @Override
    public VerifiedToken admit(@Nullable String token) {
      return new VerifiedToken(Identity.of(prefix + token), Long.MAX_VALUE, () -> true);
    }

    @Override
    public AccessPolicy policy() {
      return new AccessPolicy(new Catalog(List.of()), List.of());
    }
  }

  @Test
  void aClientIsToldItsSubjectAndCallsAsNoOther() throws Exception {
    try (Transport first = node("steam:");
        Transport second = node("epic:");
        Transport client = Transport.client(TransportSettings.of("test", "east").asClient())) {
      CompletableFuture<String> refusal = new CompletableFuture<>();
      client.onRefusal((_, reason) -> refusal.complete(reason));
      client.present("ana");
      Endpoint loop = client.endpoint(0);

      dial(loop, first.endpoint(0));
      while (client.subject().isEmpty()) {
        Thread.sleep(10);
      }
      dial(loop, second.endpoint(0));

      assertThat(refusal.get()).contains("another subject");
      assertThat(client.subject()).isEqualTo("steam:ana");
    }
  }

  private static void dial(Endpoint from, Endpoint to) {
    from.execute(() -> from.peer(to.address()).send(new Ping(Protocol.CALL)));
  }

  private static Transport node(String prefix) {
    return Transport.listening(
        TransportSettings.of("test", "east"),
        new InetSocketAddress("127.0.0.1", 0),
        "127.0.0.1",
        new Issuer(prefix));
  }
}
