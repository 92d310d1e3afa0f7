package dev.tern.local;

import dev.tern.api.Identity;
import dev.tern.client.TernClient;
import dev.tern.core.call.Role;
import dev.tern.server.security.CertificateAuthority;
import dev.tern.server.security.TokenIssuer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The certificates and the token key of a secured cluster, as {@code tern certs} makes them. */
public record Credentials(Path folder, String cluster) {
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(365);

  /** The file that clients trust. */
  public Path authority() {
    return new CertificateAuthority(folder, cluster).certificate();
  }

  public String token(Identity identity, Duration life) {
    return new TokenIssuer(folder).token(identity, cluster, life);
  }

  /** A token for one of Tern's own tools. */
  public String token(String tool, Role role) {
    return token(Identity.of(tool, role.claim()), Duration.ofDays(1));
  }

  /** Lets a client call any actor. */
  public TernClient.Builder authorize(String tool, TernClient.Builder client) {
    return client.credentials(authority(), token(tool, Role.SERVICE));
  }

  /** For HTTP clients. It trusts this cluster's nodes, and no one else. */
  public SSLContext trust() {
    return trusting(authority());
  }

  /** Trusts the authorities whose certificates are in this file, and no one else. */
  public static SSLContext trusting(Path authority) {
    try {
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authoritiesIn(authority));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new LocalClusterException("Cannot read a certificate from " + authority + ".", e);
    }
  }

  static KeyStore authoritiesIn(Path file) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream in = Files.newInputStream(file)) {
      for (var each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        trusted.setCertificateEntry("authority " + trusted.size(), each);
      }
    }
    if (trusted.size() == 0) {
      throw new IOException("the file holds none");
    }
    return trusted;
  }

  /**
   * Gives a node that is about to start a fresh certificate, and returns the files for its
   * settings.
   */
  public Map<String, Path> issue(String node, List<String> hosts) {
    CertificateAuthority authority = new CertificateAuthority(folder, cluster);
    authority.issue(node, hosts, CERTIFICATE_LIFE);
    TokenIssuer mint = new TokenIssuer(folder);
    if (!mint.hasKey()) {
      mint.rotate();
    }
    return Map.of(
        "security.authority", authority.certificate(),
        "security.certificate", authority.certificateOf(node),
        "security.key", authority.keyOf(node),
        "security.token_keys", mint.publicKeys());
  }
}
