package dev.tern.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.ReloadingFiles;
import dev.tern.transport.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replacing the authority and the token keys, as docs/security.md says to. */
class RotationTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final List<String> HOSTS = List.of("127.0.0.1");

  private final Path folder;
  private final CertificateAuthority old;
  private final CertificateAuthority next;
  private final TokenIssuer mint;

  RotationTest(@TempDir Path folder) {
    this.folder = folder;
    old = new CertificateAuthority(folder.resolve("old"), "game");
    next = new CertificateAuthority(folder.resolve("next"), "game");
    old.issue("a", HOSTS, DAY);
    next.issue("b", HOSTS, DAY);
    mint = new TokenIssuer(folder);
    mint.rotate();
  }

  @Test
  void aFolderThatTrustsBothAuthoritiesIssuesUnderItsOwn() throws Exception {
    String both = Files.readString(old.certificate()) + Files.readString(next.certificate());
    Files.writeString(next.certificate(), both);

    next.issue("a", HOSTS, DAY);

    Tls renewed = Tls.ofNode(next.certificate(), next.certificateOf("a"), next.keyOf("a"));
    assertThat(NodeAuthenticationTest.send("game", renewed, access(next, old)))
        .isEqualTo("delivered");
  }

  /** The caller claims to be a node, so the furthest that it can get is to be told otherwise. */
  @Test
  void aRunningClientTrustsTheAuthorityThatIsAddedToItsFile() throws Exception {
    Path file = Files.copy(old.certificate(), folder.resolve("clients.pem"));
    Supplier<Tls> client = Tls.ofClientFollowing(file);
    next.issue("a", HOSTS, DAY);
    assertThat(NodeAuthenticationTest.send("game", client.get(), access(next, next)))
        .contains("TLS failed");

    Files.writeString(file, Files.readString(file) + Files.readString(next.certificate()));

    assertThat(NodeAuthenticationTest.send("game", client.get(), access(next, next)))
        .contains("the caller has no certificate");
  }

  @Test
  void aCertificateThatItsOwnNodeWouldNotTrustIsNotUsable() {
    next.issue("a", HOSTS, DAY);

    assertThatThrownBy(() -> access(old, next).close())
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("authority");
  }

  @Test
  void anAuthoritysKeyIsNotOverwrittenWhenItsCertificateIsMissing() throws IOException {
    Path key = folder.resolve("old/ca.key");
    String before = Files.readString(key);
    Files.delete(old.certificate());

    assertThatThrownBy(() -> old.issue("c", HOSTS, DAY)).hasMessageContaining("ca.pem");
    assertThat(key).hasContent(before);
  }

  @Test
  void aNewTokenKeyKeepsASharedSecretAndKeepsItSecret() throws Exception {
    OctetSequenceKey secret = new OctetSequenceKeyGenerator(256).generate();
    Files.writeString(mint.publicKeys(), new JWKSet(secret).toString(false));

    mint.rotate();

    assertThat(JWKSet.parse(Files.readString(mint.publicKeys())).getKeys()).contains(secret);
    assertThat(Files.getPosixFilePermissions(mint.publicKeys()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  /** As when the file is copied in, and only then given to the node's user. */
  @Test
  void aFileThatCouldNotBeReadAtFirstIsReadAgainThoughItHasNotChanged() throws IOException {
    Path file = Files.writeString(folder.resolve("keys"), "");
    String[] content = {"with the stolen key"};
    ReloadingFiles<String> keys =
        new ReloadingFiles<>(
            List.of(file),
            () -> {
              if (content[0].isEmpty()) {
                throw new IllegalArgumentException("it cannot be read");
              }
              return content[0];
            });

    Files.writeString(file, "changed");
    content[0] = "";
    keys.refresh();
    content[0] = "without it";
    keys.refresh();

    assertThat(keys.get()).isEqualTo("without it");
  }

  private NodeAuthentication access(CertificateAuthority trusted, CertificateAuthority issuer) {
    Map<String, Object> settings =
        Map.of(
            "cluster",
            "game",
            "name",
            "a",
            "region",
            "east",
            "data_dir",
            "-",
            "security.authority",
            trusted.certificate().toString(),
            "security.token_keys",
            mint.publicKeys().toString(),
            "security.certificate",
            issuer.certificateOf("a").toString(),
            "security.key",
            issuer.keyOf("a").toString());
    return new NodeAuthentication(NodeConfig.of(settings), new Catalog(List.of()));
  }
}
