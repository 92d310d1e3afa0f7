package dev.tern.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Tls;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From the {@code [security]} table to a port that takes only this cluster's nodes. */
class NodeAuthenticationTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final Path folder;
  private final CertificateAuthority authority;
  private final Map<String, Object> settings = new HashMap<>();

  NodeAuthenticationTest(@TempDir Path folder) {
    this.folder = folder;
    authority = new CertificateAuthority(folder, "game");
    authority.issue("a", List.of("127.0.0.1"), DAY);
    authority.issue("b", List.of("b.example"), DAY);
    TokenIssuer mint = new TokenIssuer(folder);
    mint.rotate();
    settings.putAll(Map.of("cluster", "game", "name", "a", "region", "east", "data_dir", "-"));
    settings.put("security.authority", authority.certificate().toString());
    settings.put("security.token_keys", mint.publicKeys().toString());
    use("a");
  }

  private void use(String node) {
    settings.put("security.certificate", authority.certificateOf(node).toString());
    settings.put("security.key", authority.keyOf(node).toString());
  }

  private NodeAuthentication access() {
    return new NodeAuthentication(NodeConfig.of(settings), new Catalog(List.of()));
  }

  private Tls tlsOf(String node) {
    return Tls.ofNode(
        authority.certificate(), authority.certificateOf(node), authority.keyOf(node));
  }

  /** Has a node send one Raft message to another, and says what came of it. */
  static String send(String cluster, Tls from, NodeAuthentication to) throws Exception {
    record Vote(Protocol protocol) implements Message {
      @Override
      public void write(Output out) {}
    }
    CompletableFuture<String> end = new CompletableFuture<>();
    TransportSettings plain = TransportSettings.of(cluster, "east");
    InetSocketAddress anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (to;
        Transport server =
            Transport.listening(plain.withTls(to.nodeTls()), anyPort, "127.0.0.1", to);
        Transport caller = Transport.client(plain.withTls(() -> from))) {
      server.endpoint(0).listen(Protocol.RAFT, (_, _) -> end.complete("delivered"));
      caller.onRefusal((_, reason) -> end.complete(reason));
      Endpoint loop = caller.endpoint(0);
      loop.execute(() -> loop.peer(server.address(0)).send(new Vote(Protocol.RAFT)));
      return end.get(30, TimeUnit.SECONDS);
    }
  }

  @Test
  void aCertificateMustBeCurrentAndNameItsClusterAndItsHost() throws Exception {
    authority.issue("old", List.of("127.0.0.1"), Duration.ofMinutes(-5));

    assertThat(send("game", tlsOf("b"), access())).isEqualTo("delivered");
    assertThat(send("game", tlsOf("old"), access())).contains("TLS failed");
    assertThat(send("another", tlsOf("b"), access())).contains("not one of cluster");
    use("b");
    assertThat(send("game", tlsOf("a"), access())).contains("TLS failed");
  }

  @Test
  void aRenewedCertificateIsUsedWithoutARestart() throws Exception {
    use("b");
    NodeAuthentication access = access();
    Tls before = access.nodeTls().get();

    authority.issue("b", List.of("127.0.0.1"), DAY);
    for (int tries = 0; tries < 300 && access.nodeTls().get() == before; tries++) {
      Thread.sleep(100);
    }

    assertThat(send("game", tlsOf("a"), access)).isEqualTo("delivered");
  }

  @Test
  void onlyAWholeTableLetsANodeListenBeyondLoopback() {
    settings.put("network.bind", "0.0.0.0");
    assertThat(NodeConfig.of(settings).network().bind().isAnyLocalAddress()).isTrue();

    settings.remove("security.token_keys");
    assertThatThrownBy(this::access).hasMessageContaining("security.token_keys is missing");
  }

  @Test
  void mistakesStopTheNodeAndQuoteNoSecret() throws IOException {
    String secret = Files.readAllLines(authority.keyOf("a")).get(1);

    settings.put("cluster", "another");
    assertThatThrownBy(this::access)
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("O=another");
    settings.put("cluster", "game");
    settings.put("security.key", authority.keyOf("b").toString());
    assertThatThrownBy(this::access).hasMessageContaining("not the certificate's");
    settings.put("security.key", Files.readString(authority.keyOf("a")));
    assertThatThrownBy(this::access).hasMessageContaining("path").hasMessageNotContaining(secret);
    use("a");
    settings.put("security.token_keys", authority.keyOf("a").toString());
    assertThatThrownBy(this::access)
        .hasMessageContaining("JWKS")
        .hasMessageNotContaining(secret)
        .hasNoCause();
  }

  @Test
  void keysAreReadableOnlyByTheirOwner() throws IOException {
    for (String key : List.of("ca.key", "nodes/a.key", "token-signing.key")) {
      assertThat(Files.getPosixFilePermissions(folder.resolve(key)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(folder.resolve("token-keys.json")).content().doesNotContain("\"d\"");
  }
}
