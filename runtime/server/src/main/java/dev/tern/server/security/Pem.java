package dev.tern.server.security;

import dev.tern.transport.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.jspecify.annotations.Nullable;

/** Certificates and keys as text. Failures are {@link IllegalArgumentException}s with no cause. */
final class Pem {
  private Pem() {}

  static String encode(String label, byte[] content) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  /** When the first of a chain expires. */
  static Instant expiry(Path chainFile) {
    return certificates(chainFile).stream().map(Pem::endOf).min(Instant::compareTo).orElseThrow();
  }

  /** The same, unless the authority that signed the chain expires sooner. */
  static Instant expiry(Path chainFile, Path authorityFile) {
    Instant ofChain = expiry(chainFile);
    var signer = certificates(chainFile).getLast().getIssuerX500Principal();
    return certificates(authorityFile).stream()
        .filter(it -> it.getSubjectX500Principal().equals(signer))
        .map(Pem::endOf)
        .max(Instant::compareTo)
        .filter(ofChain::isAfter)
        .orElse(ofChain);
  }

  private static Instant endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  /** All that a file holds, of which there is at least one. */
  static List<X509Certificate> certificates(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (all.isEmpty()) {
        throw new CertificateException("none");
      }
      return all.stream().map(X509Certificate.class::cast).toList();
    } catch (IOException | CertificateException e) {
      throw new IllegalArgumentException(file + " is not a readable PEM certificate");
    }
  }

  static PrivateKey key(Path file) {
    try (Reader in = Files.newBufferedReader(file);
        PEMParser parser = new PEMParser(in)) {
      for (Object part = parser.readObject(); part != null; part = parser.readObject()) {
        Object content = part instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : part;
        if (content instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
      throw new IOException("no key");
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(file + " is not a readable PEM key without a password");
    }
  }

  /**
   * Finds now the mistakes that would otherwise show only as failed handshakes.
   *
   * @param cluster that the certificate must name, or null if it need name none
   */
  static void checkPair(@Nullable String cluster, Path certificateFile, Path keyFile) {
    X509Certificate certificate = certificates(certificateFile).getFirst();
    if (cluster != null && !Tls.isOf(cluster, certificate)) {
      throw new IllegalArgumentException(
          "the certificate is for %s, and needs O=%s; make one with `tern certs --cluster %s`"
              .formatted(certificate.getSubjectX500Principal(), cluster, cluster));
    }
    if (certificate.getNotAfter().toInstant().isBefore(Instant.now())) {
      throw new IllegalArgumentException("the certificate has expired; renew it with `tern certs`");
    }
    if (!belongTogether(certificate, key(keyFile))) {
      throw new IllegalArgumentException("the key is not the certificate's, or is not RSA or EC");
    }
  }

  /** Judges a node's certificate as another node with the same authorities would. */
  static void checkTrusted(Path authorityFile, Path certificateFile) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (X509Certificate authority : certificates(authorityFile)) {
        anchors.setCertificateEntry("authority " + anchors.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(anchors);
      ((X509TrustManager) trust.getTrustManagers()[0])
          .checkServerTrusted(
              certificates(certificateFile).toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "the certificate is not valid yet, or no authority in %s vouches for it; add its authority there, on every node, before you use it"
              .formatted(authorityFile));
    }
  }

  static boolean belongTogether(X509Certificate certificate, PrivateKey key) {
    try {
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
