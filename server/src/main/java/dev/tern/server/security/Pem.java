package dev.tern.server.security;

import dev.tern.transport.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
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

  static X509Certificate certificate(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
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
    X509Certificate certificate = certificate(certificateFile);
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

  private static boolean belongTogether(X509Certificate certificate, PrivateKey key) {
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
